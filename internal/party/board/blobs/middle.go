package blobs

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/wait"
)

// CopyMiddleLists adds the lists between partners to this replica's record. The result is
// final by then, so it waited for none of them. A list that nobody serves is wanted for good,
// and holds nothing up.
func (k *Keeper) CopyMiddleLists(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, list := range election.MiddleLists(k.state.Notices(0)) {
		g.Go(func() error {
			for {
				err := k.Swarm.At(relay.Last).Fetch(ctx, list)
				if err == nil {
					err = k.Store.Sync(ctx, list)
				}
				switch {
				case errors.Is(err, chunk.ErrMalformed) || ctx.Err() != nil:
					return nil
				case err != nil && !errors.Is(err, chunk.ErrMissing): // A chunk that was found damaged is fetched again.
					return fmt.Errorf("store a middle list: %w", err)
				case !wait.Sleep(ctx, scrubGap):
					return nil
				}
			}
		})
	}
	return g.Wait()
}
