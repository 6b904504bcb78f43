package voter

import (
	"context"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

const (
	// A window lies between these sizes. The largest bounds a client's memory.
	leastWindow, mostWindow = 256, 4096
	// A round that is settled within quickRound widens the window by one. One that
	// fails, or is still running after slowRound, halves it.
	quickRound, slowRound = time.Second, 2 * time.Second
)

// A window limits how many rounds of requests one client has under way, much as TCP's
// congestion window limits packets. When many voters share a client and the nodes fall
// behind, the voters wait here. Otherwise their requests would time out and be sent
// again, until the nodes did nothing else.
type window struct {
	mu         sync.Mutex
	size, used int
	line       wait.Line
	cut        time.Time
}

func newWindow() *window { return &window{size: leastWindow} }

// enter waits for a place, which goes to the voter who began first. The caller must call leave.
func (w *window) enter(ctx context.Context, since time.Time) (leave func(settled bool), err error) {
	if !w.awaitPlace(ctx, since) {
		return nil, ctx.Err()
	}
	began := time.Now()
	slow := time.AfterFunc(slowRound, func() { w.halve(began) })
	return func(settled bool) {
		slow.Stop()
		if !settled {
			w.halve(began)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if settled && time.Since(began) < quickRound {
			w.size = min(w.size+1, mostWindow)
		}
		w.used--
		w.callNext()
	}, nil
}

func (w *window) awaitPlace(ctx context.Context, since time.Time) bool {
	w.mu.Lock()
	place := w.line.Join(since)
	w.callNext()
	w.mu.Unlock()
	if wait.For(ctx, place.Called) {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.line.Leave(place)
}

// callNext needs the lock.
func (w *window) callNext() {
	for w.line.Len() > 0 && w.used < w.size {
		w.line.Call()
		w.used++
	}
}

// halve halves the window because of a round that began at the given time. It ignores a
// round that began before the last halving, since that halving was for the same
// overload.
func (w *window) halve(began time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began.Before(w.cut) {
		return
	}
	w.size = max(min(w.size, w.used)/2, leastWindow)
	w.cut = time.Now()
}
