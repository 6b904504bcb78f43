package issuer

import (
	"context"
	"sync"
	"time"

	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// touchEvery is the pause between two questions to each other issuer.
const touchEvery = time.Second

// keepInTouch finds out which issuers this one could ask for their shares, on the channel that those take. It also keeps the
// connections open while no claims come. After an outage, a new one would have to get through the crowd before any of that crowd could be served.
func (is *issuer) keepInTouch(ctx context.Context) error {
	var asking sync.WaitGroup
	for other := range is.channels {
		asking.Go(func() {
			for again := true; again && !is.follower.closed(); again = is.untilNextTouch(ctx, other) {
				err := is.touch(ctx, other)
				if was := is.reached[other].Swap(err == nil); was && err != nil && ctx.Err() == nil {
					is.Log.Warn("cannot reach another issuer", "peer", issuerParty(other).String(), "error", err)
				}
			}
		})
	}
	asking.Wait()
	return nil
}

// untilNextTouch waits longer during a rest, unless the other issuer is out of reach.
func (is *issuer) untilNextTouch(ctx context.Context, other int) bool {
	if !is.reached[other].Load() {
		return wait.Sleep(ctx, touchEvery)
	}
	return is.Rest.ForBeat(ctx, touchEvery, node.RestAsk)
}

func (is *issuer) touch(ctx context.Context, other int) error {
	if other == is.Self.Index {
		return nil
	}
	_, err := is.ask(ctx, other, "/head", nil, record.MaxCheckpointSize, headTimeout)
	return err
}

// unreached lists the issuers that did not answer the last question.
func (is *issuer) unreached() (others []int) {
	for other := range is.channels {
		if !is.reached[other].Load() {
			others = append(others, other)
		}
	}
	return others
}
