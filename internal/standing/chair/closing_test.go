package chair

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// After a restart the rounds are checked from the last to the first, and all of them together may take any time.
func TestTheWaitForTheCountsEndsOnlyOnceNoCheckDoes(t *testing.T) {
	for stuck := range 2 {
		synctest.Test(t, func(t *testing.T) {
			c, s := &Chair{id: &node.Identity{Election: new(election.Election)}}, State{begun: true}
			for i := range election.MaxRounds {
				s.Rounds = append(s.Rounds, Round{Number: i + 1, Stage: Counting, size: 1})
			}
			c.State.Set(s)
			done := make(chan error, 1)
			go func() { done <- c.AwaitCounts(t.Context(), time.Minute) }()
			for number := election.MaxRounds; number > stuck; number-- {
				time.Sleep(time.Second)
				if len(done) > 0 {
					t.Fatalf("the wait ended with %d rounds to check: %v", number, <-done)
				}
				c.updateRound(number, func(r *Round) { r.Stage = Verified })
			}
			switch err := <-done; {
			case stuck == 0 && err != nil:
				t.Error(err)
			case stuck == 1 && (!errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "vote 1 is held up")):
				t.Errorf("a check that never ends gave %v", err)
			}
		})
	}
}
