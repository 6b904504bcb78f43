// Package hedge asks one of several equal nodes, and asks the next as well when
// the first fails or is slow. A dead, paused or cut-off node then costs a
// request one short delay, and is passed over for a while afterwards.
package hedge

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// shunTime is how long a node that failed or lost a race is asked last.
const shunTime = 2 * time.Second

// maxDoublings bounds the growth of the delay between one hedge and the next.
const maxDoublings = 4

// Pool remembers which of a set of nodes are doing well. It is safe for
// concurrent use.
type Pool struct {
	least, most time.Duration

	mu      sync.Mutex
	shunned []time.Time
	// usual is a moving average of the time that good answers take.
	usual time.Duration
}

// NewPool returns a pool of n nodes. It waits for three times the usual answer
// before it asks another node, but no less than least and no more than most.
func NewPool(n int, least, most time.Duration) *Pool {
	return &Pool{least: least, most: most, shunned: make([]time.Time, n)}
}

// Shun makes a node be asked last for a while, as after a wrong answer.
func (p *Pool) Shun(node int, d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shunned[node] = time.Now().Add(d)
}

// Plan says whom Gather asks, and for how many answers.
type Plan struct {
	// First is the node to start from, and Need the number of good answers wanted.
	First, Need int
	// Skip, if set, leaves nodes out.
	Skip func(node int) bool
	// Impatient stops waiting for silent nodes once every node has been asked, one
	// has failed, and the pool's longest delay has passed. The caller can then try
	// the failed ones again.
	Impatient bool
}

// order returns the plan's nodes from its first on, the shunned ones last.
func (p *Pool) order(plan Plan) (order []int, delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var last []int
	now := time.Now()
	for i := range p.shunned {
		switch node := (plan.First + i) % len(p.shunned); {
		case plan.Skip != nil && plan.Skip(node):
		case now.Before(p.shunned[node]):
			last = append(last, node)
		default:
			order = append(order, node)
		}
	}
	return append(order, last...), min(max(3*p.usual, p.least), p.most)
}

// settle notes that winner gave the last answer that was needed, in took. Those
// asked before it that gave none are shunned.
func (p *Pool) settle(asked []int, winner int, took time.Duration, answered func(node int) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (min(took, p.most) - p.usual) / 16
	p.shunned[winner] = time.Time{}
	for _, node := range asked[:slices.Index(asked, winner)] {
		if until := time.Now().Add(shunTime); !answered(node) && until.After(p.shunned[node]) {
			p.shunned[node] = until
		}
	}
}

// Gather asks plan.Need nodes at once, and one more whenever one fails or the
// answers are slow. It returns, by node, the good answers and the failures so
// far, when it has enough of the first, no node is left or ctx ends. Calls that
// lose the race run on, since ending one may cost its connection, so try must
// limit its own time.
func Gather[T any](ctx context.Context, p *Pool, plan Plan, try func(node int) (T, error)) (map[int]T, map[int]error) {
	type answer struct {
		value T
		node  int
		took  time.Duration
		err   error
	}
	order, delay := p.order(plan)
	answers := make(chan answer, len(order))
	timer := time.NewTimer(delay)
	defer timer.Stop()
	good, failed := map[int]T{}, map[int]error{}
	for asked, spare := 0, 0; len(good)+len(failed) < len(order); {
		for ; asked < min(plan.Need+spare+len(failed), len(order)); asked++ {
			go func(node int) {
				start := time.Now()
				value, err := try(node)
				answers <- answer{value, node, time.Since(start), err}
			}(order[asked])
			if timer.Reset(delay << min(spare, maxDoublings)); asked == len(order)-1 {
				timer.Reset(p.most)
			}
		}
		select {
		case <-ctx.Done():
			return good, failed
		case <-timer.C:
			if asked < len(order) {
				spare++
			} else if plan.Impatient && len(failed) > 0 {
				return good, failed
			} else {
				timer.Reset(p.most)
			}
		case a := <-answers:
			if a.err != nil {
				failed[a.node] = a.err
			} else if good[a.node] = a.value; len(good) == plan.Need {
				p.settle(order[:asked], a.node, a.took, func(node int) bool { _, ok := good[node]; return ok })
				return good, failed
			}
		}
	}
	return good, failed
}

// Do is Gather for one answer. It returns the node that gave it too, or else
// every node's error.
func Do[T any](ctx context.Context, p *Pool, first int, try func(node int) (T, error)) (none T, _ int, _ error) {
	good, failed := Gather(ctx, p, Plan{First: first, Need: 1}, try)
	for node, value := range good {
		return value, node, nil
	}
	if ctx.Err() != nil {
		return none, 0, context.Cause(ctx)
	}
	var errs []error
	for _, node := range slices.Sorted(maps.Keys(failed)) {
		errs = append(errs, failed[node])
	}
	return none, 0, errors.Join(errs...)
}

// Retry calls try until it succeeds or ctx ends, with a Pause after each failure.
func Retry[T any](ctx context.Context, try func() (T, error)) (T, error) {
	for retry := 0; ; retry++ {
		value, err := try()
		if err == nil {
			return value, nil
		}
		if stopped := Pause(ctx, retry); stopped != nil {
			return value, errors.Join(stopped, err)
		}
	}
}

// Pause waits before the retry numbered from 0: briefly at first, and at most
// half a second. It fails when ctx ends.
func Pause(ctx context.Context, retry int) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(min(20*time.Millisecond<<min(retry, 5), 500*time.Millisecond)):
		return nil
	}
}
