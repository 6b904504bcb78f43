package admission

import (
	"cmp"
	"context"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// placeStep is how long an entry waits for a place while those are going to others.
const placeStep = time.Second

// An arrival is an entry that a member has sent.
type arrival[E election.Entry] struct {
	entry E
	raw   []byte
	id    election.Hash
	// since is when they first tried to send it, as far as the node knows.
	since time.Time
}

// join finds the job for an entry, or makes one that the caller must run. It returns nil if there is no place in time.
func (h *Handler[E]) join(ctx context.Context, a arrival[E], from overload.Connection) (j *job, mine bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if asked := h.turns.use(from); asked.Before(a.since) {
		a.since = asked
	}
	if h.find(a.id) == nil && !h.awaitPlace(ctx, a.since) {
		if ctx.Err() == nil { // A device that hangs up has been served elsewhere.
			h.failed = time.Now()
			h.refused = h.failed
		}
		return nil, false
	}
	defer h.callNext()
	j = h.find(a.id)
	if j != nil {
		return j, false
	}
	j = &job{id: a.id, began: time.Now(), done: make(chan struct{}), err: errPanicked}
	j.place = h.byAge.PushBack(j)
	h.running[a.id] = j
	return j, true
}

func (h *Handler[E]) find(id election.Hash) *job { return cmp.Or(h.running[id], h.final.Get(id)) }

// awaitPlace reports whether one more job may begin. The caller holds the lock, which is released while it waits.
func (h *Handler[E]) awaitPlace(ctx context.Context, since time.Time) bool {
	if h.held() >= Limit {
		return false
	}
	if h.isFirst(since) && h.hasPlace() {
		return true
	}
	place, calls := h.line.Join(since), h.calls
	// A busy board answers in bursts, seconds apart. Even the longest wait would count for nothing if it ended between two.
	for range hedge.PlaceTime / placeStep {
		h.mu.Unlock()
		step, cancel := context.WithTimeout(ctx, placeStep)
		called := wait.For(step, place.Called)
		cancel()
		h.mu.Lock()
		if called || h.calls-calls >= h.places()/2 {
			break
		}
	}
	if h.line.Leave(place) {
		return false
	}
	h.called--
	return true
}

// held counts the entries that are worked on or wait for that.
func (h *Handler[E]) held() int { return len(h.running) + h.called + h.entriesInLine() }

// crowded reports whether entries stand in line, or are being turned away.
func (h *Handler[E]) crowded() bool {
	return h.entriesInLine() > 0 || time.Since(h.refused) < recoveryTime
}

func (h *Handler[E]) hasPlace() bool {
	return !h.behind() || len(h.running)+h.called < h.places()
}

// places returns how many entries a node that is behind works on. While claims stand in line or are turned away, it takes only as many as
// its room would call. More would take so long that devices sent them twice, and would crowd out the ballots.
func (h *Handler[E]) places() int {
	if h.kind == election.KindClaim && h.crowded() {
		return spareWindow + int(h.pace.now()*fillTime.Seconds())
	}
	return h.pace.within(hedge.AnswerTime)
}

// callNext gives the free places to the entries at the head of the line.
func (h *Handler[E]) callNext() {
	for h.line.Len() > 0 && !h.nextAsks() && h.hasPlace() {
		h.line.Call()
		h.called++
		h.calls++
	}
}
