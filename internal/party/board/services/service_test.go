package services

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/wait"
)

func TestANodeOnASlowLinkWorksUntilItFallsSilent(t *testing.T) {
	state := election.NewState(electiontest.New(t, electiontest.Config{}).Election)
	for _, roundTrip := range []time.Duration{0, 1300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w := &Watch{state: state, ask: func(ctx context.Context, _ election.Party) (identity.Condition, error) {
				wait.Sleep(ctx, roundTrip)
				return identity.Condition{}, ctx.Err()
			}}
			n := &serviceNode{party: election.Party{Role: election.Intake}, listed: true}
			w.look(t.Context(), n, 0)
			time.Sleep(max(roundTrip, askEvery)) // The next answer is due now.
			if fault := n.fault(); fault != "" {
				t.Errorf("with a round trip of %v: %s", roundTrip, fault)
			}
			time.Sleep(answerLife + time.Millisecond)
			if n.fault() == "" {
				t.Errorf("with a round trip of %v, an answer that is overdue goes unnoticed", roundTrip)
			}
		})
	}
}
