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
