package link

import (
	"context"
	"time"

	"hustings/internal/transport/hedge"
	"hustings/internal/util/batch"
)

// batchOptions suit claims, stamps and slots. The pace adds little to a member's wait, and bounds a front's requests at any rate.
var batchOptions = batch.Options{Size: MaxBatch, Pace: 10 * time.Millisecond, Workers: 64}

// A Batcher turns single claims into calls of Issuer.Claims. It is safe for concurrent use.
type Batcher struct {
	queue *batch.Queue[waitingClaim, struct{}]
}

type waitingClaim struct {
	raw     []byte
	outcome chan Outcome
}

// NewBatcher returns a batcher for a function that behaves as Issuer.Claims does. Its callers must bound the claims under way.
func NewBatcher(claims func(ctx context.Context, raws [][]byte, deliver func(...Outcome))) *Batcher {
	run := func(waiting []waitingClaim) {
		ctx, cancel := context.WithTimeout(context.Background(), hedge.WorkTime)
		defer cancel()
		raws := make([][]byte, len(waiting))
		for i, w := range waiting {
			raws[i] = w.raw
		}
		claims(ctx, raws, func(outcomes ...Outcome) {
			for _, o := range outcomes {
				waiting[o.Place].outcome <- o
			}
		})
	}
	return &Batcher{batch.New(batchOptions, func(waiting []waitingClaim) []struct{} {
		go run(waiting) // A batch's last claim may take seconds, and must not keep the next batch waiting.
		return nil
	})}
}

// Claim implements that method of front.Backend.
func (b *Batcher) Claim(ctx context.Context, raw []byte) ([]byte, error) {
	outcome := make(chan Outcome, 1)
	if err := b.queue.Add(waitingClaim{raw, outcome}); err != nil {
		return nil, err
	}
	select {
	case o := <-outcome:
		return o.Shares, o.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
