// Package hedge asks one of several equal nodes, and asks the next as well when
// the first fails or is slow. A dead, paused or cut-off node then costs a
// request one short delay, and is passed over for a while afterwards.
package hedge

import (
	"context"
	"errors"
	"sync"
	"time"
)

// shunTime is how long a node that failed or lost a race is asked last.
const shunTime = 2 * time.Second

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

// plan returns the nodes from first on, the shunned ones last.
func (p *Pool) plan(first int) (order []int, delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var last []int
	now := time.Now()
	for i := range p.shunned {
		if node := (first + i) % len(p.shunned); now.Before(p.shunned[node]) {
			last = append(last, node)
		} else {
			order = append(order, node)
		}
	}
	return append(order, last...), min(max(3*p.usual, p.least), p.most)
}

// settle notes that winner answered in took, ahead of the others asked.
func (p *Pool) settle(asked []int, winner int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (min(took, p.most) - p.usual) / 16
	p.shunned[winner] = time.Time{}
	for _, node := range asked {
		if node == winner {
			break
		}
		p.shunned[node] = time.Now().Add(shunTime)
	}
}

// Do returns the first good answer and the node that gave it, or every node's
// error. Calls that lose the race run on, since ending one would cost its
// connection, so try must limit its own time.
func Do[T any](ctx context.Context, p *Pool, first int, try func(node int) (T, error)) (T, int, error) {
	type answer struct {
		value T
		node  int
		took  time.Duration
		err   error
	}
	order, delay := p.plan(first)
	answers := make(chan answer, len(order))
	timer := time.NewTimer(delay)
	defer timer.Stop()
	var (
		none  T
		errs  []error
		asked int
	)
	for len(errs) < len(order) {
		if asked < len(order) {
			go func(node int) {
				start := time.Now()
				value, err := try(node)
				answers <- answer{value, node, time.Since(start), err}
			}(order[asked])
			timer.Reset(delay << (asked - len(errs)))
			asked++
		}
		select {
		case <-ctx.Done():
			return none, 0, context.Cause(ctx)
		case <-timer.C:
		case a := <-answers:
			if a.err == nil {
				p.settle(order[:asked], a.node, a.took)
				return a.value, a.node, nil
			}
			errs = append(errs, a.err)
		}
	}
	return none, 0, errors.Join(errs...)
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
