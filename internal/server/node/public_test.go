package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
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
