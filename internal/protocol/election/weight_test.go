package election

import (
	"testing"

	"hustings/internal/protocol/count"
)

func heaviest(version int) *Election {
	return &Election{Manifest: Manifest{Version: version}, Classes: []*Class{{ClassSpec: ClassSpec{Weight: count.MaxWeight}}}}
}

func TestARollTooHeavyToCountIsRefused(t *testing.T) {
	for version, most := range map[int]int{4: 10_000_000, 5: 90_000_000} {
		e := heaviest(version)
		if e.checkTotalWeight([]int{most}) != nil || e.checkTotalWeight([]int{most + 1}) == nil {
			t.Errorf("the limit of version %d is not %d members", version, most)
		}
	}
}

func TestDefaultSlots(t *testing.T) {
	for version, most := range map[int]int{3: 1_000_000_000, 4: 20_000_000, 5: 100_000_000, 6: 20_000_000} {
		e := &Election{Manifest: Manifest{Version: version, Registrars: make([]Card, 1)}}
		s := &State{e: e, roll: newRoll(e)}
		full, over := &Roll{Keys: Blob{Rows: most}}, &Roll{Keys: Blob{Rows: most + 1}}
		if full.check(s) != nil || over.check(s) == nil {
			t.Errorf("the limit of version %d is not %d slots", version, most)
		}
	}
}

// The state is set directly, since a log with 90 million members would be slow to make.
func TestAnAmendmentMayNotMakeTheRollTooHeavy(t *testing.T) {
	e := heaviest(Version)
	for added, allowed := range map[int]bool{1: true, 2: false} {
		s := &State{e: e, roll: newRoll(e), turnout: []count.Turnout{{Members: count.MaxVotes/count.MaxWeight - 1}}}
		s.roll.waiting[0] = added
		if refusal := s.proposal().Amend().check(s); (refusal == nil) != allowed {
			t.Errorf("adding %d members to a roll with room for one gives %v", added, refusal)
		}
	}
}
