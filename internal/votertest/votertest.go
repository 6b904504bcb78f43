// Package votertest opens a poll inside a test's process, on loopback: real
// replicas, five real issuers and three real intake nodes. A test can stop an
// issuer or intake node, or put a liar in front of it. No mixer runs.
package votertest

import (
	"cmp"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/board"
	"hustings/internal/election"
	"hustings/internal/electiontest"
	"hustings/internal/hedge"
	"hustings/internal/intake"
	"hustings/internal/issuer"
	"hustings/internal/node"
	"hustings/internal/party"
	"hustings/internal/record"
	"hustings/internal/registrar"
	"hustings/voter"
)

// Members is the size of the roll.
const Members = 500

// Poll is a running poll. It stops when its test ends.
type Poll struct {
	*election.Election
	Network *record.Network

	t        testing.TB
	keys     map[election.Party]*party.Key
	offline  *electiontest.Poll // holds every key but the intake nodes'
	fronts   map[election.Party]*front
	nextSlot atomic.Int64
}

// Lie answers a request in a node's place. It may call the honest node.
type Lie func(w http.ResponseWriter, r *http.Request, honest http.Handler)

// front is the public address of an issuer or intake node, which outlives its restarts.
type front struct {
	honest atomic.Pointer[httputil.ReverseProxy]
	lie    atomic.Pointer[Lie]
	stop   func()
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if lie := f.lie.Load(); lie != nil {
		(*lie)(w, r, f.honest.Load())
	} else {
		f.honest.Load().ServeHTTP(w, r)
	}
}

// Start runs an election on the given suite, up to but not including the
// officer's approval. Claims are taken from then on, and ballots after Open.
func Start(t testing.TB, suite string) *Poll {
	t.Helper()
	p := StartWithoutRoll(t, suite)
	for i := range p.Registrars {
		p.check(registrar.Publish(t.Context(), p.Registrar(i), 0, Members))
	}
	return p
}

// Registrar returns the identity of one of the two registrars.
func (p *Poll) Registrar(index int) *node.Identity {
	return p.identity(election.Party{Role: election.Registrar, Index: index})
}

// StartWithoutRoll is Start for a test that publishes a roll of its own.
func StartWithoutRoll(t testing.TB, suite string) *Poll {
	t.Helper()
	p := &Poll{t: t, keys: map[election.Party]*party.Key{}, fronts: map[election.Party]*front{}}
	p.offline = electiontest.New(t, electiontest.Config{Suite: suite, Replicas: 3, Issuers: 5, Mixers: 2, Edit: func(m *election.Manifest) {
		m.Opens, m.Closes, m.ClosesByHand, m.GraceSeconds = time.Now().Unix()-1, time.Now().Unix()+3600, true, 1
		m.Intakes = nil
		for i := range 3 {
			who := election.Party{Role: election.Intake, Index: i}
			p.keys[who] = party.Generate(who.String())
			m.Intakes = append(m.Intakes, p.keys[who].Card())
		}
	}})
	p.Election = p.offline.Election
	p.startNodes()

	p.post(&election.Start{})
	for i := range p.Mixers {
		p.post(p.NewMixerKey(i, p.offline.MixerSecrets(i)))
		p.post(p.NewBackup(i, p.offline.MixerSecrets(i)))
	}
	p.await(len(p.Issuers), election.KindConfirm)
	return p
}

// Open opens the poll, and returns it.
func (p *Poll) Open() *Poll {
	p.post(&election.Approve{})
	p.await(1, election.KindOpen)
	return p
}

// Close closes the poll.
func (p *Poll) Close() {
	p.post(&election.Stop{})
	p.await(1, election.KindClose)
}

// Client returns a new client, which knows nothing yet of how the nodes behave.
func (p *Poll) Client() *voter.Client {
	c, err := voter.Connect(p.t.Context(), voter.Config{Election: p.Election, Network: p.Network})
	p.check(err)
	return c
}

// NextMember returns the codes of a member whom it has not returned before.
func (p *Poll) NextMember() (codes []voter.Code) {
	slot := int(p.nextSlot.Add(1) - 1)
	for i := range p.Registrars {
		c, err := registrar.NewCodes(p.Election, p.offline.Key(election.Registrar, i))
		p.check(err)
		codes = append(codes, c.Code(slot, 0))
	}
	return codes
}

// URL returns a node's public URL.
func (p *Poll) URL(role election.Role, index int) string {
	return p.Network.URLs(p.Election, role)[index]
}

// Replace puts lie in front of an issuer or intake node until the test t ends.
func (p *Poll) Replace(t testing.TB, role election.Role, index int, lie Lie) {
	f := p.fronts[election.Party{Role: role, Index: index}]
	f.lie.Store(&lie)
	t.Cleanup(func() { f.lie.Store(nil) })
}

// Restart stops an issuer or intake node, and starts it with nothing but its key.
func (p *Poll) Restart(role election.Role, index int) {
	who := election.Party{Role: role, Index: index}
	f := p.fronts[who]
	f.stop()
	n := p.newNode(who, p.listen())
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.PublicListener.Addr().String()})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	f.honest.Store(proxy)
	if role == election.Issuer {
		f.stop = p.run(func(ctx context.Context) error { return issuer.Run(ctx, n) })
	} else {
		f.stop = p.run(func(ctx context.Context) error { return intake.Run(ctx, n) })
	}
}

func (p *Poll) startNodes() {
	p.Network = &record.Network{Version: record.NetworkVersion, Nodes: map[election.Party]record.Address{}}
	var public, peer []net.Listener
	for i := range p.Replicas {
		public, peer = append(public, p.listen()), append(peer, p.listen())
		p.Network.Nodes[election.Party{Role: election.Board, Index: i}] = record.Address{
			Public: "http://" + public[i].Addr().String(), Peer: peer[i].Addr().String(),
		}
	}
	absent := httptest.NewUnstartedServer(http.NotFoundHandler())
	absent.Config.ErrorLog = log.New(io.Discard, "", 0)
	absent.Start()
	p.t.Cleanup(absent.Close)
	for i := range p.Mixers {
		p.Network.Nodes[election.Party{Role: election.Mixer, Index: i}] = record.Address{Peer: absent.Listener.Addr().String()}
	}
	for _, role := range []election.Role{election.Issuer, election.Intake} {
		for i := range p.Cards(role) {
			who := election.Party{Role: role, Index: i}
			p.fronts[who] = &front{stop: func() {}}
			server := httptest.NewServer(p.fronts[who])
			p.t.Cleanup(server.Close)
			p.Network.Nodes[who] = record.Address{Public: server.URL}
		}
	}
	for i := range p.Replicas {
		n := p.newNode(election.Party{Role: election.Board, Index: i}, public[i])
		n.PeerListener, n.DataDir, n.KeyDir = peer[i], p.t.TempDir(), p.t.TempDir()
		p.run(func(ctx context.Context) error { return board.Run(ctx, n, board.Options{}) })
	}
	for who := range p.fronts {
		p.Restart(who.Role, who.Index)
	}
}

func (p *Poll) identity(who election.Party) *node.Identity {
	id, err := node.NewIdentity(p.Election, p.Network, cmp.Or(p.keys[who], p.offline.Key(who.Role, who.Index)), who.Role)
	p.check(err)
	return id
}

func (p *Poll) newNode(who election.Party, public net.Listener) *node.Node {
	n := node.New(p.identity(who), slog.New(slog.DiscardHandler))
	n.PublicListener = public
	return n
}

func (p *Poll) listen() net.Listener {
	listener, err := new(net.ListenConfig).Listen(p.t.Context(), "tcp", "127.0.0.1:0")
	p.check(err)
	return listener
}

// run runs a node until the test ends, or until stop is called.
func (p *Poll) run(role func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := role(ctx); err != nil {
			p.t.Errorf("a node failed: %v", err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	p.t.Cleanup(stop)
	return stop
}

func (p *Poll) post(entry election.Entry) {
	author, _ := p.Author(entry)
	id := p.identity(author)
	_, err := id.Board.Post(p.t.Context(), id.Sign(entry))
	p.check(err)
}

// await waits until the board holds n entries of a kind.
func (p *Poll) await(n int, kind election.Kind) {
	ctx, client := p.t.Context(), p.identity(election.Party{Role: election.Officer}).Board
	_, err := hedge.Retry(ctx, func() ([]*record.Receipt, error) { return client.Entries(ctx, 0, n, kind) })
	p.check(err)
}

func (p *Poll) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}
