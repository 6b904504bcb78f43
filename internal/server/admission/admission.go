// Package admission takes voters' requests at claim fronts and intake nodes.
//
// It reads one kind of entry, and hands it to the role's work. These rules hold
// however voters behave:
//  1. No more of a body is read than an entry of that kind can hold.
//  2. At most Limit entries are worked on at once, each for at most hedge.WorkTime. A node
//     that is behind takes no more than it can finish before their voters ask elsewhere.
//     Its places go to those who have waited longest, with an entry or in its Room. The rest are told to retry within
//     hedge.PlaceTime, so memory and waits stay bounded.
//  3. Copies of one entry share one piece of work, and a recent final answer is
//     repeated from memory, so a retry costs only a hash.
//  4. Work that has begun goes on if its voter leaves, since a page that is being
//     closed sends its ballot and does not wait.
//  5. Crowd tells apart voters who are kept waiting, some being turned away, and none being served.
//
// Nothing here logs a request or sees an address. What it remembers is only a
// cache: the board alone decides which entry came first.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/recent"
	"hustings/internal/util/wait"
)

const (
	// Limit is the most entries that a node works on at once.
	Limit = 32768
	// New connections wait for their handshake while the entries under way would take fullTime to finish.
	// That is a little before the node would refuse their requests, and so waste the handshake.
	fullTime = hedge.AnswerTime * 3 / 4
	// recoveryTime is how long a node counts as overloaded after it has turned a voter away.
	// Every replica asks for its condition within that time.
	recoveryTime = 2 * time.Second
	// unservedTime lasts until the retry of a voter who got no answer has failed too.
	unservedTime = hedge.WorkTime + recoveryTime
	// cachedAnswers is the number of recent final answers that are always kept.
	cachedAnswers = 8192
)

// Work answers a parsed entry, whose bytes are raw. A successful answer is cached, so it
// must stay valid for ever. An error is sent to the voter through node.Node.Refuse.
type Work[E election.Entry] func(ctx context.Context, entry E, raw []byte) ([]byte, error)

// Handler is the handler for entries of the type E.
type Handler[E election.Entry] struct {
	// Split, if set, moves a part of an answer into the header, and returns the body.
	Split func(header http.Header, answer []byte) []byte

	node        *node.Node
	kind        election.Kind
	size        int
	contentType []string
	work        Work[E]
	answers     *prometheus.CounterVec
	seconds     prometheus.Histogram

	queue
	running map[election.Hash]*job
	byAge   list.List // of the running jobs, the oldest first
	final   recent.Map[election.Hash, *job]
	// calls counts the entries in line that have been given a place, and called those of them that have yet to take it.
	calls, called int
	// failed is when the node last turned a voter away, or answered one too slowly.
	failed time.Time
	// refused is when it last turned one away.
	refused time.Time
	// answered is when work last ended with an answer, and served when that was a success.
	answered, served time.Time
	// unserved is when work last ended without an answer, if there has been no success since it began.
	unserved time.Time
	pace     pace
	// usual is a moving average of the time that an answer takes.
	usual time.Duration
}

// job is the work on one entry. Its outcome is set when done closes.
type job struct {
	id     election.Hash
	began  time.Time
	place  *list.Element
	done   chan struct{}
	answer []byte
	err    error
}

// New returns a handler for entries of a kind, of at most size bytes, whose successes
// have the given content type.
func New[E election.Entry](n *node.Node, kind election.Kind, size int, contentType string, work Work[E]) *Handler[E] {
	h := &Handler[E]{
		node: n, kind: kind, size: size, contentType: []string{contentType}, work: work,
		running: map[election.Hash]*job{},
		final:   recent.Map[election.Hash, *job]{Size: cachedAnswers},
		queue:   queue{asking: map[*wait.Place]bool{}, turns: turns{unused: map[overload.Connection][]*turn{}}},
	}
	factory := promauto.With(n.Metrics)
	h.answers = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_voter_requests_total", Help: "Claims or ballots answered, by outcome.",
	}, []string{"outcome"})
	h.seconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "hustings_voter_request_seconds", Help: "Time spent on a claim or ballot that was not a retry.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hustings_voter_requests_running", Help: "Claims or ballots being worked on.",
	}, func() float64 {
		h.mu.Lock()
		defer h.mu.Unlock()
		return float64(len(h.running))
	})
	return h
}

var noStore = []string{"no-store"}

// ServeHTTP implements http.Handler.
func (h *Handler[E]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := h.answer(r)
	h.answers.WithLabelValues(outcome(err)).Inc()
	if err != nil {
		h.node.Refuse(w, r, err)
		return
	}
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = h.contentType, noStore
	if h.Split != nil {
		answer = h.Split(header, answer)
	}
	_, _ = w.Write(answer) // A voter who has gone will ask again.
}

func (h *Handler[E]) answer(r *http.Request) ([]byte, error) {
	entry, raw, err := h.read(r)
	if err != nil {
		return nil, err
	}
	a := arrival[E]{entry: entry, raw: raw, id: sha256.Sum256(raw), since: time.Now()}
	if h.kind == election.KindClaim {
		waited, err := Waited(r)
		if err != nil {
			return nil, err
		}
		a.since = a.since.Add(-waited)
	}
	var j *job
	overload.Exempt(r.Context(), func() {
		var mine bool
		j, mine = h.join(r.Context(), a, overload.ConnectionOf(r))
		if mine {
			h.run(context.WithoutCancel(r.Context()), j, a)
		}
	})
	if j == nil {
		return nil, remote.Problemf(remote.Busy, "this node is at its limit: try another, or again in a moment")
	}
	select {
	case <-j.done:
		return j.answer, j.err
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

// Waited returns how long a request's device says that it has waited, or 0.
func Waited(r *http.Request) (time.Duration, error) {
	milliseconds, err := node.Number("waited", cmp.Or(r.URL.Query().Get("waited"), "0"))
	return time.Duration(milliseconds) * time.Millisecond, err
}

func (h *Handler[E]) read(r *http.Request) (entry E, raw []byte, err error) {
	if r.ContentLength <= int64(h.size) {
		overload.Charge(r.Context(), h.size)
		raw = make([]byte, h.size+1)
		n, _ := io.ReadFull(r.Body, raw) // A body that is cut short fails below.
		raw = raw[:n]
	}
	if len(raw) > h.size || r.ContentLength > int64(h.size) {
		return entry, nil, remote.Problemf(election.TooLarge, "a %s has at most %d bytes, and this request is longer", h.kind, h.size)
	}
	if len(raw) == 0 || election.Kind(raw[0]) != h.kind {
		return entry, nil, remote.Problemf(election.Malformed, "the request is not a %s, which begins with the byte %d", h.kind, byte(h.kind))
	}
	parsed, err := h.node.Election.Parse(raw)
	entry, _ = parsed.(E)
	return entry, raw, err
}

// errPanicked is the outcome of work that never returned.
var errPanicked = remote.Problemf(remote.Busy, "this node failed on the request: try another")

func (h *Handler[E]) run(ctx context.Context, j *job, a arrival[E]) {
	defer h.finish(j)
	ctx, cancel := context.WithTimeout(ctx, hedge.WorkTime)
	defer cancel()
	j.answer, j.err = h.work(ctx, a.entry, a.raw)
}

func (h *Handler[E]) finish(j *job) {
	took := time.Since(j.began)
	h.seconds.Observe(took.Seconds())
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.running, j.id)
	h.byAge.Remove(j.place)
	h.noteOutcome(j, took)
	// Other refusals are not cached, because some, such as "too early", stop being true.
	if j.err == nil || errors.As(j.err, new(*boardapi.TakenError)) {
		h.final.Put(j.id, j)
	}
	close(j.done)
	h.callNext()
}

// noteOutcome needs the lock.
func (h *Handler[E]) noteOutcome(j *job, took time.Duration) {
	now := time.Now()
	if outcome(j.err) == "busy" {
		h.failed = now
		if !h.served.After(j.began) {
			h.unserved = now
		}
		return
	}
	h.answered = now
	// A latecomer is refused at once. A crowd of them would widen the window, and have devices send their claims twice, just as the poll closes.
	if j.err == nil || boardapi.ProblemOf(j.err).Code != election.TooLate {
		h.pace.count()
		h.usual += (took - h.usual) / 16
	}
	if took > hedge.AnswerTime {
		h.failed = now
	}
	if j.err == nil {
		h.served = now
		h.unserved = time.Time{}
	}
}

// Full reports whether the node has as much work as it should take.
func (h *Handler[E]) Full() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.running) >= h.pace.within(fullTime)
}

// behind reports whether the node is turning voters away or keeping them waiting. The caller holds the lock.
func (h *Handler[E]) behind() bool {
	return h.entriesInLine() > 0 || time.Since(h.failed) < recoveryTime || h.longestWait() > hedge.AnswerTime
}

// Crowd says how the voters who come here are faring.
func (h *Handler[E]) Crowd() identity.Crowd {
	h.mu.Lock()
	defer h.mu.Unlock()
	return identity.Crowd{
		Unserved: time.Since(h.unserved) < unservedTime, Overloaded: time.Since(h.refused) < recoveryTime, Slow: h.behind(),
		Answered: h.answered,
	}
}

// outcome is the label of an answer in the metrics, from a fixed set.
func outcome(err error) string {
	problem, isProblem := errors.AsType[*remote.Problem](err)
	switch {
	case err == nil:
		return "ok"
	case errors.As(err, new(*boardapi.TakenError)):
		return "taken"
	case errors.As(err, new(*election.Refusal)), isProblem && problem.Code != remote.Busy:
		return "refused"
	}
	return "busy"
}
