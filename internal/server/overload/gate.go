package overload

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/util/parallel"
)

// The lines at a gate, in the order in which they are served.
const (
	// handshakeLine holds new connections, before their key exchange.
	handshakeLine = iota
	// crowdLine holds the reads of connections that already have many requests open.
	crowdLine
)

const (
	// gateDepth is the number of goroutines for each core that may be waiting to run while the gate is open.
	gateDepth = 8
	// gateTick is how often a closed gate looks again.
	gateTick = time.Millisecond
	// Each line moves by one in this many ticks, however busy the node is.
	trickleTicks = 8
	// While the role has all the work that it can finish, most handshakes would end in a refusal. So they trickle
	// more slowly, but a monitor or another party still gets in.
	fullTrickleTicks = 8 * trickleTicks
	// The gate closes while answers wait this long for the link. They may run as far ahead of it, too.
	linkQueue = 25 * time.Millisecond
	// A node is strained for strainTime after a handshake has waited for strainWait.
	strainWait, strainTime = 10 * time.Millisecond, 500 * time.Millisecond
	// Batches are so many times as far apart at a strained node.
	// At 3,000 voters a second, a batch three times as large costs less than half as much for each entry.
	strainedBatches = 3
	// The line of handshakes has so many places for each core. Each waits for at most handshakeWait.
	handshakePlaces, handshakeWait = 2 * gateDepth, 3 * time.Second
	// NodeProtocol is offered beside HTTP by a node that calls another's public listener, which so passes the gate at once.
	NodeProtocol = "hustings-node"
	// Anyone can offer it, so only nodeRate handshakes a second do, and the rest wait with the voters'.
	nodeRate = 50
)

var errOverloaded = errors.New("the node is overloaded, and turns new connections away")

// A gate makes a node finish the work that it has begun before it takes more.
//
// Go's scheduler has no priorities. If a node took all that came, then under overload
// consensus and every voter would wait behind all of it, their clients would try again, and
// little would be finished in time. So new work waits here, at almost no cost, while the
// processors, the link or the role have a queue. Each line is served in order of arrival.
type gate struct {
	// room returns how many of a line the processors can take now.
	room func(line int) int
	// full, if set, reports whether the role has all the work that it can finish.
	full func() bool
	// wanted, if set, returns how many newcomers a second keep the role at work.
	wanted func() float64
	// serial, if set, reports whether devices make one request at a time.
	serial func() bool
	// nodes is the allowance for the handshakes of other nodes.
	nodes *rate.Limiter

	mu      sync.Mutex
	lines   [crowdLine + 1]list.List // of *waiter, the oldest first
	serving bool
	ticks   int
	// handshakesFirst says that handshakes wait for the processors or the link, and so the crowd waits behind them.
	handshakesFirst bool
	// newcomers is how many more the role wants.
	newcomers allowance
	// linkFree is when the link will have carried all the answers that Pace has let through.
	linkFree time.Time
	// delayed is when a handshake last waited for strainWait, and refused when one was last turned away.
	delayed, refused time.Time
}

type waiter struct {
	since    time.Time
	admitted chan struct{}
}

func processorRoom(line int) int {
	runnable := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable[:])
	cores := parallel.Cores()
	room := gateDepth*cores - int(runnable[0].Value.Uint64())
	if line == crowdLine {
		// A lone proxy mostly finds this line empty. A flood's connections keep it full, and share this trickle.
		return min(room, cores)
	}
	return room
}

// HoldHandshakes makes the public listener put off TLS handshakes while full reports true. A device that is
// kept out before its handshake costs the node a small part of one that is refused after it.
func (l *Limiter) HoldHandshakes(full func() bool) { l.gate.full = full }

// SpareHandshakes holds a node that is Strained to the handshakes a second that its role wants. One that is short of processor
// time would otherwise spend it on greeting a crowd, and have none left to serve that crowd.
func (l *Limiter) SpareHandshakes(wanted func() float64) { l.gate.wanted = wanted }

// free returns how many of a line may pass now, and the number of ticks in which one passes anyway.
// The caller holds the lock.
func (g *gate) free(line int) (room, trickle int) {
	switch {
	case line == handshakeLine && g.full != nil && g.full():
		return 0, fullTrickleTicks
	case line == handshakeLine && time.Until(g.linkFree) > linkQueue:
		return 0, trickleTicks
	case line == handshakeLine && g.wanted != nil && time.Since(g.delayed) < strainTime:
		room = g.room(line)
		due := g.newcomers.due(g.wanted())
		if due < max(room, 1) {
			return due, fullTrickleTicks
		}
		return room, trickleTicks
	}
	return g.room(line), trickleTicks
}

// An allowance lets connections in at a rate that keeps changing. It saves up no more than a line of them.
type allowance struct {
	left    float64
	counted time.Time
}

// due returns how many may come in now.
func (a *allowance) due(perSecond float64) int {
	earned := perSecond * time.Since(a.counted).Seconds()
	a.left = min(max(a.left, 0)+earned, float64(handshakePlaces*parallel.Cores()))
	a.counted = time.Now()
	return int(a.left)
}

func (a *allowance) spend() { a.left-- }

// count notes that one of a line has passed. The caller holds the lock.
func (g *gate) count(line int) {
	if line == handshakeLine {
		g.newcomers.spend()
	}
}

// pass waits in a line. It reports false if ctx ends first.
func (g *gate) pass(ctx context.Context, line int) bool {
	g.mu.Lock()
	if g.lines[line].Len() == 0 && (line == handshakeLine || !g.handshakesFirst) {
		if room, _ := g.free(line); room > 0 {
			g.count(line)
			g.mu.Unlock()
			return true
		}
	}
	w, waiters := &waiter{time.Now(), make(chan struct{})}, &g.lines[line]
	place := waiters.PushBack(w)
	if !g.serving {
		g.serving = true
		go g.serve()
	}
	g.mu.Unlock()
	select {
	case <-w.admitted:
		return true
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

func (g *gate) admitNewcomer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	return g.pass(ctx, handshakeLine)
}

func (g *gate) serve() {
	for waiting := true; waiting; {
		time.Sleep(gateTick)
		waiting = g.admit()
	}
}

// admit lets in as many as there is room for, and reports whether any still wait.
func (g *gate) admit() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.serving = false
	g.ticks++
	if oldest := g.lines[handshakeLine].Front(); oldest != nil && time.Since(oldest.Value.(*waiter).since) > strainWait {
		g.delayed = time.Now()
	}
	for i := range g.lines {
		waiters := &g.lines[i]
		room, trickle := g.free(i)
		if i == crowdLine && g.handshakesFirst {
			room = 0
		}
		if g.ticks%trickle == 0 {
			room = max(room, 1)
		}
		for ; room > 0 && waiters.Len() > 0; room-- {
			g.count(i)
			close(waiters.Remove(waiters.Front()).(*waiter).admitted)
		}
		g.serving = g.serving || waiters.Len() > 0
		if i == handshakeLine {
			g.handshakesFirst = g.serving && trickle == trickleTicks
		}
	}
	return g.serving
}

func (g *gate) isFull() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lines[handshakeLine].Len() >= handshakePlaces*parallel.Cores()
}

func (g *gate) noteRefusal() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refused = time.Now()
}

// Health fails for a while after a connection was turned away.
func (l *Limiter) Health() error { return l.gate.health() }

func (g *gate) health() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.refused) < handshakeWait {
		return errOverloaded
	}
	return nil
}

// Strained reports whether the node has lately kept new connections waiting. It should then
// put off what a vote does not need.
func (l *Limiter) Strained() bool { return l.gate.strained() }

// Strained is the same for the node that serves a public request.
func Strained(ctx context.Context) bool {
	request, ok := ctx.Value(requestKey{}).(*queueItem)
	return ok && request.limiter.gate.strained()
}

func (g *gate) strained() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.delayed) < strainTime
}

// BatchTime returns the time to leave between two batches of work, given the usual one. Large batches cost less for
// each entry, so it is longer while the node keeps voters waiting.
func (l *Limiter) BatchTime(usual time.Duration) time.Duration {
	if l.Strained() {
		return strainedBatches * usual
	}
	return usual
}

// A gatedConn is read only through the gate while it is crowded.
type gatedConn struct {
	socket
	gate     *gate
	crowding *atomic.Pointer[crowding]
	// plain marks a connection without TLS, whose reads are counted.
	plain bool
	reads int
}

// yieldReads is how many reads, two to a frame, a plain connection may make before its handlers get to run.
// Until they have run, nothing shows that it is crowded.
const yieldReads = 16

func (c *gatedConn) Read(data []byte) (int, error) {
	if c.plain {
		// The first read stands for the handshake.
		c.reads++
		if c.reads == 1 && !c.gate.admitNewcomer(context.Background()) {
			return 0, errOverloaded
		} else if c.reads%yieldReads == 0 {
			runtime.Gosched()
		}
	}
	if crowding := c.crowding.Load(); crowding != nil {
		c.gate.pass(crowding, crowdLine) // Either way, it may now be read.
	}
	return c.socket.Read(data)
}

// A watchedSocket can tell that its client has closed it, although what that client sent can still be read.
type watchedSocket interface{ hasLeft() bool }

// hasLeft reports whether a client is known to have given up, so that its handshake would be wasted.
func hasLeft(conn net.Conn) bool {
	watched, ok := socketOf(conn).(watchedSocket)
	return ok && watched.hasLeft()
}

// socketOf returns the socket beneath a connection that has come through a gate, or nil.
func socketOf(conn net.Conn) socket {
	if gated, ok := conn.(*gatedConn); ok {
		return gated.socket
	}
	return nil
}

// guard returns TLS settings under which each handshake passes the gate.
func (g *gate) guard(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config, serial := config.Clone(), config.Clone()
	serial.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hasLeft(hello.Conn) {
			return nil, net.ErrClosed
		}
		isNode := slices.Contains(hello.SupportedProtos, NodeProtocol) && g.nodes.Allow()
		if !isNode && !g.admitNewcomer(hello.Context()) {
			return nil, errOverloaded
		}
		if hasLeft(hello.Conn) {
			return nil, net.ErrClosed
		}
		if g.chooseVersion(hello) {
			return serial, nil
		}
		return nil, nil //nolint:nilnil // That keeps the settings as they are.
	}
	return config
}
