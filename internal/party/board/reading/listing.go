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
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

const (
	// maxListingCache bounds the receipts that are kept for GET /entries.
	maxListingCache = 16 << 20
	// listingBuffer is how much of an answer gathers before it is written.
	listingBuffer = 16 << 10
	// listWait is how long a request may wait for the first entry of its list.
	listWait = 5 * time.Second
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
	if len(indexes) == 0 && req.FormValue(boardapi.WaitQuery) != "" {
		ctx, cancel := context.WithTimeout(req.Context(), listWait)
		defer cancel()
		s.Checkpoint.Until(ctx, func(*record.Checkpoint) bool {
			indexes, _ = s.selected(req) // The request has passed once.
			return len(indexes) > 0
		})
	}
	cache, err := s.cacheOver(req.Context(), indexes)
	if err != nil {
		return err
	}
	if len(indexes) == 0 {
		return node.Reply(w, node.JSONType, []byte("[]\n"))
	}
	overload.Charge(req.Context(), listingBuffer+8*len(indexes))
	w.Header().Set("Content-Type", node.JSONType)
	w.Header().Set("Cache-Control", "no-store")
	// If part of the answer has been sent before an error, the client sees invalid JSON and tries again.
	return cache.write(w, s.Log, indexes)
}

// Keys returns the site's file of a class's keys.
func (s *Server) Keys(ctx context.Context, class int) ([]byte, error) {
	indexes := s.firstOf(s.noticesOf([]election.Kind{s.State.Election().ConfirmKind(), election.KindMixerKey}, 0), class)
	cache, err := s.cacheOver(ctx, indexes)
	if err != nil {
		return nil, err
	}
	if len(indexes) < len(s.Election.Issuers)+len(s.Election.Mixers) {
		return nil, remote.Problemf(remote.NotFound, "some issuers or mixers have not posted their keys yet")
	}
	var out bytes.Buffer
	if err := cache.write(&out, s.Log, indexes); err != nil || !s.State.Election().MakesKeysTogether() {
		return out.Bytes(), err
	}
	table, err := s.State.KeyTable()
	if err != nil {
		return nil, err
	}
	return json.Marshal(boardapi.KeysFile{Receipts: out.Bytes(), Row: table.ProvedRow(class)})
}

// PollEntries returns what a boardapi.Word says of the log. The two agree even while it grows.
func (s *Server) PollEntries() (count uint32, changed []byte) {
	e := s.State.Election()
	kinds := boardapi.PollKinds(e)
	if e.HasSheets() {
		changed = s.State.ChangedContests()
		kinds = slices.DeleteFunc(kinds, func(k election.Kind) bool { return k == election.KindWithdraw || k == election.KindCorrect })
	}
	for _, notices := range s.noticesOf(kinds, 0) {
		count += uint32(len(notices))
	}
	return count + uint32(len(changed)/2), changed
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
	if class >= int64(len(s.State.Election().Classes)) {
		return nil, remote.Problemf(election.Malformed, "the election has no class %d", class)
	}
	known, err := number("known", req.FormValue("known"), 0)
	if err != nil {
		return nil, err
	}
	var kinds []election.Kind
	for name := range strings.FieldsFuncSeq(req.FormValue("kind"), func(c rune) bool { return c == ',' }) {
		kind, err := election.ParseKind(name)
		if err != nil || kind.Author() == "" {
			return nil, remote.Problemf(election.Malformed, "%.40q is no kind of entry that a party writes", name)
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	// Every voter asks twice whether the ballot has changed, so "no" must cost almost nothing.
	lists, most := s.noticesOf(kinds, from), 0
	for _, notices := range lists {
		most += len(notices)
	}
	if int64(most) <= known {
		return nil, nil
	}
	indexes = s.firstOf(lists, int(class))
	if len(indexes) < boardapi.MaxListed && int64(len(indexes)) <= known {
		return nil, nil // The others are of other classes.
	}
	return indexes, nil
}

// firstOf returns the indexes of the first notices in some lists that concern a class, or any if it is negative.
func (s *Server) firstOf(lists [][]election.Notice, class int) (indexes []int64) {
	for _, notices := range lists {
		for end := len(indexes) + boardapi.MaxListed; len(notices) > 0 && len(indexes) < end; notices = notices[1:] {
			if class < 0 || s.State.Election().Classes[class].IsConcernedBy(notices[0].Entry) {
				indexes = append(indexes, notices[0].Index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes[:min(len(indexes), boardapi.MaxListed)]
}

// noticesOf returns the notices of each kind from an index on. With no kinds, it returns all of those as one list.
func (s *Server) noticesOf(kinds []election.Kind, from int64) (lists [][]election.Notice) {
	if kinds == nil {
		return append(lists, s.State.Notices(from))
	}
	l := &s.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, notice := range s.State.Notices(l.next) {
		kind := notice.Entry.Kind()
		l.byKind[kind] = append(l.byKind[kind], notice)
		l.next = notice.Index + 1
	}
	for _, kind := range kinds {
		notices := l.byKind[kind]
		lists = append(lists, notices[sort.Search(len(notices), func(i int) bool { return notices[i].Index >= from }):])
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
	c.size += len(text)
	if c.size > maxListingCache {
		c.texts = map[int64][]byte{}
		c.size = len(text)
	}
	c.texts[index] = text
	return text, nil
}
