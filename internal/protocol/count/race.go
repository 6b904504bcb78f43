package count

import (
	"slices"
)

// A race is who is still in a contest for seats. It elects and excludes as docs/specification/seats.md
// says, for every rule, and looks at no paper. Its slices are indexed by option, from 1.
type race struct {
	q    Question
	seed Seed
	// open counts the seats still to fill. It leaves out those of the protected candidates.
	open       int
	continuing []bool
	elected    []bool
	// protected marks those who sit already, in the recount for a vacancy.
	protected []bool
	// reopened marks, in a recount, the copies of "Re-open nominations" whose seats are empty already.
	// Each contends like any other copy, but takes no open seat.
	reopened []bool
	// limits is nil if the contest has none.
	limits *limits
}

// newRace starts a race among some options, of which any past the candidates are copies of "Re-open nominations". Only the first copy continues.
func newRace(q Question, options int, protected []int, seed Seed) *race {
	seats := q.Seats
	if q.vacant > 0 {
		seats = len(protected) + q.vacant // A recount fills only the vacancies.
	}
	r := &race{
		q: q, seed: seed, open: seats - len(protected),
		continuing: make([]bool, options+1), elected: make([]bool, options+1), protected: make([]bool, options+1), reopened: make([]bool, options+1),
	}
	for c := 1; c <= min(options, q.Candidates+1); c++ {
		r.continuing[c] = !q.isOut(c)
	}
	for _, c := range protected {
		r.protected[c] = !r.isReopening(c)
		r.reopened[c] = r.isReopening(c)
	}
	if len(q.Limits) > 0 {
		r.limits = newLimits(q, seats, protected, r.contenders())
		r.open = r.limits.size - len(protected)
	}
	return r
}

// those lists, in rising order, the options for which keep holds.
func (r *race) those(keep func(c int) bool) (list []int) {
	for c := 1; c < len(r.continuing); c++ {
		if keep(c) {
			list = append(list, c)
		}
	}
	return list
}

// contenders lists those who may yet win or lose.
func (r *race) contenders() []int {
	return r.those(func(c int) bool { return r.continuing[c] && !r.protected[c] })
}

func (r *race) isContinuing(c int) bool { return r.continuing[c] }
func (r *race) isElected(c int) bool    { return r.elected[c] }
func (r *race) isReopening(c int) bool  { return c > r.q.Candidates }

// hasSeat reports whether an option's election leaves the open seats as they are.
func (r *race) hasSeat(c int) bool { return r.protected[c] || r.reopened[c] }

func (r *race) winners() []int {
	return r.those(func(c int) bool { return r.elected[c] && !r.isReopening(c) })
}

// allows reports whether some possible result holds all of in, and none of out. Both are contenders.
func (r *race) allows(in, out []int) bool {
	if r.limits == nil {
		return true
	}
	held := r.those(func(c int) bool { return r.elected[c] || r.protected[c] })
	return r.limits.possible(append(held, in...), without(r.contenders(), slices.Concat(in, out)))
}

// forced lists the contenders whom the limits force in or out. It asks once for each kind of candidate.
func (r *race) forced(is func(c int) bool) []int {
	if r.limits == nil {
		return nil
	}
	answers := map[int]bool{}
	return filter(r.contenders(), func(c int) bool {
		kind := r.limits.kind[c]
		if _, known := answers[kind]; !known {
			answers[kind] = is(c)
		}
		return answers[kind]
	})
}

func (r *race) findDoomed() []int {
	return r.forced(func(c int) bool { return !r.allows([]int{c}, nil) })
}

// findGuarded is given those who were guarded before, and so still are.
func (r *race) findGuarded(before []int) []int {
	return r.forced(func(c int) bool { return slices.Contains(before, c) || !r.allows(nil, []int{c}) })
}

func (r *race) elect(c int) {
	r.continuing[c] = false
	r.elected[c] = true
	if !r.hasSeat(c) {
		r.open--
	}
}

// A standard is how one rule chooses whom to elect.
type standard struct {
	// compare orders two candidates by their votes, lowest first. It gives 0 for those who are level.
	compare func(a, b int) int
	// qualifies is asked as each candidate's turn comes.
	qualifies func(c int) bool
	// noLot ends the elections at a level group that is larger than the open seats.
	noLot bool
}

// An election is the outcome of electBy. Its lists are in rising order.
type election struct {
	elected []int
	// lot lists those among whom a lot decided, and level those who ended it under noLot.
	lot, level []int
}

// electBy elects those who qualify, highest first, at a stage.
func (r *race) electBy(s standard, stage int) (e election) {
	order := r.those(r.isContinuing)
	slices.SortStableFunc(order, func(a, b int) int { return s.compare(b, a) })
	for len(order) > 0 && r.open > 0 && s.qualifies(order[0]) {
		group := filter(order, func(c int) bool { return s.compare(c, order[0]) == 0 })
		order = order[len(group):]
		sitting := filter(group, r.hasSeat)
		group = filter(group, func(c int) bool { return !r.hasSeat(c) && r.allows([]int{c}, nil) })
		for _, c := range sitting {
			r.elect(c)
			e.elected = append(e.elected, c)
		}
		if s.noLot && len(group) > r.open {
			e.level = group
			break
		}
		for _, c := range r.seed.draw(stage, group) {
			if r.open > 0 && r.allows([]int{c}, nil) {
				r.elect(c)
				e.elected = append(e.elected, c)
			}
		}
		if slices.ContainsFunc(group, r.isContinuing) {
			e.lot = append(e.lot, group...)
		}
	}
	slices.Sort(e.elected)
	slices.Sort(e.lot)
	return e
}

// conclude writes who won into a result, which has its undecided seats already.
func (r *race) conclude(result *ContestResult) {
	result.Winners = append([]int{}, r.winners()...)
	result.Unfilled = r.q.Seats - len(result.Winners) - result.Undecided
	if r.q.Reopen {
		result.Reopened = result.Unfilled
	}
	if r.limits != nil {
		result.Limits = r.limits.results(r.q, result.Winners)
	}
}

// filter returns a new list of the candidates for whom keep holds, or nil.
func filter(candidates []int, keep func(c int) bool) (list []int) {
	for _, c := range candidates {
		if keep(c) {
			list = append(list, c)
		}
	}
	return list
}

func without(candidates, others []int) []int {
	return filter(candidates, func(c int) bool { return !slices.Contains(others, c) })
}

func union(lists ...[]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
