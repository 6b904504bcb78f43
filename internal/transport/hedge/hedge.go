// Package hedge asks one of several equal nodes, and asks the next as well when
// the first fails or is slow. A dead, paused or cut-off node then costs a
// request one short delay, and is passed over for a while afterwards.
package hedge

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

const (
	// shunTime is how long a node that failed or lost a race is asked last. Then one
	// call tries it in its usual place, and a good answer restores it.
	shunTime = 2 * time.Second
	// maxDoublings bounds the growth of the delay between one hedge and the next.
	maxDoublings = 4
	// maxHedging is the most calls of a pool that ask extra nodes at once. When
	// every node is slow, hedging all calls would multiply the load that slows them.
	maxHedging = 256
	// maxInsistGap bounds the growing pause before a failed node is asked again, unless the pool's longest delay is longer.
	maxInsistGap = 2 * time.Second
)

// Pool remembers which of a set of nodes are doing well. It is safe for
// concurrent use.
type Pool struct {
	least, most time.Duration
	hedging     chan struct{}
	// shuffle is rand.Shuffle, except in tests.
	shuffle func(n int, swap func(i, j int))

	mu      sync.Mutex
	shunned []time.Time
	paces   []pace
	// usual is a moving average of the time that good answers take.
	usual time.Duration
}

// NewPool returns a pool of n nodes. It waits for three times the usual answer
// before it asks another node, but no less than least. Beyond most, it waits only for twice the usual answer, up to twice most.
// With a fixed bound, nodes that a crowd had slowed past it would get every request twice.
func NewPool(n int, least, most time.Duration) *Pool {
	return &Pool{least: least, most: most, hedging: make(chan struct{}, maxHedging), shuffle: rand.Shuffle, shunned: make([]time.Time, n), paces: make([]pace, n)}
}

// Expect makes a new pool wait for delay before it asks another node, until answers teach it better.
func (p *Pool) Expect(delay time.Duration) { p.usual = delay / 3 }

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
	// Delay, if set, is the wait before one more node is asked, in place of the pool's own. The
	// waits after it double from the longer of that and FirstHedge.
	Delay time.Duration
	// SecondDelay, if set, takes the place of the first of those.
	SecondDelay time.Duration
	// Most, if set, is the number of unanswered calls at which slowness brings no further one.
	Most int
	// Skip, if set, leaves nodes out.
	Skip func(node int) bool
	// Enough, if set, reports whether some failures settle the matter, so that no further node is asked or awaited.
	Enough func(failed map[int]error) bool
	// Impatient stops waiting for silent nodes once every node has been asked, one
	// has failed, and the pool's longest delay has passed. The caller can then try
	// the failed ones again.
	Impatient bool
	// Choosy asks those last whose answers have lately taken much longer than the others'.
	Choosy bool
	// insistent asks the failed nodes again at that point, and goes on waiting for the silent ones too.
	insistent bool
}

// patience returns the wait before another node is asked, after so many extra ones, given the pool's own delay.
func (plan Plan) patience(delay time.Duration, extra int) time.Duration {
	switch {
	case plan.Delay == 0:
	case extra == 0:
		delay = plan.Delay
	case extra == 1 && plan.SecondDelay > 0:
		return plan.SecondDelay
	default:
		delay = max(plan.Delay, FirstHedge)
	}
	return delay << min(extra, maxDoublings)
}

// order returns the plan's first node and then the others, with the shunned ones last.
// The others come in a random order, so that they share the load of a dead node evenly.
func (p *Pool) order(plan Plan) (order []int, delay time.Duration) {
	nodes := make([]int, len(p.shunned))
	for i := range nodes {
		nodes[i] = (plan.First + i) % len(nodes)
	}
	rest := nodes[min(1, len(nodes)):]
	p.shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	p.mu.Lock()
	defer p.mu.Unlock()
	var last []int
	now := time.Now()
	for _, node := range nodes {
		switch {
		case plan.Skip != nil && plan.Skip(node):
		case p.shunned[node].IsZero():
			order = append(order, node)
		case now.After(p.shunned[node]) && len(order) < plan.Need:
			order, p.shunned[node] = append(order, node), now.Add(shunTime)
		default:
			last = append(last, node)
		}
	}
	if plan.Choosy {
		order = p.laggardsLast(order, plan.Need)
	}
	return append(order, last...), max(min(3*p.usual, p.most), 2*p.usual, p.least)
}

// settle records that the node winner gave the last answer that was needed, after the
// time took. Nodes that were asked before it and have not answered are shunned.
func (p *Pool) settle(asked []int, winner int, took time.Duration, answered func(node int) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (min(took, p.most) - p.usual) / 16
	until := time.Now().Add(shunTime)
	for i, node := range asked {
		if answered(node) {
			p.shunned[node] = time.Time{}
		} else if slices.Contains(asked[i:], winner) && until.After(p.shunned[node]) {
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
	var (
		asked, extra int
		helped       bool
		// permit is set while the call waits to become one of the maxHedging calls that
		// may ask extra nodes.
		permit chan<- struct{}
	)
	asking, gap := make([]bool, len(p.shunned)), p.most
	ask := func(node int) {
		asking[node] = true
		go func() {
			start := time.Now()
			value, err := try(node)
			if err == nil && plan.Choosy {
				p.notePace(node, time.Since(start))
			}
			answers <- answer{value, node, time.Since(start), err}
		}()
	}
	defer func() {
		// If asking an extra node did not help, the call keeps its permit for a while.
		// Otherwise the permits would pass quickly from one such call to the next, and
		// would limit nothing.
		if helped {
			<-p.hedging
		} else if extra > 0 {
			time.AfterFunc(delay, func() { <-p.hedging })
		}
	}()
	for len(good)+len(failed) < len(order) {
		for ; asked < min(plan.Need+extra+len(failed), len(order)); asked++ {
			ask(order[asked])
			timer.Reset(plan.patience(delay, extra))
			if asked == len(order)-1 {
				timer.Reset(p.most)
			}
		}
		select {
		case <-ctx.Done():
			return good, failed
		case permit <- struct{}{}:
			permit = nil
			extra = 1
		case <-timer.C:
			switch {
			case asked < len(order) && plan.Need+extra == plan.Most: // The next failure sets the timer again.
			case asked < len(order) && extra == 0:
				permit = p.hedging
			case asked < len(order):
				extra++
			case plan.Impatient && len(failed) > 0:
				return good, failed
			case plan.insistent && len(failed) > 0:
				for node := range failed {
					if !asking[node] {
						ask(node)
					}
				}
				gap = min(2*gap, max(p.most, maxInsistGap))
				timer.Reset(gap)
			default:
				timer.Reset(p.most)
			}
		case a := <-answers:
			asking[a.node] = false
			if a.err != nil {
				failed[a.node] = a.err
				if plan.Enough != nil && plan.Enough(failed) {
					return good, failed
				}
			} else {
				good[a.node] = a.value
				if len(good) == plan.Need {
					helped = extra > 0 && slices.Index(order, a.node) >= plan.Need
					p.settle(order[:asked], a.node, a.took, func(node int) bool { _, ok := good[node]; return ok })
					return good, failed
				}
			}
		}
	}
	return good, failed
}

// Do is Gather for one answer. It returns the node that gave it too, or else
// the nodes' errors, each wording once.
func Do[T any](ctx context.Context, p *Pool, first int, try func(node int) (T, error)) (T, int, error) {
	return one(ctx, p, Plan{First: first, Need: 1}, try)
}

// Insist is Do for an answer that may take long. While a node is still at work, it asks those that have failed again,
// so one that is silent or drips holds nothing up once another has the answer. It ends when each has failed once.
func Insist[T any](ctx context.Context, p *Pool, first int, try func(node int) (T, error)) (T, int, error) {
	return one(ctx, p, Plan{First: first, Need: 1, insistent: true}, try)
}

func one[T any](ctx context.Context, p *Pool, plan Plan, try func(node int) (T, error)) (none T, _ int, _ error) {
	good, failed := Gather(ctx, p, plan, try)
	for node, value := range good {
		return value, node, nil
	}
	if ctx.Err() != nil {
		return none, 0, context.Cause(ctx)
	}
	var errs []error
	for _, node := range slices.Sorted(maps.Keys(failed)) {
		if !slices.ContainsFunc(errs, func(err error) bool { return err.Error() == failed[node].Error() }) {
			errs = append(errs, failed[node])
		}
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
	wait.Sleep(ctx, min(20*time.Millisecond<<min(retry, 5), 500*time.Millisecond))
	return context.Cause(ctx)
}
