package count

import (
	"errors"
	"fmt"
	"slices"
)

// ErrUnsettledTie refuses to replace a member before it is known who took the undecided seats.
var ErrUnsettledTie = errors.New("it has a declared tie, so its ballots do not say who sits")

// A LinkError refuses to seat a candidate who may since have taken a seat in a linked contest.
type LinkError struct{ Name, Contest string }

func (e *LinkError) Error() string {
	return fmt.Sprintf("%s could take the seat, unless they have filled a vacancy in the linked contest %q", OneLine(e.Name), e.Contest)
}

// An Event is something that has happened to a contest since its count.
type Event struct {
	// Contest is an index.
	Contest int
	Kind    EventKind
	Option  int
}

// EventKind says what has happened.
type EventKind int

const (
	// Left says that a candidate has given up their seat, or is no longer willing to serve.
	Left EventKind = iota
	// WonTie says that the organisation gave an undecided seat to an option.
	WonTie
	// Unchanged confirms that a contest has no other events. It has no option.
	Unchanged
)

// Departures returns the events by which some candidates leave the contest at an index.
func Departures(contest int, departed ...int) (events []Event) {
	for _, c := range departed {
		events = append(events, Event{Contest: contest, Kind: Left, Option: c})
	}
	return events
}

// Vacancy is the recount after one candidate has left.
type Vacancy struct {
	Departed int `json:"departed"`
	// Replacement is 0 if the departed candidate held no seat, or if no candidate was left.
	Replacement int `json:"replacement"`
	// Protected lists those who kept their seats.
	Protected []int `json:"protected"`
	// Recount is nil if the departed candidate neither held a seat nor was tied for one.
	Recount *ContestResult `json:"recount,omitempty"`
}

// FillVacancies takes events in their order. Each time that a departure empties a seat or changes a declared
// tie, it counts that contest's papers again with the same seed, protecting those who still sit.
// It returns the recounts of the contest at an index, and who sits there in the end.
func (p *Poll) FillVacancies(question int, seed Seed, events []Event) (vacancies []Vacancy, sitting []int, err error) {
	bodies := p.newBodies(seed)
	for _, e := range append([]Event{{Contest: question}}, events...) {
		switch {
		case e.Contest < 0 || e.Contest >= len(bodies):
			return nil, nil, fmt.Errorf("there is no contest with the index %d", e.Contest)
		case p.Questions[e.Contest].Rule == Motion:
			return nil, nil, fmt.Errorf("contest %q is a motion, and has no seats", p.Questions[e.Contest].ID)
		case bodies[e.Contest].votes == nil:
			bodies[e.Contest].votes = p.gather(e.Contest)
		}
	}
	for _, e := range events {
		if err := bodies[e.Contest].apply(e); err != nil {
			return nil, nil, fmt.Errorf("contest %q: %w", p.Questions[e.Contest].ID, err)
		}
	}
	b := bodies[question]
	if len(b.waiting) > 0 {
		return nil, nil, fmt.Errorf("contest %q: %w", b.q.ID, ErrUnsettledTie)
	}
	return b.vacancies, b.last.Winners, nil
}

// A body is the winners of one contest, as events and recounts change them.
type body struct {
	q Question
	// votes is nil if no event speaks of the contest.
	votes  *contestVotes
	linked []*body
	// last is the latest count, with any tie as far as the organisation has settled it.
	last ContestResult
	// served lists those who have held a seat and left it.
	served []int
	// waiting lists the members who have left during a tie. Their seats are filled once it is over.
	waiting   []int
	vacancies []Vacancy
}

func (p *Poll) newBodies(seed Seed) (bodies []*body) {
	named := map[string]*body{}
	for i, result := range p.countContests(seed) {
		b := &body{q: p.Questions[i], last: result}
		for _, id := range b.q.WithoutWinnersOf {
			b.linked = append(b.linked, named[id])
			named[id].linked = append(named[id].linked, b)
		}
		named[b.q.ID] = b
		bodies = append(bodies, b)
	}
	for _, b := range bodies {
		b.q.Older.DrawsUnvoted = b.q.Older.DrawsUnvoted || !b.last.isUnvoted()
		b.q.electedElsewhere = b.electedElsewhere()
		b.q.Older.DrawsTies = false // No recount is signed, so that of an older record need not keep its faults.
	}
	return bodies
}

// electedElsewhere lists the candidates who have had a seat in a linked contest so far.
func (b *body) electedElsewhere() (list []int) {
	for _, other := range b.linked {
		list = union(list, b.q.among(other.q, union(other.last.Winners, other.served)))
	}
	return list
}

func (b *body) apply(e Event) (err error) {
	switch e.Kind {
	case Left:
		err = b.lose(e.Option)
	case WonTie:
		err = b.seat(e.Option)
	case Unchanged:
	}
	for err == nil && len(b.waiting) > 0 && b.last.Undecided == 0 {
		member := b.waiting[0]
		b.waiting = b.waiting[1:]
		err = b.lose(member)
	}
	return err
}

// seat gives one undecided seat to an option.
func (b *body) seat(c int) error {
	switch {
	case b.last.Undecided == 0:
		return fmt.Errorf("option %d cannot have won a tie: no seat is undecided at that point", c)
	case c == b.q.Candidates+1 && slices.Max(b.last.Tied) > b.q.Candidates:
		b.last.Reopened++
	case c > b.q.Candidates || !slices.Contains(without(b.last.Tied, b.last.Winners), c):
		return fmt.Errorf("option %d cannot have won that tie: it is not among the tied, or is given twice", c)
	case slices.Contains(b.electedElsewhere(), c):
		return fmt.Errorf("candidate %d cannot have won that tie: they had taken a seat in a linked contest, and so have left this one", c)
	default:
		b.last.Winners = union(b.last.Winners, []int{c})
	}
	b.last.Undecided--
	if b.last.Undecided == 0 {
		b.last.Tied = nil
	}
	return nil
}

// lose takes one candidate out, and counts again if they sat or were tied.
func (b *body) lose(c int) error {
	sat, wasTied := slices.Contains(b.last.Winners, c), slices.Contains(b.last.Tied, c)
	switch {
	case c < 1 || c > b.q.Candidates:
		return fmt.Errorf("there is no candidate %d: they run from 1 to %d", c, b.q.Candidates)
	case b.q.isOut(c) || slices.Contains(b.waiting, c):
		return fmt.Errorf("candidate %d has withdrawn, left or been elected elsewhere already", c)
	case sat && b.last.Undecided > 0:
		b.waiting = append(b.waiting, c)
		return nil
	case sat:
		b.served = append(b.served, c)
	}
	b.q.departed = union(b.q.departed, []int{c})
	v := Vacancy{Departed: c, Protected: append([]int{}, without(b.last.Winners, b.q.departed)...)}
	if !sat && !wasTied {
		b.vacancies = append(b.vacancies, v)
		return nil
	}
	v.Recount = b.recount(v.Protected)
	added := without(v.Recount.Winners, v.Protected)
	if sat && len(added) > 0 {
		v.Replacement = added[0]
	}
	b.last = *v.Recount
	b.vacancies = append(b.vacancies, v)
	return b.checkLinks(union(added, b.last.Tied))
}

// recount fills one vacancy, or else the undecided seats.
func (b *body) recount(protected []int) *ContestResult {
	q := b.q
	q.electedElsewhere = without(b.electedElsewhere(), q.departed)
	q.vacant = max(1, b.last.Undecided)
	seated := slices.Clone(protected)
	if q.Rule.Ranked() { // Each re-opened seat is held by a copy of "Re-open nominations".
		for i := range b.last.Reopened {
			seated = append(seated, q.Candidates+1+i)
		}
	}
	result := q.count(b.votes, b.last.Seed, seated)
	return &result
}

// checkLinks fails if one of some options stands in a linked contest whose events are not known.
func (b *body) checkLinks(options []int) error {
	candidates := filter(options, func(c int) bool { return c <= b.q.Candidates })
	for _, other := range b.linked {
		if both := other.q.among(b.q, candidates); other.votes == nil && len(both) > 0 {
			return &LinkError{Name: other.q.Names[both[0]-1], Contest: other.q.ID}
		}
	}
	return nil
}
