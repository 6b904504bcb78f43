package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGateServesHandshakesFirstAndUnderOverloadTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, order := &gate{room: func() int { return 0 }}, make(chan int, 1000)
		for i := range cap(order) {
			go func() {
				if g.pass(t.Context(), handshakeLine) {
					order <- i
				}
			}()
			synctest.Wait()
		}
		time.Sleep(fairWait + 3*gateTick + gateTick/2)
		var got []int
		for len(order) > 0 {
			got = append(got, <-order)
		}
		if want := []int{98, 99, 999, 998, 997}; !slices.Equal(got[98:], want) {
			t.Errorf("after the first 98, the gate let in %v, want %v", got[98:], want)
		}

		var crowd atomic.Int64
		for range 100 {
			go func() {
				g.pass(t.Context(), crowdLine)
				crowd.Add(1)
			}()
		}
		g.mu.Lock()
		g.room = func() int { return 50 }
		g.mu.Unlock()
		if time.Sleep(10 * gateTick); len(order) != 500 || crowd.Load() != 10 {
			t.Errorf("10 ticks let in %d handshakes and %d of the crowd, want 500 and 10", len(order), crowd.Load())
		}
		if time.Sleep(time.Second); g.health() != nil || crowd.Load() != 100 {
			t.Errorf("%d of the crowd came in, and the gate says: %v", crowd.Load(), g.health())
		}
	})
}

func TestAFullGateTurnsItsOldestAwayAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, refused := &gate{room: func() int { return 0 }}, make(chan int, maxHandshakes+2)
		for i := range cap(refused) {
			go func() {
				if !g.pass(context.Background(), handshakeLine) {
					refused <- i
				}
			}()
			synctest.Wait()
		}
		if len(refused) != 2 || <-refused != 0 || <-refused != 1 || g.health() == nil {
			t.Errorf("the wrong ones were turned away, or the gate does not say so: %v", g.health())
		}
		if time.Sleep(time.Minute); len(refused) > 0 || g.health() != nil {
			t.Errorf("%d more were turned away, and the gate says: %v", len(refused), g.health())
		}
	})
}

func TestABusyNodeServesAnOpenConnectionWhileAHandshakeWaits(t *testing.T) {
	l := newLimiter(publicMemory, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.TLSConfig = new(tls.Config)
	l.limit(server.Config)
	server.TLS = server.Config.TLSConfig
	server.StartTLS()
	defer server.Close()
	dial := func() (*tls.Conn, error) {
		return tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	}
	begun := visitor{must(dial())}
	defer begun.Close()

	l.gate.mu.Lock()
	l.gate.serving = true // Nothing serves the lines, so the gate stays shut.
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
