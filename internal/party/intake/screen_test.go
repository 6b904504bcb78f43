package intake

import (
	"math/rand/v2"
	"testing"

	"hustings/internal/protocol/election"
)

func TestFewForgeriesReachTheBoardAndRareOnesLeaveTheCheckWaived(t *testing.T) {
	const ballots = 400_000
	forged := &election.Refusal{Reason: election.Forged}
	for _, share := range []float64{0, 0.0005, 0.003, 0.01, 0.2} {
		var s screen
		random, waived, passed := rand.New(rand.NewPCG(1, 2)), 0, 0
		for range ballots {
			var outcome error
			if random.Float64() < share {
				outcome = forged
			}
			if s.waive() {
				if waived++; outcome != nil {
					passed++
				}
				s.answered()
			}
			s.note(outcome)
		}
		if passed > ballots/forgeryCost || share < 0.001 && waived < ballots*9/10 {
			t.Errorf("with a share of %v forged, %d checks were waived and %d forgeries passed", share, waived, passed)
		}
	}
}

func TestASuddenAttackIsBounded(t *testing.T) {
	s, passed := screen{credit: mostCredit}, 0
	for ; s.waive(); passed++ {
	}
	for range passed {
		s.note(&election.Refusal{Reason: election.Forged})
		s.answered()
	}
	if passed != maxUnchecked || s.waive() {
		t.Errorf("%d forgeries passed at once, or more can follow", passed)
	}
}
