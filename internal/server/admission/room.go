package admission

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/server/identity"
	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

const (
	// RoomSize is the number of waiting requests at which a node stops taking new connections. They hold two thirds of its listener's memory.
	RoomSize = 4096
	// callEvery is how often a room calls the next in line.
	callEvery = 20 * time.Millisecond
	// fillTime is the time over which a room fills the free part of the window. Those who are called take a while to
	// send their claims, and calling them all at once would overfill it. Under a standing crowd, the window stays half full.
	fillTime = hedge.AnswerTime / 2
	// While the window stays nearly empty, those who are called are not coming. The room then calls more by this factor
	// each time, which is about twice as many in a fillTime/4.
	hastening = 1.06
	// leastCalls is how many a second are called under any cutback, so that ballots keep showing what the other side can take.
	leastCalls = 2
	// A line that has just run short is refilled at refillRate times the rate of service. That doubles in each hedge.AnswerTime.
	refillRate = 1.5
)

// A Room is where members wait for their turn to claim, in the same line as the claims that wait for a place.
//
// A turn reserves nothing: only real claims fill the window. So those who wait and never claim keep nobody out.
type Room struct {
	window func() Window
	joined wait.Signal
	// callEntries is the handler's callNext.
	callEntries func()

	*queue
	// formed is when the line was last empty, and stood when it had last stood for an AnswerTime.
	formed, stood time.Time
	// ample is when it last held a quarter of a window, and ampleSize is that window's size.
	ample     time.Time
	ampleSize int
	// haste multiplies the rate of calls, and credit is the part of a call that is left over.
	haste, credit float64
}

// NewRoom returns the handler's room, which fills a window.
func (h *Handler[E]) NewRoom(window func() Window) *Room {
	r := &Room{window: window, joined: wait.NewSignal(), callEntries: h.callNext, queue: &h.queue}
	promauto.With(h.node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hustings_voters_waiting", Help: "Devices that wait here for their turn to claim.",
	}, func() float64 { return float64(r.waiting()) })
	return r
}

func (r *Room) waiting() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.asking)
}

// Full reports whether the room should take no more.
func (r *Room) Full() bool { return r.waiting() >= RoomSize }

// Wanted returns how many newcomers a second should be let in. That is as many as are served while half a window waits,
// and none from a whole one on. So the line moves within a hedge.LineHedge, and few of its devices connect to another front.
//
// When the line runs short, the rate grows only step by step to all who come. Those who
// have been let in may just be slow, and greeting a burst would take the time that their claims need.
func (r *Room) Wanted() float64 {
	w := r.window()
	r.mu.Lock()
	defer r.mu.Unlock()
	growth := math.Exp2(time.Since(r.ample).Seconds() / hedge.AnswerTime.Seconds())
	wanted := refillRate * growth * served(max(w.Size, r.ampleSize))
	waiting := len(r.asking)
	if waiting > 0 {
		wanted = min(wanted, served(w.Size)*float64(max(w.Size-waiting, 0))/float64(waiting))
	}
	return min(wanted, math.MaxInt32)
}

// served returns the entries a second that a window of some size stands for.
func served(size int) float64 { return float64(size) / hedge.AnswerTime.Seconds() }

// Admit gives a member their turn, if that needs no wait.
func (r *Room) Admit(from overload.Connection, waited time.Duration) bool {
	w := r.window()
	r.mu.Lock()
	defer r.mu.Unlock()
	open := r.line.Len() == 0 && w.Cutback == 0 && (w.Prompt || w.Used < w.Size/2)
	if open {
		r.turns.give(from, time.Now().Add(-waited))
	}
	return open
}

// Wait holds a member who has already waited for some time, here or elsewhere. It reports whether their turn came before ctx ended.
func (r *Room) Wait(ctx context.Context, from overload.Connection, waited time.Duration) bool {
	place := r.join(time.Now().Add(-waited))
	wait.For(ctx, place.Called)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.line.Leave(place) {
		r.turns.give(from, place.Since)
		return true
	}
	delete(r.asking, place)
	r.callEntries()
	return false
}

func (r *Room) join(since time.Time) *wait.Place {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.asking) == 0 {
		r.formed = time.Now()
		r.haste = 1
		r.joined.Raise()
	}
	place := r.line.Join(since)
	r.asking[place] = true
	return place
}

// Run calls those who wait, until ctx ends. An empty room costs nothing.
func (r *Room) Run(ctx context.Context) error {
	for wait.For(ctx, r.joined) {
		last := time.Now()
		for r.waiting() > 0 && wait.Sleep(ctx, callEvery) {
			r.call(r.window(), min(time.Since(last), fillTime))
			last = time.Now()
		}
	}
	return nil
}

// call lets as many go as are due in some time.
func (r *Room) call(w Window, elapsed time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.formed) > hedge.AnswerTime {
		r.stood = time.Now()
	}
	if len(r.asking) >= w.Size/4 {
		r.ample = time.Now()
		r.ampleSize = w.Size
	}
	if w.Used < w.Size/4 && w.Cutback == 0 {
		r.haste = min(r.haste*hastening, Limit)
	} else {
		r.haste = max(r.haste/hastening, 1)
	}
	perSecond := float64(max(w.Size-w.Used, 0)) * r.haste / fillTime.Seconds()
	if w.Cutback != 0 {
		perSecond = min(perSecond, max(w.PerSecond*float64(100-w.Cutback)/100, leastCalls))
	}
	r.credit += perSecond * elapsed.Seconds()
	due := int(r.credit)
	r.credit -= float64(due)
	r.callEntries()
	for ; due > 0 && r.nextAsks(); due-- {
		delete(r.asking, r.line.First())
		r.line.Call()
		r.callEntries()
	}
}

// With adds those who wait here to the crowd behind the room.
func (r *Room) With(c identity.Crowd) identity.Crowd {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.Slow = c.Slow || time.Since(r.stood) < recoveryTime
	return c
}
