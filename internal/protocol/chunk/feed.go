package chunk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// The kinds of item in a feed.
const (
	itemHeld    = 0 // the node can serve the chunk
	itemOffered = 1 // it also made the chunk, and expects the record to name it
)

const (
	feedVersion    = 1
	pageHeaderSize = 1 + 8 + 4
	itemSize       = 1 + sha256.Size
	maxPageItems   = 4096
	maxPageSize    = pageHeaderSize + maxPageItems*itemSize
)

type item struct {
	kind byte
	hash election.Hash
}

// cursor is a place in a feed. A feed that starts again draws a new epoch.
type cursor struct {
	epoch uint64
	from  uint32
}

// page is the items that follow a cursor.
type page struct {
	cursor
	items []item
}

func (p page) next() cursor { return cursor{p.epoch, p.from + uint32(len(p.items))} }

// feed lists a store's chunks in the order of their arrival.
type feed struct {
	epoch   uint64
	items   []item
	changed wait.Broadcast
}

func newFeed() feed { return feed{epoch: rand.Uint64() | 1} }

func (f *feed) add(h election.Hash, kind byte) {
	f.items = append(f.items, item{kind, h})
	f.changed.Raise()
}

func (f *feed) restart() {
	f.changed.Raise()
	*f = newFeed()
}

// awaitFeed returns the page after at, as soon as it has news or ctx ends. A
// cursor of another epoch gets the first page.
func (s *Store) awaitFeed(ctx context.Context, at cursor) page {
	for {
		s.mu.Lock()
		changed := s.feed.changed.Next()
		f := s.feed
		s.mu.Unlock()
		p := page{cursor: at}
		if at.epoch != f.epoch || int64(at.from) > int64(len(f.items)) {
			p.cursor = cursor{epoch: f.epoch}
		}
		p.items = f.items[p.from:min(len(f.items), int(p.from)+maxPageItems)]
		if len(p.items) > 0 || p.cursor != at || !wait.For(ctx, changed) {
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
			p := s.awaitFeed(ctx, at)
			if p.epoch != at.epoch {
				at = s.feedEnd()
				continue
			}
			at = p.next()
			for _, it := range p.items {
				if it.kind == itemHeld && !yield(it.hash) {
					return
				}
			}
		}
	}
}

func (s *Store) feedEnd() cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cursor{s.feed.epoch, uint32(len(s.feed.items))}
}

func (p page) encode() []byte {
	out := append(make([]byte, 0, pageHeaderSize+len(p.items)*itemSize), feedVersion)
	out = binary.BigEndian.AppendUint64(out, p.epoch)
	out = binary.BigEndian.AppendUint32(out, p.from)
	for _, it := range p.items {
		out = append(append(out, it.kind), it.hash[:]...)
	}
	return out
}

var errBadFeed = errors.New("the feed of chunks is malformed")

func parsePage(data []byte) (page, error) {
	if len(data) < pageHeaderSize || len(data) > maxPageSize || data[0] != feedVersion ||
		(len(data)-pageHeaderSize)%itemSize != 0 {
		return page{}, fmt.Errorf("%w: a page has a wrong length or version", errBadFeed)
	}
	p := page{cursor: cursor{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint32(data[9:])}}
	for raw := range slices.Chunk(data[pageHeaderSize:], itemSize) {
		if raw[0] > itemOffered {
			return page{}, fmt.Errorf("%w: a page has an item of unknown kind", errBadFeed)
		}
		p.items = append(p.items, item{raw[0], election.Hash(raw[1:])})
	}
	return p, nil
}
