package count

import (
	"slices"
)

// This file finds an outlook for courses that are too many to follow one by one. It may tie more candidates
// than following them all would, but never fewer. docs/specification/seats.md gives the rules.

// leastLeap is the size of the smallest tie whose orders a survey tries to leap over.
const leastLeap = 4

// mostPapersKept bounds a survey's memory, and has no effect on its result.
const mostPapersKept = 10_000

// A survey goes on once from each position in which the count can fork.
type survey struct {
	run    func(*course) *stv
	rivals *rivalry
	// left is the number of steps, each from one fork to the next, that it may still take.
	left    int
	seen    map[position]bool
	waiting []junction
	// ends holds an outlook for each course that has ended, and for each fork from which the survey does not go on.
	ends []outlook
}

// A junction is a fork from which a survey has yet to go on.
type junction struct {
	choices [][]int
	// count is nil if it is too large to keep, and must be made again from the choices.
	count            *stv
	fork, continuing []int
	// hopeless lists, if there are such, those who must all be excluded before anyone else.
	hopeless []int
	stages   int
	bounds   outlook
}

func surveyCourses(run func(*course) *stv, papers *Papers, steps int) outlook {
	first := run(&course{isSurvey: true})
	v := &survey{run: run, rivals: newRivalry(papers, len(first.continuing)), left: steps, seen: map[position]bool{}}
	v.arrive(first)
	for len(v.waiting) > 0 {
		slices.SortStableFunc(v.waiting, func(a, b junction) int { return len(b.continuing) - len(a.continuing) })
		next := v.waiting[0]
		v.waiting = v.waiting[1:]
		v.leave(next)
	}
	all := v.ends[0]
	for _, other := range v.ends {
		all = all.join(other)
	}
	return all
}

// arrive notes where a count has stopped.
func (v *survey) arrive(s *stv) {
	if s.fork == nil {
		v.ends = append(v.ends, s.outlook())
		return
	}
	at := s.position()
	if v.seen[at] {
		return
	}
	v.seen[at] = true
	bounds := v.rivals.bounds(s)
	if len(bounds.possible) == len(bounds.sure) {
		v.ends = append(v.ends, bounds)
		return
	}
	j := junction{choices: s.course.choices, fork: s.fork, continuing: s.those(s.isContinuing), stages: len(s.result.Stages), bounds: bounds}
	if v.rivals.papers.Len() <= mostPapersKept {
		j.count = s
	}
	// ERS97 has its own rule for excluding several at once.
	if len(s.fork) >= leastLeap && s.isContinuing(s.fork[0]) && s.q.Rule != ERS97 {
		j.hopeless = v.rivals.hopeless(s)
	}
	v.waiting = append(v.waiting, j)
}

// leave goes on from a fork in every way that can matter, if enough steps are left.
func (v *survey) leave(j junction) {
	if j.hopeless != nil && v.left > 0 {
		// The order of their exclusions changes nothing, unless somebody reaches the quota meanwhile.
		s := v.take(j, j.hopeless)
		after := s.result.Stages[j.stages]
		quota := s.result.QuotaAt(after).cut()
		if !slices.ContainsFunc(j.continuing, func(c int) bool { return after.Votes[c-1]+s.slack() >= quota }) {
			v.arrive(s)
			return
		}
	}
	if v.left < len(j.fork) {
		v.ends = append(v.ends, j.bounds)
		return
	}
	for _, c := range j.fork {
		v.arrive(v.take(j, []int{c}))
	}
}

func (v *survey) take(j junction, choice []int) *stv {
	v.left--
	c := &course{choices: append(slices.Clone(j.choices), choice), isSurvey: true}
	if j.count == nil {
		return v.run(c)
	}
	return j.count.resume(c)
}

// slack is more than the order of earlier exclusions can change a total by rounding. Only a survey of a Meek count has any.
func (s *stv) slack() Votes {
	if s.q.Rule != Meek || !s.isSurveyed() {
		return 0
	}
	return Votes(100 + s.q.Options() + s.result.ValidVotes/1000)
}

func (s *stv) isSurveyed() bool { return s.course != nil && s.course.isSurvey }
