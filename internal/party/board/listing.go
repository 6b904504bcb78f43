package board

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

const (
	// maxListingCache bounds the receipts that are kept for GET /entries.
	maxListingCache = 16 << 20
	// listingBuffer is how much of an answer gathers before it is written.
	listingBuffer = 16 << 10
)

// A listing answers GET /entries, which every new device asks for the election's
// keys. All answers use one checkpoint until a party writes another entry. So they
// share their receipts, and a request holds only the receipt that it is sending.
type listing struct {
	*replica
	mu      sync.Mutex
	current *receiptCache
}

// A receiptCache holds receipts under one checkpoint, as JSON strings.
type receiptCache struct {
	checkpoint *record.Checkpoint
	mu         sync.Mutex
	texts      map[int64][]byte
	size       int
}

func (l *listing) serve(w http.ResponseWriter, req *http.Request) error {
	indexes, err := l.selected(req)
	if err != nil {
		return err
	}
	cache, err := l.cacheOver(req.Context(), indexes)
	if err != nil {
		return err
	}
	node.Charge(req.Context(), listingBuffer+8*len(indexes))
	w.Header().Set("Content-Type", jsonType)
	w.Header().Set("Cache-Control", "no-store")
	out := bufio.NewWriterSize(w, listingBuffer)
	_ = out.WriteByte('[') // A writer's first error stays with it.
	for i, index := range indexes {
		text, err := cache.text(l.store, index)
		if err != nil {
			return err // If part of the answer has been sent, the client sees invalid JSON and tries again.
		}
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if _, err := out.Write(text); err != nil {
			return nil //nolint:nilerr // A client that has gone needs no answer.
		}
	}
	_, _ = out.WriteString("]\n")
	_ = out.Flush()
	return nil
}

// selected returns the indexes of the entries that a request asks for.
func (l *listing) selected(req *http.Request) (indexes []int64, err error) {
	from, err := number("from", req.FormValue("from"), 0)
	if err != nil {
		return nil, err
	}
	class, err := number("class", req.FormValue("class"), -1)
	if err != nil {
		return nil, err
	}
	known, err := number("known", req.FormValue("known"), 0)
	if err != nil {
		return nil, err
	}
	var kinds []election.Kind
	for name := range strings.FieldsFuncSeq(req.FormValue("kind"), func(c rune) bool { return c == ',' }) {
		kind, err := election.ParseKind(name)
		if err != nil || kind.Author() == "" {
			return nil, record.Problemf(election.Malformed, "%.40q is no kind of entry that a party writes", name)
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	for _, notice := range l.state.Notices(from) {
		if (kinds == nil || slices.Contains(kinds, notice.Entry.Kind())) && (class < 0 || election.ForClass(notice.Entry, int(class))) {
			if indexes = append(indexes, notice.Index); int64(len(indexes)) > max(known, record.MaxListed) {
				break
			}
		}
	}
	// Every voter asks twice whether the ballot has changed, so "no" must cost almost nothing.
	if int64(len(indexes)) <= known {
		return nil, nil
	}
	return indexes[:min(len(indexes), record.MaxListed)], nil
}

// cacheOver returns a cache whose checkpoint covers indexes, which are in rising order.
func (l *listing) cacheOver(ctx context.Context, indexes []int64) (*receiptCache, error) {
	last := int64(-1)
	if len(indexes) > 0 {
		last = indexes[len(indexes)-1]
	}
	c, err := l.checkpointOver(ctx, last)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil || l.current.checkpoint.N <= last {
		l.current = &receiptCache{checkpoint: c, texts: map[int64][]byte{}}
	}
	return l.current, nil
}

// text returns an entry's receipt. A full cache starts again, so no reader can keep the keys out of it.
func (c *receiptCache) text(store *logstore.Store, index int64) ([]byte, error) {
	c.mu.Lock()
	text := c.texts[index]
	c.mu.Unlock()
	if text != nil {
		return text, nil
	}
	text, err := receiptText(store, c.checkpoint, index)
	if err != nil {
		return nil, err
	}
	if text, err = json.Marshal(string(text)); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.size += len(text); c.size > maxListingCache {
		c.texts, c.size = map[int64][]byte{}, len(text)
	}
	c.texts[index] = text
	return text, nil
}
