package board

import (
	"context"
	"net/http"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

const (
	// sliceBytes is the most that a reader gets before the next has its share.
	sliceBytes = 128 << 10
	// A request counts as at least requestBytes. One for a chunk counts as more,
	// since the replica checks the whole chunk before it sends any.
	requestBytes      = 4 << 10
	chunkRequestBytes = sliceBytes
	// recentEntries is how far from the log's end a reader counts as following it.
	recentEntries = 1 << 16
)

// A throttle keeps readers from taking the uplink and cores that voters need.
// While voters may come, its readers share some bytes a second. It refuses nobody:
// package node bounds the memory of those who wait.
type throttle struct {
	replica *replica
	rate    *rate.Limiter
	// line lets one reader at a time wait for the rate, in order of arrival. A reader who
	// gives up while in line has therefore reserved no bytes that the others must wait for.
	line *semaphore.Weighted
}

func newThrottle(r *replica, bytesPerSecond int) *throttle {
	return &throttle{replica: r, rate: rate.NewLimiter(rate.Limit(bytesPerSecond), 8*sliceBytes), line: semaphore.NewWeighted(1)}
}

// limit puts a handler under the throttle. A request waits for its first bytes before it is served.
func (t *throttle) limit(first int, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if t.wait(req.Context(), first) {
			t.limitBeyond(first, next)(w, req)
		}
	}
}

// limitBeyond puts a handler's answers under the throttle, except for the first bytes of each.
func (t *throttle) limitBeyond(first int, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		next(&throttledWriter{w, req.Context(), t, first}, req)
	}
}

// wait spends n bytes, and reports false if ctx ends first.
func (t *throttle) wait(ctx context.Context, n int) bool {
	if r := t.replica; !r.joined.Load() || r.state.Summary().Phase >= election.Mixing {
		return true
	}
	if t.line.Acquire(ctx, 1) != nil {
		return false
	}
	defer t.line.Release(1)
	return t.rate.WaitN(ctx, n) == nil
}

type throttledWriter struct {
	http.ResponseWriter
	ctx      context.Context
	throttle *throttle
	paid     int // bytes that may be written without a wait
}

func (w *throttledWriter) Write(data []byte) (written int, err error) {
	for len(data) > 0 && err == nil {
		n := min(len(data), sliceBytes)
		if n > w.paid && !w.throttle.wait(w.ctx, n-w.paid) {
			return written, w.ctx.Err()
		}
		w.paid = max(0, w.paid-n)
		n, err = w.ResponseWriter.Write(data[:n])
		written, data = written+n, data[n:]
	}
	return written, err
}

// readers adds the public's routes. Those who download the record, those who
// follow its end, and those who look something up each have a throttle of their
// own, so that no kind starves another. An answer of the size that a voter's
// device needs never waits.
type readers struct {
	*replica
	archive, recent, lookups *throttle
}

func newReaders(r *replica, bytesPerSecond int) readers {
	return readers{r, newThrottle(r, bytesPerSecond/2), newThrottle(r, bytesPerSecond/2), newThrottle(r, bytesPerSecond)}
}

// deviceBytes is above the size of the manifest, and of the receipts for the keys that one voter needs.
func deviceBytes(e *election.Election) int {
	const receiptBytes, keyBytes = 8 << 10, 64
	return max(len(e.Bytes), (len(e.Issuers)+len(e.Mixers))*(receiptBytes+keyBytes*e.Width()))
}

// HandleFunc implements relay.Routes.
func (rs readers) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	recent, archive := rs.recent.limit(requestBytes, handler), rs.archive.limit(requestBytes, handler)
	chunks, lookups := rs.archive.limit(chunkRequestBytes, handler), rs.lookups.limitBeyond(deviceBytes(rs.e), handler)
	rs.node.Public.HandleFunc(pattern, func(w http.ResponseWriter, req *http.Request) {
		path := strings.TrimPrefix(req.URL.Path, "/")
		tile, err := record.ParseTilePath(path)
		switch {
		case err == nil && (tile.L > 0 || (rs.applied.Load().N-recentEntries)/record.TileWidth <= tile.N), path == "chunks":
			recent(w, req)
		case err == nil:
			archive(w, req)
		case strings.HasPrefix(path, "chunk/"):
			chunks(w, req)
		default:
			lookups(w, req)
		}
	})
}

// partyReaders adds the routes by which other parties fetch chunks. If the poll opens just
// after the roll is published, a dozen of them are still fetching it, and would fill the uplink.
type partyReaders struct{ *throttle }

// HandleFunc implements relay.Routes.
func (ps partyReaders) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	limited := ps.limit(requestBytes, handler)
	ps.replica.node.Private.HandleFunc(pattern, func(w http.ResponseWriter, req *http.Request) {
		if phase := ps.replica.state.Summary().Phase; phase == election.Voting || phase == election.Closing {
			limited(w, req)
		} else {
			handler(w, req)
		}
	})
}
