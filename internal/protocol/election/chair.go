package election

import (
	"slices"

	"hustings/internal/protocol/count"
)

// NeedsChair reports whether members may leave their vote on any motion to the chair.
func (m *Manifest) NeedsChair() bool {
	return slices.ContainsFunc(m.Contests, func(c Contest) bool { return c.ChairDecides })
}

// Direction casts the votes that members leave to the chair in the contest at an index. Without one, they are abstentions.
type Direction struct {
	Chair, Contest int
	// Option is count.For, count.Against or count.Abstain.
	Option int
}

// Kind implements Entry.
func (*Direction) Kind() Kind { return KindDirection }

func (x *Direction) fields(c *codec) {
	c.party(Chair, &x.Chair)
	c.contest(&x.Contest)
	number(c, &x.Option, 1)
}

func (x *Direction) key() uniqueKey { return keyFor(KindDirection, 0, x.Contest, 0) }

func (x *Direction) check(s *State) *Refusal {
	switch {
	case x.Contest >= len(s.e.Contests) || !s.e.Contests[x.Contest].ChairDecides:
		return refuse(Malformed, "members cannot leave their vote to the chair in contest %d", x.Contest+1)
	case x.Option < count.For || x.Option > count.Abstain:
		return refuse(Malformed, "the chair can vote for, vote against or abstain")
	case !s.sealed():
		return refuse(TooLate, "too late for the chair's direction: the ballots have been unsealed")
	}
	return nil
}

func (x *Direction) apply(s *State) {
	if s.directions == nil {
		s.directions = map[int]int{}
	}
	s.directions[x.Contest] = x.Option
}

// AwaitsDirection reports whether the chair can still give a direction that the log lacks.
func (s *State) AwaitsDirection() bool {
	for i, c := range s.e.Contests {
		if c.ChairDecides && s.Peek(&Direction{Contest: i, Option: count.Abstain}).Refusal == nil {
			return true
		}
	}
	return false
}
