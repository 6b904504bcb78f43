package count

import "slices"

// This file keeps a lot from filling the seats of a contest in which nobody has a vote.

// isUnvoted reports whether nobody who stands in a contest for seats has a vote.
func (r *ContestResult) isUnvoted() bool {
	return r.Rule != Motion && !slices.ContainsFunc(r.Stages[0].Votes, func(v Votes) bool { return v > 0 })
}

// restsOnLotsAlone reports whether lots chose the winners of such a contest. With "Re-open nominations", it has none.
func (r *ContestResult) restsOnLotsAlone(protected []int) bool {
	return !r.Reopen && len(r.Winners) > len(protected) && r.isUnvoted() && slices.ContainsFunc(r.Stages, func(s Stage) bool { return s.Lot != nil || s.SeatLot != nil })
}

// leaveUndecided takes back the seats that the lots gave. All who stand are tied for them.
func (r *ContestResult) leaveUndecided(q Question, protected []int) {
	r.Undecided = len(r.Winners) - len(protected)
	r.Winners = append([]int{}, union(protected)...)
	for c := 1; c <= q.Candidates; c++ {
		if !q.isOut(c) && !slices.Contains(protected, c) {
			r.Tied = append(r.Tied, c)
		}
	}
	first := r.Stages[0]
	r.Stages = []Stage{{Stage: 1, Votes: first.Votes, Exact: first.Exact, Quota: first.Quota, Elected: union(protected)}}
	r.Limits = nil
}
