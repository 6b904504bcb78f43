package reading

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/server/node"
)

const (
	// maxListingCache bounds the receipts that are kept for GET /entries.
	maxListingCache = 16 << 20
	// listingBuffer is how much of an answer gathers before it is written.
	listingBuffer = 16 << 10
)

// A listing is what the answers to GET /entries share. Every voter asks for the entries
// about the poll. All answers use one checkpoint until a party writes another entry.
// So they share their receipts, and a request holds only the receipt that it is sending.
type listing struct {
	mu      sync.Mutex
	current *receiptCache
	// byKind holds the notices before next, so that thousands of reissues do not slow a voter's request.
	byKind map[election.Kind][]election.Notice
	next   int64
}

// A receiptCache holds receipts under one checkpoint, as JSON strings.
type receiptCache struct {
	checkpoint *record.Checkpoint
	mu         sync.Mutex
	texts      map[int64][]byte
	size       int
}

func (s *Server) serveEntries(w http.ResponseWriter, req *http.Request) error {
	indexes, err := s.selected(req)
	if err != nil {
		return err
	}
	cache, err := s.cacheOver(req.Context(), indexes)
	if err != nil {
		return err
	}
	if len(indexes) == 0 {
		return node.Reply(w, node.JSONType, []byte("[]\n"))
	}
	node.Charge(req.Context(), listingBuffer+8*len(indexes))
	w.Header().Set("Content-Type", node.JSONType)
	w.Header().Set("Cache-Control", "no-store")
	// If part of the answer has been sent before an error, the client sees invalid JSON and tries again.
	return cache.write(w, s.Log, indexes)
}

// Keys returns the receipts for all of a class's keys, as a JSON array.
func (s *Server) Keys(ctx context.Context, class int) ([]byte, error) {
	indexes := s.indexes([]election.Kind{election.KindConfirm, election.KindMixerKey}, 0, class, boardapi.MaxListed)
	cache, err := s.cacheOver(ctx, indexes)
	if err != nil {
		return nil, err
	}
	if len(indexes) < len(s.Election.Issuers)+len(s.Election.Mixers) {
		return nil, record.Problemf(record.NotFound, "some issuers or mixers have not posted their keys yet")
	}
	var out bytes.Buffer
	err = cache.write(&out, s.Log, indexes)
	return out.Bytes(), err
}

// selected returns the indexes of the entries that a request asks for.
func (s *Server) selected(req *http.Request) (indexes []int64, err error) {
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
	indexes = s.indexes(kinds, from, int(class), int(max(known+1, boardapi.MaxListed)))
	// Every voter asks twice whether the ballot has changed, so "no" must cost almost nothing.
	if int64(len(indexes)) <= known {
		return nil, nil
	}
	return indexes[:min(len(indexes), boardapi.MaxListed)], nil
}

// indexes returns those of the first notices from an index on that have some kinds and
// concern a class. No kinds means all, and so does a negative class.
func (s *Server) indexes(kinds []election.Kind, from int64, class, most int) (indexes []int64) {
	for _, notices := range s.noticesOf(kinds) {
		start := sort.Search(len(notices), func(i int) bool { return notices[i].Index >= from })
		for end := len(indexes) + most; start < len(notices) && len(indexes) < end; start++ {
			if class < 0 || election.ForClass(notices[start].Entry, class) {
				indexes = append(indexes, notices[start].Index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes[:min(len(indexes), most)]
}

// noticesOf returns the notices of each kind, or all of them as one list.
func (s *Server) noticesOf(kinds []election.Kind) (lists [][]election.Notice) {
	if kinds == nil {
		return append(lists, s.State.Notices(0))
	}
	l := &s.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, notice := range s.State.Notices(l.next) {
		kind := notice.Entry.Kind()
		l.byKind[kind], l.next = append(l.byKind[kind], notice), notice.Index+1
	}
	for _, kind := range kinds {
		lists = append(lists, l.byKind[kind])
	}
	return lists
}

// cacheOver returns a cache whose checkpoint covers indexes, which are in rising order.
func (s *Server) cacheOver(ctx context.Context, indexes []int64) (*receiptCache, error) {
	last := int64(-1)
	if len(indexes) > 0 {
		last = indexes[len(indexes)-1]
	}
	c, err := s.checkpointOver(ctx, last)
	if err != nil {
		return nil, err
	}
	l := &s.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil || l.current.checkpoint.N <= last {
		l.current = &receiptCache{checkpoint: c, texts: map[int64][]byte{}}
	}
	return l.current, nil
}

// write gives the receipts of some entries as a JSON array.
func (c *receiptCache) write(w io.Writer, store *logstore.Store, indexes []int64) error {
	out := bufio.NewWriterSize(w, min(listingBuffer, len(indexes)<<11))
	_ = out.WriteByte('[') // A writer's first error stays with it.
	for i, index := range indexes {
		text, err := c.text(store, index)
		if err != nil {
			return err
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
