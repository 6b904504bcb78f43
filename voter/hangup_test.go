package voter_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/util/wait"
	"hustings/voter"
)

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// A connection that lasted through the gap would end with the program, and so tell the claim side when the member cast.
func TestNoConnectionLastsFromTheClaimToTheCast(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	var open atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		open.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial}}
	b.Client = must(voter.Connect(b.ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: client}))
	wallet, gaps := reviewed(t, b, b.NextMember()), 0
	// The device sleeps through the first gap, so it asks for news again, and must then wait once more.
	wallet.SuspendInPause(func() {
		gaps++
		for open.Load() > 0 {
			if !wait.Sleep(b.ctx, 10*time.Millisecond) {
				t.Fatalf("%d connections stay open in gap %d", open.Load(), gaps)
			}
		}
	})
	must(wallet.Vote(b.ctx, must(b.Encrypt(someMarks)), time.Second))
	if gaps != 2 {
		t.Errorf("it waited %d times", gaps)
	}
}

func TestAHostThatIsNoFrontKeepsNoConnection(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	host := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(must(url.Parse(b.URL(election.Board, 0)))))
	var open atomic.Int64
	host.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	host.Start()
	defer host.Close()
	must(voter.Start(b.ctx, host.URL, b.ID.String(), true))
	// A connection that is merely forgotten would idle for longer.
	ctx, cancel := context.WithTimeout(b.ctx, 20*time.Second)
	defer cancel()
	for open.Load() > 0 {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("%d connections stay open", open.Load())
		}
	}
}
