package registrar_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
)

// person is someone whom the test knows, whatever their row says.
type person struct {
	id, name, email int
	class           string
	// codes holds every code that each registrar has mailed them.
	codes [2][]election.Code
	// votedAs is the id under which they have claimed, or 0.
	votedAs int
	votes   int
}

func (p *person) mailbox() string { return fmt.Sprintf("e%d@example.org", p.email) }

func (p *person) row() string {
	return fmt.Sprintf("%d,Name %d,%s,%s\n", p.id, p.name, p.mailbox(), p.class)
}

// society is a membership whose list is edited at random, as people and spreadsheets do.
type society struct {
	*poll
	random *rand.Rand
	// listed and left hold the people, and last is the last number that was given to an id or a detail.
	listed, left []*person
	last         int
	// mailboxes holds the owner of each email address.
	mailboxes map[string]*person
	mailsRead [2]int
	tried     map[string]bool
}

func (s *society) fresh() int {
	s.last++
	return s.last
}

func (s *society) anyClass() string { return []string{"a", "b"}[s.random.IntN(2)] }

func (s *society) newcomer(id int) *person {
	return &person{id: id, name: s.fresh(), email: s.fresh(), class: s.anyClass()}
}

func (s *society) rows() string {
	text := classed
	for _, p := range s.listed {
		s.mailboxes[p.mailbox()] = p
		text += p.row()
	}
	return text
}

func (s *society) edit() {
	i := s.random.IntN(len(s.listed))
	switch p, other := s.listed[i], s.listed[s.random.IntN(len(s.listed))]; s.random.IntN(11) {
	case 0:
		s.listed = slices.Insert(s.listed, i, s.newcomer(s.fresh()))
	case 1:
		s.left = append(s.left, p)
		s.listed = slices.Delete(s.listed, i, i+1)
	case 2: // A newcomer is given a leaver's id.
		s.left = append(s.left, p)
		s.listed[i] = s.newcomer(p.id)
	case 3:
		p.name = s.fresh()
	case 4:
		p.email = s.fresh()
	case 5: // Nothing on the row shows who this is.
		*p = person{s.fresh(), s.fresh(), s.fresh(), p.class, p.codes, p.votedAs, p.votes}
	case 6:
		p.id, other.id = other.id, p.id
	case 7: // The ids are row numbers, which were once those of others.
		for row, p := range s.listed {
			p.id = row + 1
		}
	case 8:
		if j := slices.IndexFunc(s.left, func(p *person) bool { return p.votes == 0 }); j >= 0 {
			back := s.left[j]
			s.left = slices.Delete(s.left, j, j+1)
			if slices.ContainsFunc(s.listed, func(p *person) bool { return p.id == back.id }) {
				back.id = s.fresh()
			}
			s.listed = append(s.listed, back)
		}
	default:
		p.class = s.anyClass()
	}
}

// wrongRows returns the list with a few mistakes. Most are about its first members, so that one mistake meets another.
func (s *society) wrongRows() string {
	listed := slices.Clone(s.listed)
	for range 1 + s.random.IntN(3) {
		i := s.random.IntN(3)
		wrong := *listed[i]
		switch s.random.IntN(6) {
		case 0, 1:
			listed = slices.Delete(listed, i, i+1)
		case 2:
			listed = append(listed, s.newcomer(s.fresh()))
		case 3: // The mail goes to nobody whom the test knows.
			wrong.email = s.fresh()
			listed[i] = &wrong
		default:
			wrong.class = map[string]string{"a": "b", "b": "a"}[wrong.class]
			listed[i] = &wrong
		}
	}
	text := classed
	for _, p := range listed {
		text += p.row()
	}
	return text
}

// blunder takes a wrong list through some of the steps, and skips the others. Any of them may be refused.
func (s *society) blunder() {
	ctx, text := s.t.Context(), s.wrongRows()
	steps := []func() error{
		func() error {
			_, err := s.first.Import(listOf(text), confirmed(nil))
			return err
		},
		func() error {
			_, err := s.second.Import(listOf(text), confirmed(s.first.slotFile()))
			return err
		},
		func() error { return s.first.Publish(ctx) },
		func() error {
			// The second would wait for the first to publish.
			if must(s.second.Published(ctx))[0] < s.second.Len() {
				return nil
			}
			return s.second.Publish(ctx)
		},
		func() error {
			amend(s.poll)
			return nil
		},
	}
	for i, step := range steps {
		if s.random.IntN(5) < 2 {
			continue
		}
		s.t.Logf("step %d of a wrong list: %v", i, step())
		s.race()
	}
}

// mend is what a truthful registrar does when an import names members who have voted. It reports whether the list had to change.
func (s *society) mend() (changed bool) {
	for _, voter := range slices.Concat(s.listed, s.left) {
		for _, p := range s.listed {
			switch {
			case voter.votedAs == 0 || (p == voter) == (p.id == voter.votedAs):
				continue
			case p == voter:
				p.id = voter.votedAs
			default:
				p.id = s.fresh()
			}
			changed = true
		}
	}
	return changed
}

var errMended = errors.New("the list has to be mended")

// load imports the list at both registrars, who confirm every number that is true.
func (s *society) load() {
	o := importing.ImportOptions{}
	o.Decide = func(decisions []importing.Decision) error {
		if slices.ContainsFunc(decisions, func(d importing.Decision) bool { return d.Flag == "claimed" }) && s.mend() {
			return errMended
		}
		return nil
	}
	_, err := s.first.Import(listOf(s.rows()), o)
	if errors.Is(err, errMended) || err != nil && s.mend() {
		_, err = s.first.Import(listOf(s.rows()), o)
	}
	if err != nil {
		s.t.Fatal("the first registrar: ", err)
	}
	if s.random.IntN(2) == 0 {
		check(s.first.Publish(s.t.Context()))
	}
	o.Slots = s.first.WriteSlots
	d, err := s.second.Import(listOf(s.rows()), o)
	if errors.Is(err, errMended) || err != nil && s.mend() {
		s.load()
		return
	}
	if err != nil {
		s.t.Fatal("the second registrar: ", err)
	}
	if d.Differ > 0 {
		s.t.Errorf("one list differs from itself: %q", slices.Collect(d.Lines()))
	}
}

func (s *society) send() {
	for i, o := range []*office{s.first, s.second} {
		o.send(everyone)
		mails := o.smtp.Messages()
		for _, mail := range mails[s.mailsRead[i]:] {
			p, code := s.mailboxes[mail.To], must(s.ParseCode(mail.Code()))
			if p != nil {
				p.codes[i] = append(p.codes[i], code)
			}
		}
		s.mailsRead[i] = len(mails)
	}
}

// isUntried spares the test a second try. A pair of codes that has failed never works later.
func (s *society) isUntried(first, second election.Code) bool {
	pair := fmt.Sprint(first, second)
	tried := s.tried[pair]
	s.tried[pair] = true
	return !tried
}

// vote has someone try every pair of codes that they have ever had.
func (s *society) vote(p *person) {
	for _, first := range p.codes[0] {
		for _, second := range p.codes[1] {
			if first.Slot == second.Slot && s.isUntried(first, second) && s.claim(first, second) == nil {
				p.votes++
				p.votedAs = must(strconv.Atoi(s.first.slots()[first.Slot]))
			}
		}
	}
	if p.votes > 1 {
		s.t.Errorf("member %d has voted twice", p.id)
	}
}

// race is what may happen between any two steps: codes are sent, and someone votes.
func (s *society) race() {
	if s.random.IntN(2) == 0 {
		s.send()
	}
	if people := slices.Concat(s.listed, s.left); s.random.IntN(5) == 0 {
		s.vote(people[s.random.IntN(len(people))])
	}
}

func (s *society) owed() int {
	return must(s.first.Status(s.t.Context())).Owed + must(s.second.Status(s.t.Context())).Owed
}

// update takes the right list through every step, until the registrars owe the board nothing.
func (s *society) update() {
	ctx := s.t.Context()
	for round := 0; round == 0 || s.owed() > 0; round++ {
		if round == 10 {
			s.t.Fatal("the registrars are stuck")
		}
		s.load()
		if s.random.IntN(3) == 0 {
			s.vote(s.listed[s.random.IntN(len(s.listed))])
		}
		check(s.first.Publish(ctx))
		s.race()
		check(s.second.Publish(ctx))
		s.race()
		amend(s.poll)
	}
	s.send()
}

// amend has the officer agree to what the registrars have asked, if that is anything.
func amend(p *poll) {
	self := p.Cluster().Officer
	if change := must(officer.Amendment(p.t.Context(), self)); change.Entry != nil {
		check(change.Make(p.t.Context(), self))
	}
}

var editSeeds = flag.Uint64("edit-seeds", 6, "the number of walks in TestRandomEdits")

// However a list is edited, and whichever wrong lists come before the right one, each listed person ends with exactly one vote, and nobody who has left can still vote.
func TestRandomEdits(t *testing.T) {
	t.Parallel()
	for seed := range *editSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &society{random: rand.New(rand.NewPCG(seed, 0)), last: 100, mailboxes: map[string]*person{}, tried: map[string]bool{}}
			for id := range 12 {
				s.listed = append(s.listed, s.newcomer(id+1))
			}
			s.poll = openClassedPoll(t, s.rows())
			s.send()
			for range 3 {
				for range s.random.IntN(4) {
					s.blunder()
				}
				for range 3 {
					s.edit()
				}
				s.update()
			}
			for _, p := range s.listed {
				s.vote(p)
				if p.votes != 1 {
					t.Errorf("member %d has %d votes", p.id, p.votes)
				}
			}
			for _, p := range s.left {
				before := p.votes
				s.vote(p)
				if p.votes > min(before, 1) {
					t.Errorf("someone who left the id %d has %d votes", p.id, p.votes)
				}
			}
		})
	}
}
