package count

import (
	"slices"
)

// This file counts a contest with DeclareTies. Where a lot would be drawn, it counts on from each
// candidate in turn, and declares the seats whose winners then differ. It never reads the seed.

// mostCounts bounds the counts of one exploration, since every replica and checker must make them all.
func mostCounts(validPapers, options int) int {
	return min(max(10_000_000/(options*(validPapers+10*options)), 32), 2000)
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

// byPlaces is the course that takes the candidate at each of some places in turn, and stops at the next fork.
func byPlaces(places []int) course {
	return func(_ int, level []int) int {
		if len(places) == 0 {
			return 0
		}
		taken := level[places[0]]
		places = places[1:]
		return taken
	}
}

// An exploration follows every course of a count.
type exploration struct {
	run func(course) *stv
	// left is the number of counts that it may still make. Below 0, it has given up.
	left int
}

// follow returns the outlook of all the courses that begin with some choices. It also returns
// the first of those courses, as far as the first fork at which the choice matters.
func (x *exploration) follow(choices []int) (shown *stv, all outlook) {
	x.left--
	if x.left < 0 {
		return nil, outlook{}
	}
	s := x.run(byPlaces(choices))
	if s.fork == nil {
		return s, s.outlook()
	}
	shown, first := x.follow(slices.Concat(choices, []int{0}))
	all = first
	for place := 1; place < len(s.fork); place++ {
		_, other := x.follow(slices.Concat(choices, []int{place}))
		all = all.join(other)
		if !other.equal(first) {
			shown = s
		}
	}
	return shown, all
}

// countEveryCourse returns the finished count of a contest with DeclareTies.
func countEveryCourse(run func(course) *stv, bound int) *stv {
	x := exploration{run: run, left: bound}
	s, all := x.follow(nil)
	if x.left < 0 {
		s, all = sampleCourses(run, bound)
		s.result.TooManyTies = true
	}
	s.settle(all)
	return s
}

// sampleCourses follows a fixed sample of courses that are too many to follow all. Since it may miss some, it
// is sure of nobody who could have been excluded at a fork, and it ties everyone who stood as high as a tied candidate.
func sampleCourses(run func(course) *stv, size int) (shown *stv, all outlook) {
	first := run(func(_ int, level []int) int { return level[0] })
	all = first.cautiousOutlook()
	for i := 1; i < size; i++ {
		fixed := Seed{}.forContest(i)
		all = all.join(run(func(stage int, level []int) int { return fixed.draw(stage, level)[0] }).cautiousOutlook())
	}
	tied := without(all.possible, all.sure)
	if len(tied) == 0 {
		return first, all
	}
	shown = run(byPlaces(nil))
	byTotal := func(a, b int) int { return shown.lastStage().Total(a).Compare(shown.lastStage().Total(b)) }
	lowest := slices.MinFunc(tied, byTotal)
	all.possible = union(all.possible, filter(shown.contenders(), func(c int) bool { return !shown.isReopening(c) && byTotal(c, lowest) >= 0 }))
	return shown, all
}

func (s *stv) cautiousOutlook() outlook {
	o := s.outlook()
	for _, stage := range s.result.Stages {
		if stage.Surplus == 0 && stage.TieBrokenAt == 0 {
			o.sure = without(o.sure, stage.Tied)
		}
	}
	return o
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
