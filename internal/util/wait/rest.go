package wait

import (
	"context"
	"maps"
	"sync"
	"time"
)

// A Rest lets a node's periodic jobs wait longer while nothing happens. When it ends, each of those
// waits ends within its usual time. The zero value is not resting, and the waits of a nil Rest are always the usual ones.
type Rest struct {
	state Value[bool]

	mu      sync.Mutex
	napping map[*time.Timer]nap
}

type nap struct {
	ends  time.Time
	usual time.Duration
}

// Watch reports whether the node rests, and returns a channel that is closed when that changes.
func (r *Rest) Watch() (bool, <-chan struct{}) { return r.state.Watch() }

// Resting reports whether the node rests.
func (r *Rest) Resting() bool { return r.state.Load() }

// Set begins or ends the rest.
func (r *Rest) Set(resting bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if resting == r.Resting() {
		return
	}
	r.state.Set(resting)
	for timer, n := range r.napping {
		timer.Reset(min(time.Until(n.ends), UntilBeat(n.usual)))
	}
	clear(r.napping)
}

// Beat is [Beat] for the usual period, or for the long one during a rest.
func (r *Rest) Beat(usual, long time.Duration) <-chan time.Time {
	return r.after(usual, UntilBeat(usual), UntilBeat(long))
}

// ForBeat waits for [Rest.Beat].
func (r *Rest) ForBeat(ctx context.Context, usual, long time.Duration) bool {
	return For(ctx, r.Beat(usual, long)) && ctx.Err() == nil
}

// After is [time.After] for the usual time, or for the long one during a rest. It suits a job too heavy for all nodes to do at one moment.
func (r *Rest) After(usual, long time.Duration) <-chan time.Time { return r.after(usual, usual, long) }

// Sleep waits for [Rest.After].
func (r *Rest) Sleep(ctx context.Context, usual, long time.Duration) bool {
	return For(ctx, r.After(usual, long)) && ctx.Err() == nil
}

func (r *Rest) after(usual, awake, resting time.Duration) <-chan time.Time {
	if r == nil {
		return time.After(awake)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Resting() {
		return time.After(awake)
	}
	now, timer := time.Now(), time.NewTimer(resting)
	maps.DeleteFunc(r.napping, func(_ *time.Timer, n nap) bool { return n.ends.Before(now) })
	if r.napping == nil {
		r.napping = map[*time.Timer]nap{}
	}
	r.napping[timer] = nap{now.Add(resting), usual}
	return timer.C
}
