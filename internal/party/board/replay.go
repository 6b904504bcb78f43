package board

import (
	"context"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// runChecker checks the entries that the replica has fetched from others.
func (r *replica) runChecker(ctx context.Context) error {
	for {
		if r.uncheckedSize() > 0 {
			err := r.ledger.CheckInstalled(ctx)
			if err != nil {
				return err
			}
			r.log.Info("checked the entries that came from other replicas")
		}
		if !wait.For(ctx, r.installed) {
			return nil
		}
	}
}

func (r *replica) checkIn(state *election.State, manner election.Manner, raws [][]byte) []election.Checked {
	checked, parsed := state.CheckIn(manner, raws), 0
	for _, c := range checked {
		if c.Entry != nil {
			parsed++
		}
	}
	r.metrics.checked.Add(float64(parsed))
	return checked
}

func (r *replica) uncheckedSize() int64 { return r.ledger.Unchecked().Size() }

func (r *replica) appliedSize() int64 { return r.applied.Load() }
