package overload_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/server/overload"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// first returns the first party of a role, in an election whose one replica has a public URL.
func first(p *electiontest.Poll, role election.Role, replica string) *identity.Identity {
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{
		{Role: election.Board}: {Public: replica, Peer: "unused.invalid:1"},
		{Role: election.Mixer}: {Peer: "unused.invalid:1"},
	}}
	return must(identity.New(p.Election, network, p.Key(role, 0), role))
}

func TestANodeGetsThroughAGateThatTurnsVotersAway(t *testing.T) {
	t.Parallel()
	p := electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1})
	pem := filepath.Join(t.TempDir(), "pem")
	must(0, os.WriteFile(pem, must(selfsigned.New("127.0.0.1")), 0o600))
	n := node.New(first(p, election.Board, "https://127.0.0.1:0"), slog.New(slog.DiscardHandler))
	n.Limiter.Shut()
	must(0, n.OpenFront(node.Front{TLSCert: pem, TLSKey: pem}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	done := make(chan error)
	go func() { done <- n.Serve(ctx) }()
	defer func() {
		cancel()
		must(0, <-done)
	}()
	await := func(what string, done func() bool) {
		for !done() {
			if hedge.Pause(ctx, 2) != nil {
				t.Fatal("gave up waiting for", what)
			}
		}
	}

	address := n.PublicListener.Addr().String()
	if _, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true}); err == nil {
		t.Fatal("a voter got in")
	}
	prober := first(p, election.Mixer, "https://"+address)
	await("an answer", func() bool {
		problem, _ := prober.AskHealth(ctx, n.Self).(*remote.Problem) //nolint:errorlint // It is not wrapped.
		n.Limiter.NoteRefusal()
		return problem != nil && problem.Message == overload.ErrOverloaded.Error()
	})
	operator := identity.OperatorClient(remote.Guard{})
	defer operator.CloseIdleConnections()
	operator.Transport.(*http.Transport).TLSClientConfig.InsecureSkipVerify = true
	await("an answer to an operator", func() bool {
		_, err := remote.Call(ctx, operator, "https://"+address+"/healthz", nil, identity.MaxHealthSize, time.Minute)
		return err == nil || errors.As(err, new(*remote.Problem))
	})
}

func TestOnePartyCannotUseUpANodesFiles(t *testing.T) {
	const most = 4
	t.Parallel()
	p := electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1})
	anyone := func(*tls.ConnectionState) error { return nil }
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	overload.LimitPeersTo(server.Config, most)
	server.TLS = first(p, election.Board, "").TLS(anyone)
	server.StartTLS()
	defer server.Close()
	visit := func(role election.Role) net.Conn {
		v := must(tls.Dial("tcp", server.Listener.Addr().String(), first(p, role, "").TLS(anyone)))
		t.Cleanup(func() { _ = v.Close() })
		_ = v.SetDeadline(time.Now().Add(time.Minute))
		if !overload.IsServed(v) {
			t.Fatal("a party was kept out")
		}
		return v
	}
	modest := visit(election.Officer)
	var greedy []net.Conn
	for range 3 * most {
		greedy = append(greedy, visit(election.Mixer))
	}
	open := 0
	for _, v := range greedy {
		if overload.IsServed(v) {
			open++
		}
	}
	if open != most-1 || !overload.IsServed(modest) {
		t.Errorf("the greedy party keeps %d connections, and the other is served: %v", open, overload.IsServed(modest))
	}
}
