package count

import (
	"slices"
)

// This file counts a contest with DeclareTies. Where a lot would be drawn, it counts on from each
// candidate in turn, and declares the seats whose winners then differ. It never reads the seed.

// An effort bounds the counts of an exploration, and the steps of the survey that takes its place, since every replica and checker must make them all.
type effort struct{ exploration, survey int }

func effortFor(validPapers, options int) effort {
	return effort{
		exploration: min(max(10_000_000/(options*(validPapers+10*options)), 32), 2000),
		survey:      min(max(50_000_000/(validPapers+options*options), 200), 10_000),
	}
}

// An outlook is what some courses of a count have in common.
type outlook struct {
	// sure lists the candidates who win on every course, and possible those who win or are tied on any.
	sure, possible []int
	// fewest and most bound the seats that go to candidates.
	fewest, most int
}

func (o outlook) join(other outlook) outlook {
	return outlook{
		sure:     filter(o.sure, func(c int) bool { return slices.Contains(other.sure, c) }),
		possible: union(o.possible, other.possible),
		fewest:   min(o.fewest, other.fewest),
		most:     max(o.most, other.most),
	}
}

func (o outlook) equal(other outlook) bool {
	return slices.Equal(o.sure, other.sure) && slices.Equal(o.possible, other.possible) && o.fewest == other.fewest && o.most == other.most
}

// outlook is that of a count which has come to its end.
func (s *stv) outlook() outlook {
	winners := s.winners()
	tied := filter(s.result.Tied, func(c int) bool { return !s.isReopening(c) })
	o := outlook{sure: winners, possible: union(winners, tied), fewest: len(winners), most: len(winners) + min(s.result.Undecided, len(tied))}
	if len(tied) == len(s.result.Tied) {
		o.fewest = o.most
	}
	return o
}

// An exploration follows every course of a count.
type exploration struct {
	run func(*course) *stv
	// left is the number of counts that it may still make. Below 0, it has given up.
	left int
}

// follow returns the outlook of all the courses that begin with some choices. It also returns
// the first of those courses, as far as the first fork at which the choice matters.
func (x *exploration) follow(choices [][]int) (shown *stv, all outlook) {
	x.left--
	if x.left < 0 {
		return nil, outlook{}
	}
	s := x.run(&course{choices: choices})
	if s.fork == nil {
		return s, s.outlook()
	}
	shown, first := x.follow(append(slices.Clone(choices), s.fork[:1]))
	all = first
	for _, c := range s.fork[1:] {
		_, other := x.follow(append(slices.Clone(choices), []int{c}))
		all = all.join(other)
		if !other.equal(first) {
			shown = s
		}
	}
	return shown, all
}

// countEveryCourse returns the finished count of a contest with DeclareTies.
func countEveryCourse(run func(*course) *stv, papers *Papers, most effort) *stv {
	x := exploration{run: run, left: most.exploration}
	s, all := x.follow(nil)
	if x.left < 0 {
		all = surveyCourses(run, papers, most.survey)
		s = run(&course{goesOn: len(all.possible) == len(all.sure)})
		s.result.TooManyTies = !s.course.goesOn
	}
	s.settle(all)
	return s
}

// settle ends a count with those elected who are sure to win, and those tied who may.
func (s *stv) settle(o outlook) {
	s.stop(filter(o.sure, func(c int) bool { return !s.elected[c] }))
	s.result.Undecided = o.most - len(o.sure)
	s.result.Tied = without(o.possible, o.sure)
	if o.fewest < o.most {
		waiting := s.those(func(c int) bool { return s.isReopening(c) && !s.elected[c] })
		s.result.Tied = append(s.result.Tied, waiting[0])
	}
}
