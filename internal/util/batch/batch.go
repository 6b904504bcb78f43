// Package batch gathers the requests of many goroutines into batches, for work
// that costs less in bulk.
//
// A request that finds the queue idle starts at once. Under load, batches start at
// least Options.Pace apart, unless one is full. So the fixed cost of a batch is paid
// only a limited number of times a second. When every worker is busy the batches grow,
// and when the queue is full a request is refused without waiting. An idle queue has no
// goroutine, so it does not need to be closed.
package batch

import (
	"context"
	"errors"
	"sync"
	"time"

	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// ErrFull means that the queue is at its limit, and the request was not taken.
var ErrFull = errors.New("too many requests are waiting")

// Options shape a Queue.
type Options struct {
	// Size is the most requests in one batch. It must be positive.
	Size int
	// Pace is the least time from the start of one batch to that of the next,
	// unless the next is full.
	Pace time.Duration
	// Linger is how long a batch that is not full waits after its first request,
	// so that requests which come in a burst share it.
	Linger time.Duration
	// Delay, if set, gives the Linger of each batch, when its first request comes.
	Delay func() time.Duration
	// Workers is the most batches that run at once. Zero means one for each core.
	Workers int
	// Limit is the most requests that wait for a batch. Zero means no limit.
	Limit int
}

// Queue runs a function on batches of requests. It is safe for concurrent use.
type Queue[In, Out any] struct {
	options Options
	run     func([]In) []Out

	mu        sync.Mutex
	waiting   []*group[In, Out] // oldest first; all but the last are full
	count     int               // of the requests in waiting
	running   int
	lastStart time.Time
	timerSet  bool
}

type group[In, Out any] struct {
	in   []In
	out  []Out
	done chan struct{}
	// due is when it has lingered for long enough.
	due time.Time
}

// New returns a queue that calls run, which must return one result for each request.
func New[In, Out any](options Options, run func([]In) []Out) *Queue[In, Out] {
	if options.Workers == 0 {
		options.Workers = parallel.Cores()
	}
	if options.Delay == nil {
		options.Delay = func() time.Duration { return options.Linger }
	}
	return &Queue[In, Out]{options: options, run: run}
}

// Do adds a request to a batch and waits for its result. If ctx ends first, the
// request still runs.
func (q *Queue[In, Out]) Do(ctx context.Context, in In) (out Out, err error) {
	outs, err := q.DoAll(ctx, []In{in})
	if err != nil {
		return out, err
	}
	return outs[0], nil
}

// DoAll is Do for several requests, which may be split over batches. It takes all of them or none.
func (q *Queue[In, Out]) DoAll(ctx context.Context, ins []In) ([]Out, error) {
	parts, err := q.join(ins)
	if err != nil {
		return nil, err
	}
	outs := make([]Out, 0, len(ins))
	for _, p := range parts {
		if !wait.For(ctx, p.done) {
			return nil, context.Cause(ctx)
		}
		outs = append(outs, p.out[p.from:p.to]...)
	}
	return outs, nil
}

// Add is Do without the wait, for a request that carries its own way to answer. Its result is not read.
func (q *Queue[In, Out]) Add(in In) error {
	_, err := q.join([]In{in})
	return err
}

// A part is the places in a group that one caller's requests have.
type part[In, Out any] struct {
	*group[In, Out]
	from, to int
}

func (q *Queue[In, Out]) join(ins []In) (parts []part[In, Out], err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.options.Limit > 0 && q.count+len(ins) > q.options.Limit {
		return nil, ErrFull
	}
	for len(ins) > 0 {
		if q.count%q.options.Size == 0 {
			q.waiting = append(q.waiting, &group[In, Out]{done: make(chan struct{}), due: time.Now().Add(q.options.Delay())})
		}
		g := q.waiting[len(q.waiting)-1]
		n := min(len(ins), q.options.Size-len(g.in))
		parts = append(parts, part[In, Out]{g, len(g.in), len(g.in) + n})
		g.in = append(g.in, ins[:n]...)
		ins = ins[n:]
		q.count += n
	}
	q.dispatch()
	return parts, nil
}

// Len returns the number of requests that wait for a batch to start.
func (q *Queue[In, Out]) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.count
}

// dispatch starts the batches that are due. The caller holds q.mu.
func (q *Queue[In, Out]) dispatch() {
	for len(q.waiting) > 0 && q.running < q.options.Workers {
		g := q.waiting[0]
		early := max(q.options.Pace-time.Since(q.lastStart), time.Until(g.due))
		if early > 0 && len(g.in) < q.options.Size {
			if !q.timerSet {
				q.timerSet = true
				time.AfterFunc(early, q.wake)
			}
			return
		}
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.count -= len(g.in)
		q.running++
		q.lastStart = time.Now()
		go q.work(g)
	}
}

func (q *Queue[In, Out]) wake() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.timerSet = false
	q.dispatch()
}

func (q *Queue[In, Out]) work(g *group[In, Out]) {
	g.out = q.run(g.in)
	close(g.done)

	q.mu.Lock()
	defer q.mu.Unlock()
	q.running--
	q.dispatch()
}
