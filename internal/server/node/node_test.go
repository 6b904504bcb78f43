package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node/selfsigned"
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

// place is an election of one replica and one mixer, at peer listeners on loopback.
type place struct {
	t       testing.TB
	poll    *electiontest.Poll
	network *addressbook.Network
	peers   map[election.Role]net.Listener
}

func newPlace(t *testing.T) *place {
	t.Parallel()
	return newPlaceFor(t)
}

func newPlaceFor(t testing.TB) *place {
	p := &place{t, electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1}), &addressbook.Network{Nodes: map[election.Party]addressbook.Address{}}, map[election.Role]net.Listener{}}
	for _, role := range []election.Role{election.Board, election.Mixer} {
		p.peers[role] = must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { p.peers[role].Close() })
		p.network.Nodes[election.Party{Role: role}] = addressbook.Address{Peer: p.peers[role].Addr().String()}
	}
	return p
}

// node returns the first node of a role, with a public URL.
func (p *place) node(role election.Role, public string) *Node {
	who := election.Party{Role: role}
	p.network.Nodes[who] = addressbook.Address{Public: public, Peer: p.network.Nodes[who].Peer}
	n := New(must(identity.New(p.poll.Election, p.network, p.poll.Key(role, 0), role)), slog.New(slog.DiscardHandler))
	n.KeyDir = p.t.TempDir()
	n.PeerListener = p.peers[role]
	return n
}

func (p *place) serve(n *Node, front Front) (stop func()) {
	// A running node reads its address book, and the test may yet add other nodes to the place's.
	book := *n.Network
	book.Nodes = maps.Clone(book.Nodes)
	n.Network = &book
	if err := n.OpenFront(front); err != nil {
		p.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(p.t.Context())
	done := make(chan error)
	go func() { done <- n.Serve(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			p.t.Error(err)
		}
	})
	p.t.Cleanup(stop)
	return stop
}

func (p *place) await(what string, done func() bool) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	for !done() {
		if hedge.Pause(ctx, 2) != nil {
			p.t.Fatal("gave up waiting for", what)
		}
	}
}

func get(listener net.Listener, path string) (string, error) {
	body, err := remote.Call(context.Background(), http.DefaultClient, "http://"+listener.Addr().String()+path, nil, 1<<20, time.Minute)
	return string(body), err
}

func handshake(listener net.Listener, config *tls.Config) (*x509.Certificate, error) {
	conn, err := tls.Dial("tcp", listener.Addr().String(), config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

func trusting(certificate []byte, host string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: roots, ServerName: host}
}

func TestNoPlainTextOffLoopback(t *testing.T) {
	p := newPlace(t)
	for _, c := range []struct {
		public string
		front  Front
		want   string
	}{
		{"http://192.0.2.1:8080", Front{}, "plain text"},
		{"https://vote.example", Front{Listen: ":0"}, "plain text"},
		{"https://vote.example", Front{}, "needs a certificate"},
		{"https://127.0.0.1", Front{ACME: true}, "domain name"},
		{"", Front{}, "no public URL"},
	} {
		if err := p.node(election.Issuer, c.public).OpenFront(c.front); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %+v: %v, want %q", c.public, c.front, err, c.want)
		}
	}
}

func TestPeersMustHoldThePinnedKeys(t *testing.T) {
	p, other := newPlace(t), electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1})
	p.serve(p.node(election.Board, "http://127.0.0.1:0"), Front{})
	board := election.Party{Role: election.Board}
	ask := func(id *Identity, to election.Party) error {
		peer := id.Peer(to)
		_, err := remote.Call(t.Context(), peer.Client, peer.URL+"/healthz", nil, 100, time.Minute)
		return err
	}
	officer := func() *Identity { return p.node(election.Officer, "").Identity }
	if err := ask(officer(), board); err != nil {
		t.Fatal(err)
	}
	certificate := must(identity.KeyCertificate(other.Key(election.Officer, 0), other.Fingerprint()))
	stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: identity.PinnedTLS(certificate, func(*tls.ConnectionState) error { return nil })}}
	if _, err := remote.Call(t.Context(), stranger, "https://"+p.network.Nodes[board].Peer+"/healthz", nil, 100, time.Minute); err == nil {
		t.Error("the replica served a key that the manifest lacks")
	}
	mixer := election.Party{Role: election.Mixer}
	p.network.Nodes[mixer] = p.network.Nodes[board]
	if ask(officer(), mixer) == nil {
		t.Error("a false address book passed the replica off as the mixer")
	}
}

func TestHealthFollowsTheBoardAndMetricsStayPrivate(t *testing.T) {
	p := newPlace(t)
	board, issuer := p.node(election.Board, "http://127.0.0.1:0"), p.node(election.Issuer, "http://127.0.0.1:0")
	stopBoard := p.serve(board, Front{})
	p.serve(issuer, Front{MetricsListen: "127.0.0.1:0"})
	healthy := func(want string) func() bool {
		return func() bool {
			return strings.Contains(must(get(issuer.MetricsListener, "/metrics")), "\nhustings_healthy "+want)
		}
	}
	p.await("health", healthy("1"))
	if _, err := get(issuer.PublicListener, "/metrics"); err == nil {
		t.Error("the public can read the metrics")
	}
	stopBoard()
	p.await("the loss of the board", healthy("0"))
	if _, err := get(issuer.PublicListener, "/healthz"); err == nil || !strings.Contains(err.Error(), "no healthy replica") {
		t.Errorf("without a board: %v", err)
	}
}

// logWatch notes whether a text was logged.
type logWatch struct {
	text string
	seen atomic.Bool
}

func (l *logWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(l.text)) {
		l.seen.Store(true)
	}
	return len(line), nil
}

func TestRenewedCertificateIsServed(t *testing.T) {
	p := newPlace(t)
	n, file := p.node(election.Issuer, "https://127.0.0.1:0"), filepath.Join(t.TempDir(), "cert.pem")
	warning := &logWatch{text: "no new certificate"}
	n.Log = slog.New(slog.NewTextHandler(warning, nil))
	old, renewed := must(selfsigned.New("127.0.0.1")), must(selfsigned.New("127.0.0.1"))
	serves := func(certificate []byte) bool {
		_, err := handshake(n.PublicListener, trusting(certificate, "127.0.0.1"))
		return err == nil
	}
	must(0, os.WriteFile(file, old, 0o600))
	p.serve(n, Front{TLSCert: file, TLSKey: file})

	must(0, os.WriteFile(file, renewed[:100], 0o600))
	p.await("the warning", warning.seen.Load)
	if !serves(old) {
		t.Error("a half-written renewal ended the old certificate")
	}
	must(0, os.WriteFile(file, renewed, 0o600))
	p.await("the renewal", func() bool { return serves(renewed) })
}
