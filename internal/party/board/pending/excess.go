package pending

import (
	"slices"

	"hustings/internal/protocol/election"
)

var orphaned = election.Outcome{Refusal: &election.Refusal{
	Reason:  election.Forged,
	Message: "the club went on from a copy, and has no claim left for this ballot: vote again with the same code in another browser",
}}

// declineExcess settles each ballot that could make more ballots than claims, and returns the other tickets.
func (q *Queue) declineExcess(batch []*ticket) []*ticket {
	// These are counted before the log is read, so a ballot that lands meanwhile is never missed.
	ahead := q.ballotsInFlight()
	turnout := q.State.Facts().Turnout
	return slices.DeleteFunc(batch, func(t *ticket) bool {
		ballot, ok := t.entry.(*election.Ballot)
		if !ok {
			return false
		}
		switch unused := turnout[ballot.Class].Claims - turnout[ballot.Class].Ballots; {
		case unused > ahead[ballot.Class]:
			ahead[ballot.Class]++
			return false
		case ahead[ballot.Class] > 0:
			q.tickets.settle(t, Undecided)
		default:
			q.tickets.settle(t, orphaned)
		}
		return true
	})
}

// ballotsInFlight counts, by class, the ballots that the agreement has taken and not decided.
func (q *Queue) ballotsInFlight() map[int]int {
	q.mu.Lock()
	defer q.mu.Unlock()
	byClass := map[int]int{}
	for _, f := range q.flights {
		for _, t := range f.entries {
			if ballot, ok := t.entry.(*election.Ballot); ok {
				byClass[ballot.Class]++
			}
		}
	}
	return byClass
}
