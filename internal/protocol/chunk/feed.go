package chunk

import (
	"context"
	"iter"
	"math/rand/v2"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// MaxPageItems bounds a Page.
const MaxPageItems = 4096

// Item is a line of a store's feed, which says that the store holds a chunk.
type Item struct {
	Hash election.Hash
	// Hint says that this node made the chunk, and expects the record to name it.
	Hint bool
}

// Cursor is a place in a feed. A feed that starts again draws a new epoch.
type Cursor struct {
	Epoch uint64
	From  uint32
}

// Page is the items that follow a cursor.
type Page struct {
	Cursor
	Items []Item
}

// Next returns the place after the page.
func (p Page) Next() Cursor { return Cursor{p.Epoch, p.From + uint32(len(p.Items))} }

// feed lists a store's chunks in the order of their arrival.
type feed struct {
	epoch   uint64
	items   []Item
	changed wait.Broadcast
}

func newFeed() feed { return feed{epoch: rand.Uint64() | 1} }

func (f *feed) add(h election.Hash, hint bool) {
	f.items = append(f.items, Item{h, hint})
	f.changed.Raise()
}

// AwaitFeed returns the page after at, as soon as it has news or ctx ends. A
// cursor of another epoch gets the first page.
func (s *Store) AwaitFeed(ctx context.Context, at Cursor) Page {
	for {
		s.mu.Lock()
		changed := s.feed.changed.Next()
		f := s.feed
		s.mu.Unlock()
		p := Page{Cursor: at}
		if at.Epoch != f.epoch || int64(at.From) > int64(len(f.items)) {
			p.Cursor = Cursor{Epoch: f.epoch}
		}
		p.Items = f.items[p.From:min(len(f.items), int(p.From)+MaxPageItems)]
		if len(p.Items) > 0 || p.Cursor != at || !wait.For(ctx, changed) {
			return p
		}
	}
}

// Arrivals yields the chunks that enter the store after this call, until ctx
// ends. It may miss those that come just before a Withdraw.
func (s *Store) Arrivals(ctx context.Context) iter.Seq[election.Hash] {
	at := s.feedEnd()
	return func(yield func(election.Hash) bool) {
		for ctx.Err() == nil {
			p := s.AwaitFeed(ctx, at)
			if p.Epoch != at.Epoch {
				at = s.feedEnd()
				continue
			}
			at = p.Next()
			for _, it := range p.Items {
				if !it.Hint && !yield(it.Hash) {
					return
				}
			}
		}
	}
}

func (s *Store) feedEnd() Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Cursor{s.feed.epoch, uint32(len(s.feed.items))}
}
