package node

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

// The lines at a gate, in the order in which they are served.
const (
	// handshakeLine holds new TLS connections, before their key exchange.
	handshakeLine = iota
	// crowdLine holds the requests of connections that already have many open.
	crowdLine
)

const (
	// gateDepth is the number of goroutines for each core that may be waiting to run while the gate is open.
	gateDepth = 8
	// gateTick is how often a closed gate looks again.
	gateTick = time.Millisecond
	// Each line moves by one in this many ticks, however busy the node is.
	trickleTicks = 8
	// The gate closes while answers wait this long for the link. They may run as far ahead of it, too.
	linkQueue = 25 * time.Millisecond
	// A node is strained for strainTime after a handshake has waited for strainWait.
	strainWait, strainTime = 10 * time.Millisecond, 500 * time.Millisecond
	// A line is served in order of arrival until its oldest has waited for fairWait, and then the newest first.
	fairWait = 400 * time.Millisecond
	// At most maxHandshakes wait, each for at most handshakeWait. By then the client has turned to another node.
	maxHandshakes, handshakeWait = 2048, 3 * time.Second
)

var errOverloaded = errors.New("the node is overloaded, and turns new connections away")

// A gate makes a node finish the work that it has begun before it takes more.
//
// Go's scheduler has no priorities. If a node took all that came, then under overload
// consensus and every voter would wait behind all of it, their clients would try again, and
// little would be finished in time. So new work waits here, at almost no cost, while the
// processors or the link have a queue. Under lasting overload the newest goes first, since its client is
// the likeliest to be still waiting.
type gate struct {
	// room returns how much more work the processors can take now.
	room func() int

	mu      sync.Mutex
	lines   [crowdLine + 1]list.List // of *waiter, the oldest first
	serving bool
	ticks   int
	// linkFree is when the link will have carried all the answers that Pace has let through.
	linkFree time.Time
	// refused and delayed are when a handshake was last turned away, and when one last waited for strainWait.
	refused, delayed time.Time
}

type waiter struct {
	since    time.Time
	admitted chan bool
}

func processorRoom() int {
	runnable := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable[:])
	return gateDepth*runtime.GOMAXPROCS(0) - int(runnable[0].Value.Uint64())
}

// free is room, or 0 while the link has a queue. The caller holds the lock.
func (g *gate) free() int {
	if time.Until(g.linkFree) > linkQueue {
		return 0
	}
	return g.room()
}

// pass waits in a line. It reports false if ctx ends first, or if the caller loses its place.
func (g *gate) pass(ctx context.Context, line int) bool {
	g.mu.Lock()
	if !g.serving && g.free() > 0 {
		g.mu.Unlock()
		return true
	}
	w, waiters := &waiter{time.Now(), make(chan bool, 1)}, &g.lines[line]
	place := waiters.PushBack(w)
	if line == handshakeLine && waiters.Len() > maxHandshakes {
		waiters.Remove(waiters.Front()).(*waiter).admitted <- false
		g.refused = time.Now()
	}
	if !g.serving {
		g.serving = true
		go g.serve()
	}
	g.mu.Unlock()
	select {
	case admitted := <-w.admitted:
		return admitted
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		waiters.Remove(place) // This does nothing if it has just been admitted.
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			g.refused = time.Now()
		}
		return false
	}
}

func (g *gate) serve() {
	for time.Sleep(gateTick); g.admit(); {
		time.Sleep(gateTick)
	}
}

// admit lets in as many as there is room for, and reports whether any still wait.
func (g *gate) admit() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	room := g.free()
	g.serving, g.ticks = false, g.ticks+1
	if oldest := g.lines[handshakeLine].Front(); oldest != nil && time.Since(oldest.Value.(*waiter).since) > strainWait {
		g.delayed = time.Now()
	}
	for i := range g.lines {
		waiters := &g.lines[i]
		if g.ticks%trickleTicks == 0 {
			room = max(room, 1)
		}
		for ; room > 0 && waiters.Len() > 0; room-- {
			next := waiters.Front()
			if time.Since(next.Value.(*waiter).since) > fairWait {
				next = waiters.Back()
			}
			waiters.Remove(next).(*waiter).admitted <- true
		}
		g.serving = g.serving || waiters.Len() > 0
	}
	return g.serving
}

// health fails for a while after a handshake was turned away, so that the poll does not close on its voter.
func (g *gate) health() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.refused) < handshakeWait {
		return errOverloaded
	}
	return nil
}

// Strained reports whether the node that serves a public request has lately kept new connections waiting.
// It should then leave out what a vote does not need.
func Strained(ctx context.Context) bool {
	request, ok := ctx.Value(requestKey{}).(*queueItem)
	if !ok {
		return false
	}
	g := &request.limiter.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.delayed) < strainTime
}

// Pace sends a large public answer in its turn, which needs the link for the time cost. Together such answers then
// cannot fill the link, whose queue would delay everything else and lose its packets. An answer that its client
// does not take costs nothing, so asking and leaving holds nobody up.
func Pace(ctx context.Context, cost time.Duration, send func() error) error {
	request, ok := ctx.Value(requestKey{}).(*queueItem)
	if !ok {
		return send()
	}
	g := &request.limiter.gate
	book := func(cost time.Duration) (turn time.Duration) {
		g.mu.Lock()
		defer g.mu.Unlock()
		turn = max(time.Until(g.linkFree), -linkQueue)
		g.linkFree = time.Now().Add(turn + cost)
		return turn
	}
	defer func() {
		if ctx.Err() != nil {
			book(-cost)
		}
	}()
	if !wait.Sleep(ctx, book(cost)) {
		return context.Cause(ctx)
	}
	return send()
}

// guard returns TLS settings under which each handshake passes the gate.
func (g *gate) guard(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeWait)
		defer cancel()
		if !g.pass(ctx, handshakeLine) {
			return nil, errOverloaded
		}
		return nil, nil //nolint:nilnil // That keeps the settings as they are.
	}
	return config
}
