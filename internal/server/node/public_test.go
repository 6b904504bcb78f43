package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/util/wait"
)

// A crowded node takes few new connections, and is slow to answer.
func TestAProbeThatIsGivenUpCostsNoConnection(t *testing.T) {
	p := newPlace(t)
	var connections atomic.Int64
	giveUp := make(chan func(), 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		(<-giveUp)()
		<-r.Context().Done()
	}))
	server.EnableHTTP2, server.Config.ConnContext = true, func(ctx context.Context, _ net.Conn) context.Context {
		connections.Add(1)
		return ctx
	}
	server.StartTLS()
	defer server.Close()
	issuer := p.node(election.Issuer, server.URL)
	prober := p.node(election.Board, "")
	for range 5 {
		ctx, cancel := context.WithCancel(t.Context())
		giveUp <- cancel
		if prober.AskHealth(ctx, issuer.Self) == nil {
			t.Fatal("a silent node is healthy")
		}
	}
	if connections.Load() != 1 {
		t.Errorf("five probes took %d connections", connections.Load())
	}
}

func TestAnOldConnectionDoesNotHideThatNoNewOneIsTaken(t *testing.T) {
	p := newPlace(t)
	var (
		prober  *Node
		expired atomic.Bool
	)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(identity.ElectionHeader, prober.Election.Fingerprint())
		fmt.Fprint(w, "{}")
	}))
	server.EnableHTTP2 = true
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{VerifyConnection: func(tls.ConnectionState) error {
		if expired.Load() {
			return errors.New("no handshake succeeds")
		}
		return nil
	}}
	issuer := p.node(election.Issuer, "https://"+server.Listener.Addr().String())
	prober = p.node(election.Board, "")
	server.StartTLS()
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, fails := range []bool{false, true, false} {
		expired.Store(fails)
		for _, err := prober.AskCondition(ctx, issuer.Self); (err != nil) != fails; _, err = prober.AskCondition(ctx, issuer.Self) {
			if !wait.Sleep(ctx, 50*time.Millisecond) {
				t.Fatalf("handshakes fail: %v, and the probe gives %v", fails, err)
			}
		}
	}
}
