package board

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

const (
	// turnBytes is the most that a reader gets in one turn, and requestBytes the
	// least that a request counts as.
	turnBytes    = 128 << 10
	requestBytes = 4 << 10
	// A throttle refuses more requests while it has maxReaders, or holds maxUnsent bytes for them.
	maxReaders = 1024
	maxUnsent  = 128 << 20
	// recentEntries is how far from the log's end a reader counts as following it.
	recentEntries = 1 << 16
)

// A throttle keeps readers from taking the uplink, cores and memory that voters
// need. While voters may come, readers share some bytes a second, in turn.
type throttle struct {
	replica *replica
	rate    *rate.Limiter
	// readers counts the requests in progress, and unsent the bytes that they hold.
	readers, unsent atomic.Int64
}

func newThrottle(r *replica, bytesPerSecond int) *throttle {
	return &throttle{replica: r, rate: rate.NewLimiter(rate.Limit(bytesPerSecond), 8*turnBytes)}
}

// limit puts a handler under the throttle.
func (t *throttle) limit(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		defer t.readers.Add(-1)
		if t.readers.Add(1) > maxReaders || !t.wait(req.Context(), requestBytes) || t.unsent.Load() > maxUnsent {
			record.WriteProblem(w, record.Problemf(record.Busy, "this replica has too many readers"))
			return
		}
		next(&throttledWriter{w, req.Context(), t, requestBytes}, req)
	}
}

// wait spends n bytes even if ctx ends, so that giving up is no way round the limit.
func (t *throttle) wait(ctx context.Context, n int) bool {
	if r := t.replica; !r.joined.Load() || r.state.Summary().Phase >= election.Mixing {
		return true
	}
	return wait.Sleep(ctx, t.rate.ReserveN(time.Now(), n).Delay())
}

type throttledWriter struct {
	http.ResponseWriter
	ctx      context.Context
	throttle *throttle
	paid     int // bytes that have had their turn
}

func (w *throttledWriter) Write(data []byte) (written int, err error) {
	w.throttle.unsent.Add(int64(len(data)))
	defer w.throttle.unsent.Add(-int64(len(data)))
	for len(data) > 0 && err == nil {
		n := min(len(data), turnBytes)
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
// follow its end, and voters who look something up each have a throttle of
// their own, so that no kind starves another.
type readers struct {
	*replica
	archive, recent, lookups *throttle
}

func newReaders(r *replica, bytesPerSecond int) readers {
	return readers{r, newThrottle(r, bytesPerSecond/2), newThrottle(r, bytesPerSecond/2), newThrottle(r, bytesPerSecond)}
}

// HandleFunc implements chunk.Routes.
func (rs readers) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	archive, recent, lookups := rs.archive.limit(handler), rs.recent.limit(handler), rs.lookups.limit(handler)
	rs.node.Public.HandleFunc(pattern, func(w http.ResponseWriter, req *http.Request) {
		path := strings.TrimPrefix(req.URL.Path, "/")
		tile, err := record.ParseTilePath(path)
		switch {
		case err == nil && (tile.L > 0 || (rs.applied.Load().N-recentEntries)/record.TileWidth <= tile.N), path == "chunks":
			recent(w, req)
		case err == nil, strings.HasPrefix(path, "chunk/"):
			archive(w, req)
		default:
			lookups(w, req)
		}
	})
}
