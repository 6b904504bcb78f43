package board

import (
	"context"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/election"
	"hustings/internal/record"
)

const (
	// turnBytes is the most that a reader gets in one turn, and requestBytes the
	// least that a request counts as.
	turnBytes    = 128 << 10
	requestBytes = 4 << 10
	// maxReaders is the most requests that wait for one throttle.
	maxReaders = 1024
	// recentEntries is how far from the log's end a reader counts as following it.
	recentEntries = 1 << 16
)

// A throttle keeps readers from taking the uplink and the cores that voters
// need. While voters may come, they share some bytes a second, in turn.
type throttle struct {
	replica *replica
	bytes   *rate.Limiter
	readers chan struct{}
}

func newThrottle(r *replica, bytesPerSecond int) *throttle {
	return &throttle{r, rate.NewLimiter(rate.Limit(bytesPerSecond), 8*turnBytes), make(chan struct{}, maxReaders)}
}

// limit puts a handler under the throttle.
func (t *throttle) limit(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		select {
		case t.readers <- struct{}{}:
			defer func() { <-t.readers }()
		default:
			record.WriteProblem(w, record.Problemf(record.Busy, "this replica has too many readers"))
			return
		}
		if !t.replica.joined.load() || t.replica.state.Summary().Phase >= election.Mixing {
			next(w, req)
		} else if t.wait(req.Context(), requestBytes) {
			next(&throttledWriter{w, req.Context(), t, requestBytes}, req)
		}
	}
}

// wait takes its turn even if ctx ends, so that giving up is no way round the limit.
func (t *throttle) wait(ctx context.Context, n int) bool {
	return sleep(ctx, t.bytes.ReserveN(time.Now(), n).Delay())
}

type throttledWriter struct {
	http.ResponseWriter
	ctx      context.Context
	throttle *throttle
	paid     int // bytes that have had their turn
}

func (w *throttledWriter) Write(data []byte) (written int, err error) {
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
		case err == nil && (tile.L > 0 || (rs.applied.load().N-recentEntries)/record.TileWidth <= tile.N), path == "chunks":
			recent(w, req)
		case err == nil, strings.HasPrefix(path, "chunk/"):
			archive(w, req)
		default:
			lookups(w, req)
		}
	})
}
