package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// ErrUnsupplied marks a chunk for which a Source with a limit has stopped waiting.
var ErrUnsupplied = errors.New("no server supplies the record's chunks")

// Source is a chunk.Source that fetches through a Swarm, on certain terms.
type Source struct {
	swarm    *Swarm
	priority Priority
	from     peerSet
	borrows  bool
	limit    time.Duration
}

// At returns the source that fetches at another priority.
func (src Source) At(priority Priority) Source {
	src.priority = priority
	return src
}

// From returns the source that asks a peer, whether or not its feed lists the chunks.
func (src Source) From(holder chunk.Peer) Source {
	for _, p := range src.swarm.peers {
		if p.URL == holder.URL {
			src.from |= p.bit
		}
	}
	return src
}

// Borrow returns the source of what a peer lends. It stores nothing, so Want does
// nothing either, and Ask takes its place.
func (src Source) Borrow(lender chunk.Peer) Source {
	src.borrows = true
	return src.From(lender)
}

// Limit returns the source whose Get fails with ErrUnsupplied once the whole swarm has
// stood still for that long.
func (src Source) Limit(standstill time.Duration) Source {
	src.limit = standstill
	return src
}

// Get implements chunk.Source. It waits until some peer supplies the chunk or ctx ends.
func (src Source) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	for s := src.swarm; ; {
		if s.store != nil {
			if data, err := s.store.Get(ctx, h); !errors.Is(err, chunk.ErrMissing) {
				return data, err
			}
		}
		if wants := s.need(src, h); len(wants) > 0 {
			if err := src.await(ctx, wants[0]); err != nil {
				s.release(src, wants)
				return nil, err
			}
			if wants[0].borrowed != nil {
				return wants[0].borrowed, nil
			}
		}
	}
}

func (src Source) await(ctx context.Context, w *want) error {
	for s, ended := src.swarm, src.swarm.life.Done(); ; {
		var check <-chan time.Time
		if src.limit > 0 {
			check = time.After(src.limit)
		}
		moved := s.Moved()
		select {
		case <-w.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ended:
			if ended = nil; s.failure() != nil {
				return s.failure()
			}
		case <-check:
			if s.Moved() == moved {
				return fmt.Errorf("%w: chunk %s has not come, nor any other for %v; the servers that failed: %v", ErrUnsupplied, w.hash, src.limit, s.Troubles())
			}
		}
	}
}

// Want implements chunk.Wanter: it fetches chunks in the background until ctx ends.
func (src Source) Want(ctx context.Context, hashes ...election.Hash) {
	if src.borrows {
		return
	}
	if wants := src.swarm.need(src, hashes...); len(wants) > 0 {
		context.AfterFunc(ctx, func() { src.swarm.release(src, wants) })
	}
}

// A Batch is some borrowed chunks, which it keeps in memory.
type Batch struct {
	src    Source
	hashes []election.Hash
	wants  map[election.Hash]*want
}

// Ask fetches chunks in the order given, until ctx ends.
func (src Source) Ask(ctx context.Context, hashes ...election.Hash) *Batch {
	wants := src.swarm.need(src, hashes...)
	b := &Batch{src, hashes, map[election.Hash]*want{}}
	for _, w := range wants {
		b.wants[w.hash] = w
	}
	context.AfterFunc(ctx, func() { src.swarm.release(src, wants) })
	return b
}

// Get waits for chunk i of the batch.
func (b *Batch) Get(ctx context.Context, i int) ([]byte, error) {
	if w := b.wants[b.hashes[i]]; w != nil {
		if err := b.src.await(ctx, w); err != nil {
			return nil, err
		} else if w.borrowed != nil {
			return w.borrowed, nil
		}
	}
	return b.src.Get(ctx, b.hashes[i]) // It is in the store.
}

// Awaited reports whether any chunk of the batch has yet to come.
func (b *Batch) Awaited() bool {
	for _, w := range b.wants {
		select {
		case <-w.done:
		default:
			return true
		}
	}
	return false
}

// Fetch waits until the store holds the blobs whole, and checks their form.
func (src Source) Fetch(ctx context.Context, blobs ...election.Blob) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readers []*chunk.Reader
	for _, b := range blobs {
		r, err := chunk.Open(ctx, src, b)
		if err != nil {
			return err
		}
		readers = append(readers, r)
	}
	for _, r := range readers {
		err := r.CheckSizes(func(h election.Hash) (int, error) {
			if size, err := src.swarm.store.Size(h); err == nil {
				return size, nil
			}
			data, err := src.Get(ctx, h)
			return len(data), err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
