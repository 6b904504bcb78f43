package count

import (
	"errors"
	"fmt"
	"slices"
)

// ErrUnsettledTie refuses to replace a member before it is known who took the undecided seats.
var ErrUnsettledTie = errors.New("it has a declared tie, so its ballots do not say who sits")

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

// FillVacancies takes candidates out of the contest at an index, one after another. Each time that this
// empties a seat or changes a declared tie, it counts the same papers again with the same seed, protecting
// those who still sit. chosen lists, tie by tie, the options to which the organisation gave the undecided seats.
// It also returns who sits in the end.
func (p *Poll) FillVacancies(question int, seed Seed, departed, chosen []int) (vacancies []Vacancy, sitting []int, err error) {
	q := p.Questions[question]
	if q.Rule == Motion {
		return nil, nil, fmt.Errorf("contest %q is a motion, and has no seats", q.ID)
	}
	results := p.countContests(seed)
	for i, other := range p.Questions {
		if slices.Contains(q.WithoutWinnersOf, other.ID) || slices.Contains(other.WithoutWinnersOf, q.ID) {
			q.electedElsewhere = union(q.electedElsewhere, q.among(other, results[i].Winners))
		}
	}
	q.Older.DrawsTies = false // No recount is signed, so that of an older record need not keep its faults.
	b := &body{q: q, votes: p.gather(question), last: results[question], reopened: results[question].reopenings(), chosen: chosen}
	if err := b.seatChosen(); err != nil {
		return nil, nil, err
	}
	for _, c := range departed {
		v, err := b.lose(c)
		if err != nil {
			return nil, nil, err
		}
		if err := b.seatChosen(); err != nil {
			return nil, nil, err
		}
		vacancies = append(vacancies, v)
	}
	if len(b.chosen) > 0 {
		return nil, nil, fmt.Errorf("option %d cannot have won a tie: no seat is left undecided", b.chosen[0])
	}
	return vacancies, b.last.Winners, nil
}

// A body is the winners of one contest, as departures and recounts change them.
type body struct {
	q     Question
	votes *contestVotes
	// last is the latest count, with any tie as the organisation has settled it.
	last ContestResult
	// reopened lists the copies of "Re-open nominations" that have won a seat in any count.
	reopened []int
	// chosen lists the winners of ties that have yet to come up.
	chosen []int
}

// seatChosen settles the last count's tie, if there is one and its winners are known.
func (b *body) seatChosen() error {
	seats := b.last.Undecided
	if seats == 0 || len(b.chosen) == 0 {
		return nil
	}
	if len(b.chosen) < seats {
		return fmt.Errorf("a tie is for %d seats, so it needs as many winners", seats)
	}
	mayReopen := slices.Max(b.last.Tied) > b.q.Candidates
	for _, c := range b.chosen[:seats] {
		switch {
		case c == b.q.Candidates+1 && mayReopen:
			b.reopenOne()
		case c <= b.q.Candidates && slices.Contains(without(b.last.Tied, b.last.Winners), c):
			b.last.Winners = union(b.last.Winners, []int{c})
		default:
			return fmt.Errorf("option %d cannot have won that tie: it is not among the tied, or is given twice", c)
		}
	}
	b.chosen = b.chosen[seats:]
	b.last.Undecided = 0
	b.last.Tied = nil
	return nil
}

// reopenOne seats the first copy of "Re-open nominations" that has no seat. Only STV has such copies.
func (b *body) reopenOne() {
	if b.q.Rule == Approval {
		return
	}
	next := b.q.Candidates + 1
	for slices.Contains(b.reopened, next) {
		next++
	}
	b.reopened = union(b.reopened, []int{next})
}

// lose takes one candidate out, and counts again if they sat or were tied.
func (b *body) lose(c int) (Vacancy, error) {
	sat, wasTied := slices.Contains(b.last.Winners, c), slices.Contains(b.last.Tied, c)
	switch {
	case c < 1 || c > b.q.Candidates:
		return Vacancy{}, fmt.Errorf("there is no candidate %d: they run from 1 to %d", c, b.q.Candidates)
	case b.q.isOut(c):
		return Vacancy{}, fmt.Errorf("candidate %d has withdrawn, left or been elected elsewhere already", c)
	case sat && b.last.Undecided > 0:
		return Vacancy{}, fmt.Errorf("contest %q: %w", b.q.ID, ErrUnsettledTie)
	}
	b.q.departed = union(b.q.departed, []int{c})
	v := Vacancy{Departed: c, Protected: append([]int{}, without(b.last.Winners, b.q.departed)...)}
	if !sat && !wasTied {
		return v, nil
	}
	b.q.vacant = max(1, b.last.Undecided)
	recount := b.q.count(b.votes, b.last.Seed, union(v.Protected, b.reopened))
	v.Recount = &recount
	if added := without(recount.Winners, v.Protected); sat && len(added) > 0 {
		v.Replacement = added[0]
	}
	b.last = recount
	b.reopened = union(b.reopened, recount.reopenings())
	return v, nil
}

// reopenings lists the copies of "Re-open nominations" that won a seat in an STV count.
func (r *ContestResult) reopenings() (copies []int) {
	for _, stage := range r.Stages {
		copies = append(copies, without(stage.Elected, r.Winners)...)
	}
	return copies
}
