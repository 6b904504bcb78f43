package board

import (
	"context"
	"time"

	"hustings/internal/server/risk"
	"hustings/internal/util/wait"
)

// othersRisksTime is how long a replica that has just accepted a risk leaves the others to log theirs.
const othersRisksTime = 5 * time.Second

// logRisks puts the operator's accepted risks on the record, and then lets the replica endorse a result.
func (r *replica) logRisks(ctx context.Context) error {
	err := risk.In(r.node.KeyDir, r.e).Log(ctx, r.node)
	if err != nil {
		return err
	}
	if r.options.AcceptRisk || r.options.NewEpoch || len(r.options.Without) > 0 {
		wait.Sleep(ctx, othersRisksTime)
	}
	r.risksLogged.Store(true)
	return nil
}
