package blobs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/wait"
)

// A list moves only between idle links for idleWait, and for as long again as it would take at idleRate
// bytes a second. After that it takes its turn, since any one reader can keep a link from being idle.
const idleWait, idleRate = 10 * time.Second, 1 << 20

// CopyMiddleLists adds the lists between partners to this replica's record. The result is
// final by then, so it waited for none of them. A list that nobody serves is wanted for good,
// and holds nothing up.
func (k *Keeper) CopyMiddleLists(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, list := range election.MiddleLists(k.state.Notices(0)) {
		g.Go(func() error {
			polite, cancel := context.WithTimeout(ctx, idleWait+time.Duration(list.Size()/idleRate)*time.Second)
			_ = k.Swarm.At(relay.Last).Fetch(polite, list) // The next fetch meets any failure again.
			for cancel(); ; {
				err := k.Swarm.Fetch(ctx, list)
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
