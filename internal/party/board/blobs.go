package board

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// holdWait is how long one try waits for an entry's blobs. Chunks that came
	// are kept, so the next try goes on from there.
	holdWait = 50 * time.Second
	// scrubGap is how often a replica looks for chunks that it has lost.
	scrubGap = 30 * time.Second
)

// blobs fetches and stores a replica's bulk data: the roll, lists, proofs and shares.
type blobs struct {
	e     *election.Election
	store *chunk.Store
	swarm *relay.Swarm
	// goodKeys holds the hash of each chunk of the roll whose keys are checked.
	goodKeys sync.Map
	// runBlobKeeper has looked at the entries before seen, and lacks a blob of unheld of them.
	seen, unheld atomic.Int64
}

// fetchAndSync returns once an entry's blobs are whole and durable here. It returns an
// *election.Refusal if no replica could ever accept them.
func (b *blobs) fetchAndSync(ctx context.Context, entry election.Entry, checkKeys bool) error {
	named := election.Blobs(entry)
	for {
		err := b.swarm.Fetch(ctx, named...)
		if roll, ok := entry.(*election.Roll); ok && checkKeys && err == nil {
			err = b.checkKeys(ctx, roll)
		}
		if err == nil {
			err = b.store.Sync(ctx, named...)
		}
		switch {
		case errors.Is(err, chunk.ErrMalformed):
			return &election.Refusal{Reason: election.Malformed, Message: fmt.Sprintf("the %s entry: %v", entry.Kind(), err)}
		case !errors.Is(err, chunk.ErrMissing): // A chunk that was found damaged is fetched again.
			return err
		}
	}
}

func (b *blobs) checkKeys(ctx context.Context, roll *election.Roll) error {
	reader, err := chunk.Open(ctx, b.swarm, roll.Keys)
	if err != nil {
		return err
	}
	return parallel.Ranges(len(reader.Hashes), 1, func(i, _ int) error {
		if _, good := b.goodKeys.Load(reader.Hashes[i]); good {
			return nil
		}
		rows, err := reader.Chunk(ctx, i)
		if err == nil {
			err = b.e.CheckCodeKeys(rows)
		}
		if err == nil {
			b.goodKeys.Store(reader.Hashes[i], true)
		}
		return err
	})
}

// runBlobKeeper makes this replica hold every blob of the record, and fetch again
// any chunk that is found damaged.
func (r *replica) runBlobKeeper(ctx context.Context) error {
	for next := int64(0); ; {
		_, changed := r.applied.Watch()
		for _, notice := range r.state.Notices(next) {
			next = notice.Index + 1
			if election.Blobs(notice.Entry) != nil {
				r.blobs.unheld.Add(1)
				r.tasks.Go(func() { r.keep(ctx, notice.Entry) })
			}
			r.blobs.seen.Store(next)
		}
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}

func (r *replica) keep(ctx context.Context, entry election.Entry) {
	for {
		err := r.blobs.fetchAndSync(ctx, entry, false)
		r.blobs.unheld.Add(-1)
		if _, refused := errors.AsType[*election.Refusal](err); refused || ctx.Err() != nil {
			return
		}
		if err != nil {
			_ = r.fail(fmt.Errorf("store a blob: %w", err))
		}
		for whole := true; whole; whole = r.blobs.store.Sync(ctx, election.Blobs(entry)...) == nil {
			if !wait.Sleep(ctx, scrubGap) {
				return
			}
		}
		r.blobs.unheld.Add(1)
	}
}
