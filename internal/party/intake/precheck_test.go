package intake

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

func TestFewForgeriesReachTheBoardAndRareOnesLeaveTheCheckSkipped(t *testing.T) {
	const ballots, gap = 60_000, time.Millisecond
	forged := &election.Refusal{Reason: election.Forged}
	synctest.Test(t, func(t *testing.T) {
		for _, share := range []float64{0, 0.0005, 0.003, 0.01, 0.2} {
			var s precheck
			random, skipped, passed := rand.New(rand.NewPCG(1, 2)), 0, 0
			for range ballots {
				time.Sleep(gap)
				var outcome error
				if random.Float64() < share {
					outcome = forged
				}
				if s.trySkip() {
					skipped++
					if outcome != nil {
						passed++
					}
					s.endSkip()
				}
				s.record(outcome)
			}
			if passed > int(ballots*gap/forgeryGap) || share > 0.1 && passed > 20 || share < 0.005 && skipped < ballots*9/10 {
				t.Errorf("with a share of %v forged, %d checks were skipped and %d forgeries passed", share, skipped, passed)
			}
		}
	})
}

func TestASuddenAttackIsBounded(t *testing.T) {
	s, passed := precheck{}, 0
	for ; s.trySkip(); passed++ {
	}
	for range passed {
		s.record(&election.Refusal{Reason: election.Forged})
		s.endSkip()
	}
	if passed != leastUnchecked || s.trySkip() {
		t.Errorf("%d forgeries passed at once, or more can follow", passed)
	}
}

func TestTheAllowanceFollowsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := precheck{since: time.Now()}
		for _, c := range []struct{ saved, want int }{{1000, leastUnchecked + 1000}, {9000, mostUnchecked}, {0, leastUnchecked}} {
			for range c.saved {
				s.record(nil)
			}
			time.Sleep(roundTrip)
			for s.trySkip() {
			}
			if s.unchecked != c.want {
				t.Errorf("after %d ballots, %d passed unchecked, want %d", c.saved, s.unchecked, c.want)
			}
			s.unchecked = 0
		}
	})
}
