package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/server/node"
)

// One replica could hide a withdrawal from a voter, so the page asks a second party too. It asks its
// issuer, which follows the log itself. That takes no further connection, since the claim goes there.

// newsTimeout bounds the wait for the replicas' receipts.
const newsTimeout = 2 * time.Second

// news is what an issuer can tell of the entries about the poll.
type news struct {
	fetching singleflight.Group

	mu sync.Mutex
	// count is the number of such entries among the notices before next.
	count int
	next  int64
	// receipts is a JSON array for the first proved of them.
	receipts []byte
	proved   int
}

// serveNews answers GET /entries for the kinds about the poll, as a replica would.
func (is *issuer) serveNews(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	known, err := strconv.Atoi(query.Get("known"))
	if err != nil || query.Get("kind") != boardapi.KindList(boardapi.PollKinds) || query.Get(record.ElectionQuery) != is.Election.ID.String() {
		return record.Problemf(record.NotFound, "an issuer lists only the entries about its own poll")
	}
	if err := cmp.Or(context.Cause(is.halted), is.shares.Ready()); err != nil {
		return err
	}
	count, receipts := is.latestNews()
	if count <= known {
		receipts = []byte("[]\n")
	} else if receipts == nil {
		fetched, err, _ := is.news.fetching.Do(strconv.Itoa(count), func() (any, error) { return is.fetchNews(count) })
		if err != nil {
			return record.Problemf(record.Busy, "no replica proves the entries that this issuer has read")
		}
		receipts = fetched.([]byte)
	}
	return node.Reply(w, node.JSONType, receipts)
}

// latestNews returns the number of entries about the poll that the follower has read, and their receipts if it has them.
func (is *issuer) latestNews() (count int, receipts []byte) {
	n := &is.news
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, notice := range is.follower.state.Notices(n.next) {
		if n.next = notice.Index + 1; slices.Contains(boardapi.PollKinds, notice.Entry.Kind()) {
			n.count++
		}
	}
	if count = n.count; is.follower.closed() {
		count++ // The follower does not apply the close.
	}
	if n.proved < min(count, boardapi.MaxListed) {
		return count, nil
	}
	return count, n.receipts
}

// fetchNews passes over any replica that lists fewer entries than the issuer has read.
func (is *issuer) fetchNews(count int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
	defer cancel()
	receipts, err := is.Board.Entries(ctx, 0, min(count, boardapi.MaxListed), boardapi.PollKinds...)
	if err != nil {
		return nil, err
	}
	texts := make([]string, len(receipts))
	for i, receipt := range receipts {
		texts[i] = string(receipt.Text())
	}
	body, err := json.Marshal(texts)
	n := &is.news
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && len(texts) > n.proved {
		n.receipts, n.proved = body, len(texts)
	}
	return body, err
}
