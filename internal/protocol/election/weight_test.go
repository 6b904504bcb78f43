package election

import (
	"testing"

	"hustings/internal/protocol/count"
)

func TestARollTooHeavyToCountIsRefused(t *testing.T) {
	e := &Election{Classes: []*Class{{ClassSpec: ClassSpec{Weight: count.MaxWeight}}}}
	const most = count.MaxVotes / count.MaxWeight
	if e.checkTotalWeight([]int{most}) != nil || e.checkTotalWeight([]int{most + 1}) == nil {
		t.Errorf("the limit is not %d members", most)
	}
}

// The state is set directly, since a log with ten million members would be slow to make.
func TestAnAmendmentMayNotMakeTheRollTooHeavy(t *testing.T) {
	e := &Election{Classes: []*Class{{ClassSpec: ClassSpec{Weight: count.MaxWeight}}}}
	for added, allowed := range map[int]bool{1: true, 2: false} {
		s := &State{e: e, roll: newRoll(e), turnout: []count.Turnout{{Members: count.MaxVotes/count.MaxWeight - 1}}}
		s.roll.waiting[0] = added
		if refusal := s.proposal().Amend().check(s); (refusal == nil) != allowed {
			t.Errorf("adding %d members to a roll with room for one gives %v", added, refusal)
		}
	}
}
