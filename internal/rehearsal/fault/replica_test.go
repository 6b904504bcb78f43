package fault

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// A replica lies from the moment of its order, even if it cannot show that in time. The history
// check must hear of that order, or it takes the lie for an honest replica's fault.
func TestPassedOnOrderIsNoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := election.Party{Role: election.Board, Index: 1}
		quick := election.Party{Role: election.Board, Index: 3}
		leaders := []election.Party{slow, quick}
		start := time.Now()
		w := &workload.Workload{Faults: []workload.Fault{{Do: workload.Lie, Node: "board:leader"}}}
		d := NewInjector(w, Environment{
			Start:   func(context.Context) (time.Time, error) { return start, nil },
			Replica: func(_ context.Context, try int, _ string) (election.Party, error) { return leaders[try], nil },
			Stray:   func() ([]byte, error) { return nil, nil },
			Share:   func(_ context.Context, _ int, outcome *bool) (bool, error) { return *outcome, nil },
			Logf:    t.Logf,
		})
		d.AnswerReplica(slow)
		d.AnswerReplica(quick)(`{"Done": 2}`)
		if err := d.misbehave(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		want := []Firing{{Node: slow, PassedOn: true}, {Node: quick, After: OrderPatience}}
		if got := d.Firings(); !slices.Equal(got, want) {
			t.Errorf("the firings are %v, want %v", got, want)
		}
	})
}
