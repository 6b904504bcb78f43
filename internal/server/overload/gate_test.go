package overload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/testkit/bugtest"
	"hustings/internal/util/parallel"
)

func TestTheGateServesHandshakesFirstAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, order := &Limiter{gate: gate{room: func(int) int { return 0 }}}, make(chan int, 1000)
		g, request := &l.gate, context.WithValue(t.Context(), requestKey{}, &queueItem{limiter: l})
		for i := range cap(order) {
			go func() {
				if g.pass(t.Context(), handshakeLine) {
					order <- i
				}
			}()
			synctest.Wait()
		}
		time.Sleep(53*trickleTicks*gateTick + gateTick/2)
		var got []int
		for len(order) > 0 {
			got = append(got, <-order)
		}
		if want := []int{48, 49, 50, 51, 52}; !slices.Equal(got[48:], want) || !Strained(request) {
			t.Errorf("after the first 48, the gate let in %v, want %v; strained: %v", got[48:], want, Strained(request))
		}

		var crowd atomic.Int64
		for range 100 {
			go func() {
				g.pass(t.Context(), crowdLine)
				crowd.Add(1)
			}()
		}
		g.mu.Lock()
		g.room = func(int) int { return 50 }
		g.mu.Unlock()
		time.Sleep(10 * gateTick)
		if len(order) != 500 || crowd.Load() != 1 {
			t.Errorf("10 ticks let in %d handshakes and %d of the crowd, want 500 and 1", len(order), crowd.Load())
		}
		time.Sleep(time.Second)
		if g.health() != nil || Strained(request) || crowd.Load() != 100 {
			t.Errorf("%d of the crowd came in, and the gate says: %v", crowd.Load(), g.health())
		}
	})
}

func TestAFullRoleHoldsHandshakesButNotOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		full.Store(true)
		g := &gate{room: func(int) int { return 1000 }, full: full.Load}
		var in [crowdLine + 1]atomic.Int64
		for line := range in {
			for range 100 {
				go func() {
					g.pass(t.Context(), line)
					in[line].Add(1)
				}()
			}
			time.Sleep(fullTrickleTicks*gateTick + gateTick/4)
		}
		if in[handshakeLine].Load() != 2 || in[crowdLine].Load() != 100 {
			t.Errorf("%d handshakes and %d requests came in, want 2 and 100", in[handshakeLine].Load(), in[crowdLine].Load())
		}
		full.Store(false)
		time.Sleep(2 * gateTick)
		if in[handshakeLine].Load() != 100 {
			t.Errorf("once the role had room, %d handshakes came in", in[handshakeLine].Load())
		}
	})
}

// While enough members wait, a node greets more only until its processors first fall behind.
func TestAStrainedNodeSparesHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room, wanted, in atomic.Int64
		g := &gate{room: func(int) int { return int(room.Load()) }, wanted: func() float64 { return float64(wanted.Load()) }}
		arrive := func() {
			for range 100 {
				go func() {
					g.pass(t.Context(), handshakeLine)
					in.Add(1)
				}()
			}
		}
		expect := func(when string, least, most int64) {
			t.Helper()
			time.Sleep(time.Second)
			if in.Load() < least || in.Load() > most {
				t.Errorf("%s, %d had come in", when, in.Load())
			}
		}
		room.Store(1000)
		arrive()
		expect("with idle processors", 100, 100)

		room.Store(0)
		arrive()
		time.Sleep(2 * strainWait)
		room.Store(1000)
		expect("after a strain", 110, 120)

		wanted.Store(40)
		expect("while the line shrank", 150, 175)

		wanted.Store(1e9)
		expect("once the line was short", 200, 200)
	})
}

// A steadyListener gets a connection every millisecond.
type steadyListener struct {
	net.Listener
	backlog int
}

func (l *steadyListener) Accept() (net.Conn, error) {
	time.Sleep(time.Millisecond)
	_, server := net.Pipe()
	return server, nil
}

func (l *steadyListener) setBacklog(length int) error {
	l.backlog = length
	return nil
}

func (l *steadyListener) backlogIsFull() (bool, error) { return l.backlog < 100, nil }

// A crowd stands, and its clients are slow to begin their handshakes, so none of them takes a place at the gate.
func TestASlowCrowdIsAcceptedAtTheRolesRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wanted := 100.0
		kernel := &steadyListener{backlog: shortBacklog}
		l := &gatedListener{Listener: kernel, gate: &gate{wanted: func() float64 { return wanted }}, backlog: shortBacklog, fullUntil: time.Now()}
		l.countAfresh()
		l.accepts.counted = time.Now() // The crowd has used up the first burst, whose size depends on the cores.
		perSecond := func() (accepted int) {
			const seconds = 10
			for began := time.Now(); time.Since(began) < seconds*time.Second; accepted++ {
				must(l.Accept())
			}
			return accepted / seconds
		}
		rate := perSecond()
		if rate < 100 || rate > 200 || kernel.backlog == longBacklog || l.gate.health() == nil {
			t.Errorf("it accepts %d a second with a backlog of %d, and the gate says: %v", rate, kernel.backlog, l.gate.health())
		}
		wanted = 1e9
		rate = perSecond()
		if rate < 990 || kernel.backlog != longBacklog || l.gate.health() != nil {
			t.Errorf("once all are wanted, it accepts %d a second with a backlog of %d, and the gate says: %v", rate, kernel.backlog, l.gate.health())
		}
	})
}

// A thousand newcomers a second come to a front that can serve a hundred.
func TestEveryNewcomerInABacklogGetsAnAnswer(t *testing.T) {
	bugtest.Expect(t, "journal/voting/bugs/no-word-outside-the-gate.md", "were left with no answer")
	synctest.Test(t, func(t *testing.T) {
		g := &gate{wanted: func() float64 { return 100 }}
		l := &gatedListener{Listener: &steadyListener{backlog: shortBacklog}, gate: g, backlog: shortBacklog, fullUntil: time.Now()}
		l.countAfresh()
		left := 10_000
		for began := time.Now(); time.Since(began) < 11*time.Second; left-- {
			must(l.Accept())
		}
		if left > 0 {
			t.Errorf("%d newcomers were left with no answer", left)
		}
	})
}

// The gate is full now and then, as at any node near its limit. A queue of 16 would lose connections in each pause.
func TestAFastNodeKeepsALongerBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		g := &gate{room: func(int) int { return 1 }}
		for !g.isFull() {
			g.lines[handshakeLine].PushBack(&waiter{began, make(chan struct{})})
		}
		kernel := &steadyListener{backlog: longBacklog}
		l := &gatedListener{Listener: kernel, gate: g}
		for time.Since(began) < 2*time.Second {
			go g.pass(t.Context(), handshakeLine)
			synctest.Wait()
			must(0, l.awaitPlace())
		}
		if kernel.backlog < 250 || kernel.backlog > 350 || g.health() != nil {
			t.Errorf("at 1,000 a second the backlog is %d, and the gate says: %v", kernel.backlog, g.health())
		}
		time.Sleep(time.Minute)
	})
}

// A burst waits in the kernel's long queue. Only a crowd that stands is left outside, and the node then says so.
func TestAFullGateStopsAccepting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{room: func(int) int { return 0 }}
		kernel := &steadyListener{backlog: longBacklog}
		l := &gatedListener{Listener: kernel, gate: g}
		accept := func(count, backlog int, well bool) {
			t.Helper()
			for range count {
				must(l.Accept())
				go g.pass(t.Context(), handshakeLine)
				synctest.Wait()
			}
			g.mu.Lock()
			waiting := g.lines[handshakeLine].Len()
			g.mu.Unlock()
			if waiting > handshakePlaces*parallel.Cores() || kernel.backlog != backlog || (g.health() == nil) != well {
				t.Errorf("%d wait, the backlog is %d, and the gate says: %v", waiting, kernel.backlog, g.health())
			}
		}
		for !g.isFull() {
			accept(1, longBacklog, true)
		}
		accept(10, longBacklog, true)
		const trickled = int(backlogTime / (trickleTicks * gateTick))
		accept(100, trickled, false)
		time.Sleep(time.Second) // A break in the crowd, or a time without a core.
		must(l.Accept())
		if kernel.backlog > trickled {
			t.Errorf("after a short break, %d may pour into the kernel's queue", kernel.backlog)
		}
		time.Sleep(time.Minute)
		accept(1, longBacklog, true)
		time.Sleep(time.Second)
	})
}

func TestABusyNodeServesAnOpenConnectionWhileAHandshakeWaits(t *testing.T) {
	l := newLimiter(publicMemory, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.TLSConfig = new(tls.Config)
	l.Limit(server.Config)
	server.TLS = server.Config.TLSConfig
	server.StartTLS()
	defer server.Close()
	dial := func() (*tls.Conn, error) {
		return tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	}
	begun := visitor{must(dial())}
	defer begun.Close()

	l.gate.mu.Lock()
	l.gate.serving = true
	l.gate.room = func(int) int { return 0 } // Nothing serves the lines, so the gate stays shut.
	l.gate.mu.Unlock()
	newcomer := make(chan error, 1)
	go func() {
		conn, err := dial()
		if err == nil {
			err = fmt.Errorf("it got in (%w)", conn.Close())
		}
		newcomer <- err
	}()
	if !begun.isServed() {
		t.Error("the open connection was not served")
	}
	if err := <-newcomer; l.gate.health() == nil {
		t.Errorf("the newcomer was not turned away: %v", err)
	}
}

// A crowded kernel answers one try in a hundred. A port that is closed gives its error at once.
func TestANodeInsists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		dial := Insistent(func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "closed" {
				return nil, net.ErrClosed
			}
			if tries.Add(1)%100 != 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := dial(ctx, "tcp", "crowded"); err != nil {
			t.Errorf("after %d tries: %v", tries.Load(), err)
		}
		if _, err := dial(ctx, "tcp", "closed"); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a closed port gives %v", err)
		}
	})
}
