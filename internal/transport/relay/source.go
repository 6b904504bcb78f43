package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// ErrUnsupplied marks a chunk for which a Source with a limit has stopped waiting.
var ErrUnsupplied = errors.New("no server supplies the record's chunks")

const (
	// leastRate, in new bytes a second, is the pace below which a swarm stands still.
	leastRate = 1 << 10
	// deniedFor is how long a Source with a limit waits for a chunk that every peer says it lacks.
	deniedFor = 5 * time.Second
)

// Source is a chunk.Source that fetches through a Swarm, on certain terms.
type Source struct {
	swarm    *Swarm
	priority Priority
	from     peerSet
	borrows  bool
	ahead    bool
	limit    time.Duration
}

// At returns the source that fetches at another priority.
func (src Source) At(priority Priority) Source {
	src.priority = priority
	return src
}

// From returns the source that asks a peer, whether or not its feed lists the chunks.
func (src Source) From(holder remote.Peer) Source {
	for _, p := range src.swarm.peers {
		if p.URL == holder.URL {
			src.from |= p.bit
		}
	}
	return src
}

// Borrow returns the source of what a peer lends. It stores nothing, so Want does nothing either.
func (src Source) Borrow(lender remote.Peer) Source {
	src.borrows = true
	return src.From(lender)
}

// Limit returns the source whose Get fails with ErrUnsupplied once the whole swarm has
// stood still for that long, or sooner if no peer has the chunk.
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

// Path implements chunk.Filer.
func (src Source) Path(h election.Hash) string {
	if src.swarm.store == nil {
		return ""
	}
	return src.swarm.store.Path(h)
}

func (src Source) await(ctx context.Context, w *want) error {
	s := src.swarm
	var still, denied <-chan time.Time
	if src.limit > 0 {
		still = time.Tick(src.limit)
		denied = time.Tick(deniedFor)
	}
	for ended, gained := s.life.Done(), s.gained.Load(); ; {
		select {
		case <-w.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ended:
			ended = nil
			if s.failure() != nil {
				return s.failure()
			}
		case <-denied:
			if len(s.mayHave(w)) == 0 {
				return fmt.Errorf("%w: each says that it lacks chunk %s", ErrUnsupplied, w.hash)
			}
		case <-still:
			before := gained
			gained = s.gained.Load()
			if float64(gained-before) < leastRate*src.limit.Seconds() {
				return fmt.Errorf("%w: chunk %s has not come from %v, and next to nothing else for %v; the servers that failed: %v", ErrUnsupplied, w.hash, s.mayHave(w), src.limit, s.Troubles())
			}
		}
	}
}

// mayHave names the peers that have not said that they lack a chunk, in an answer or by their feeds.
func (s *Swarm) mayHave(w *want) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if lacks := w.denied&p.bit != 0 || p.following && p.caughtUp && w.named&p.bit == 0; !lacks || w.suppliers&p.bit != 0 {
			names = append(names, p.name())
		}
	}
	return names
}

// Want implements chunk.Wanter: it fetches chunks in the background until ctx ends.
func (src Source) Want(ctx context.Context, hashes ...election.Hash) {
	if src.borrows {
		return
	}
	src.ahead = true
	if wants := src.swarm.need(src, hashes...); len(wants) > 0 {
		context.AfterFunc(ctx, func() { src.swarm.release(src, wants) })
	}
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
