package overload

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// onNewConnection returns the context of a request on a connection of its own.
func onNewConnection(ctx context.Context, l *Limiter) context.Context {
	return context.WithValue(ctx, requestKey{}, &queueItem{limiter: l, conn: &connection{pacing: make(chan struct{}, 1)}})
}

func TestPacedAnswersKeepToTheLinkAndHoldNewcomersBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Limiter{gate: gate{room: func(int) int { return 1000 }}}
		leavers, leave := context.WithCancel(t.Context())
		var sent, admitted atomic.Int64
		ask := func(ctx context.Context, n int) {
			for range n {
				go Pace(onNewConnection(ctx, l), time.Millisecond, func() error { sent.Add(1); return nil }) //nolint:errcheck
			}
			synctest.Wait()
		}
		ask(t.Context(), 225)
		ask(leavers, 5000)
		leave()
		for range 100 {
			go func() {
				l.gate.pass(t.Context(), handshakeLine)
				admitted.Add(1)
			}()
		}
		time.Sleep(100*time.Millisecond - 1)
		if sent.Load() != 125 || admitted.Load() != 100/trickleTicks {
			t.Errorf("after 100 ms, %d answers have left and %d newcomers are in", sent.Load(), admitted.Load())
		}
		time.Sleep(100 * time.Millisecond)
		if sent.Load() != 225 || admitted.Load() != 100 {
			t.Errorf("after 200 ms, %d answers have left and %d newcomers are in", sent.Load(), admitted.Load())
		}
	})
}

// The rates are a replica's defaults: a page of 80 KB takes 1 ms of the link's time.
func TestPagesThatOneClientLeavesUnreadDoNotHoldUpAVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, each = 20, 200
		l := &Limiter{gate: gate{room: func(int) int { return 1000 }}}
		for range connections {
			ctx := onNewConnection(t.Context(), l)
			for range each {
				go Pace(ctx, time.Millisecond, func() error { <-ctx.Done(); return ctx.Err() }) //nolint:errcheck // It is never read.
			}
		}
		time.Sleep(400 * time.Millisecond)
		began := time.Now()
		l.gate.pass(t.Context(), handshakeLine)
		if err := Pace(onNewConnection(t.Context(), l), time.Millisecond, func() error { return nil }); err != nil || time.Since(began) > 0 {
			t.Errorf("a voter waited %v behind pages of which the link carried nothing (%v)", time.Since(began), err)
		}
	})
}

func TestTheStreamsOfOneRealConnectionShareATurn(t *testing.T) {
	const connections, each = 20, 200
	l, page := newLimiter(publicMemory, 1), make([]byte, 80<<10)
	var opened, asked, sending atomic.Int64
	var crowded atomic.Bool
	server := guardedServer(t, l.Limit, func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		_ = Pace(r.Context(), time.Millisecond, func() error {
			defer sending.Add(-1)
			if sending.Add(1) > opened.Load()+1 {
				crowded.Store(true)
			}
			_, err := w.Write(page)
			return err
		})
	})
	get := func(client *http.Client) (*http.Response, error) {
		return client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)))
	}
	for range connections {
		transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}, MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			opened.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		for range each {
			go get(&http.Client{Transport: transport}) //nolint:errcheck // It never reads.
		}
	}
	for asked.Load() < 10*connections {
		time.Sleep(10 * time.Millisecond)
	}
	response := must(get(&http.Client{Transport: new(http.Transport)})) //nolint:bodyclose // It is closed below.
	defer response.Body.Close()
	must(io.Copy(io.Discard, response.Body))
	if crowded.Load() {
		t.Error("more pages were being sent at once than there were connections")
	}
}
