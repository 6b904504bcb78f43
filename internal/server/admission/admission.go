// Package admission is the door that issuers and intake nodes show to voters.
//
// It reads one kind of entry, and hands it to the role's work. However voters behave:
//  1. No more of a body is read than an entry of that kind can hold.
//  2. At most Limit entries are worked on at once, each for at most Timeout. The
//     rest are told at once to retry, so memory and waits stay bounded.
//  3. Copies of one entry share one piece of work, and a recent final answer is
//     repeated from memory, so retries cost a hash.
//
// Nothing here logs a request or sees an address. What it remembers is only a
// cache: the board alone decides which entry came first.
package admission

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/recent"
)

const (
	// Limit is the most entries that a node works on at once.
	Limit = 8192
	// Timeout is the longest that a node works on one entry.
	Timeout = 8 * time.Second
	// remembered is the least number of final answers that are kept.
	remembered = 8192
)

// Work answers a parsed entry, whose bytes are raw. A success must stay true for
// ever. An error is answered as record.WriteProblem does.
type Work[E election.Entry] func(ctx context.Context, entry E, raw []byte) ([]byte, error)

// Gate is the handler for entries of the type E.
type Gate[E election.Entry] struct {
	e           *election.Election
	kind        election.Kind
	size        int
	contentType []string
	work        Work[E]
	answers     *prometheus.CounterVec
	seconds     prometheus.Histogram

	mu      sync.Mutex
	running map[election.Hash]*job
	final   recent.Map[election.Hash, *job]
}

// job is the work on one entry. Its outcome is set when done closes.
type job struct {
	done   chan struct{}
	answer []byte
	err    error
}

// New returns a gate for entries of the kind and size of blank, whose successes
// have the given content type.
func New[E election.Entry](e *election.Election, blank E, contentType string, metrics prometheus.Registerer, work Work[E]) *Gate[E] {
	g := &Gate[E]{
		e: e, kind: blank.Kind(), size: len(e.Encode(blank)), contentType: []string{contentType}, work: work,
		running: map[election.Hash]*job{}, final: recent.Map[election.Hash, *job]{Size: remembered},
	}
	factory := promauto.With(metrics)
	g.answers = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_voter_requests_total", Help: "Claims or ballots answered, by outcome.",
	}, []string{"outcome"})
	g.seconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "hustings_voter_request_seconds", Help: "Time spent on a claim or ballot that was not a retry.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hustings_voter_requests_running", Help: "Claims or ballots being worked on.",
	}, func() float64 {
		g.mu.Lock()
		defer g.mu.Unlock()
		return float64(len(g.running))
	})
	return g
}

var noStore = []string{"no-store"}

// ServeHTTP implements http.Handler.
func (g *Gate[E]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := g.answer(r)
	g.answers.WithLabelValues(outcome(err)).Inc()
	if err != nil {
		record.WriteProblem(w, err)
		return
	}
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = g.contentType, noStore
	_, _ = w.Write(answer) // A voter who has gone will ask again.
}

func (g *Gate[E]) answer(r *http.Request) ([]byte, error) {
	entry, raw, err := g.read(r)
	if err != nil {
		return nil, err
	}
	id := sha256.Sum256(raw)
	j, mine := g.join(id)
	if j == nil {
		return nil, record.Problemf(record.Busy, "this node is at its limit: try another, or again in a moment")
	}
	if mine {
		// Others may wait for this job, so it outlives the request that began it.
		g.run(context.WithoutCancel(r.Context()), id, j, entry, raw)
	}
	select {
	case <-j.done:
		return j.answer, j.err
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func (g *Gate[E]) read(r *http.Request) (entry E, raw []byte, err error) {
	n := 0
	if raw = make([]byte, g.size+1); r.ContentLength <= int64(g.size) {
		n, _ = io.ReadFull(r.Body, raw) // A body that is cut short fails below.
	}
	if n > g.size || r.ContentLength > int64(g.size) {
		return entry, nil, record.Problemf(election.TooLarge, "a %s has %d bytes, and this request is longer", g.kind, g.size)
	}
	if n < g.size || election.Kind(raw[0]) != g.kind {
		return entry, nil, record.Problemf(election.Malformed, "the request is not a %s, which has %d bytes and begins with the byte %d", g.kind, g.size, byte(g.kind))
	}
	parsed, err := g.e.Parse(raw[:n])
	entry, _ = parsed.(E)
	return entry, raw[:n], err
}

// join finds the job for an entry, or makes one that the caller must run. It
// returns nil at the limit.
func (g *Gate[E]) join(id election.Hash) (j *job, mine bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if j = cmp.Or(g.running[id], g.final.Get(id)); j != nil || len(g.running) >= Limit {
		return j, false
	}
	j = &job{done: make(chan struct{})}
	g.running[id] = j
	return j, true
}

func (g *Gate[E]) run(ctx context.Context, id election.Hash, j *job, entry E, raw []byte) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	j.answer, j.err = g.work(ctx, entry, raw)
	cancel()
	g.seconds.Observe(time.Since(start).Seconds())

	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.running, id)
	// Any other refusal may lapse, as "too early" does.
	if j.err == nil || errors.As(j.err, new(*record.TakenError)) {
		g.final.Put(id, j)
	}
	close(j.done)
}

// outcome is the label of an answer in the metrics, from a fixed set.
func outcome(err error) string {
	problem, isProblem := errors.AsType[*record.Problem](err)
	switch {
	case err == nil:
		return "ok"
	case errors.As(err, new(*record.TakenError)):
		return "taken"
	case errors.As(err, new(*election.Refusal)), isProblem && problem.Code != record.Busy:
		return "refused"
	}
	return "busy"
}
