package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/hedge"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// place is an election of one replica and one mixer, at peer listeners on loopback.
type place struct {
	t       *testing.T
	poll    *electiontest.Poll
	network *record.Network
	peers   map[election.Role]net.Listener
}

func newPlace(t *testing.T) *place {
	t.Parallel()
	p := &place{t, electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1}), &record.Network{Nodes: map[election.Party]record.Address{}}, map[election.Role]net.Listener{}}
	for _, role := range []election.Role{election.Board, election.Mixer} {
		p.peers[role] = must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { p.peers[role].Close() })
		p.network.Nodes[election.Party{Role: role}] = record.Address{Peer: p.peers[role].Addr().String()}
	}
	return p
}

// node returns the first node of a role, with a public URL.
func (p *place) node(role election.Role, public string) *Node {
	who := election.Party{Role: role}
	p.network.Nodes[who] = record.Address{Public: public, Peer: p.network.Nodes[who].Peer}
	n := New(must(NewIdentity(p.poll.Election, p.network, p.poll.Key(role, 0), role)), slog.New(slog.DiscardHandler))
	n.KeyDir, n.PeerListener = p.t.TempDir(), p.peers[role]
	return n
}

func (p *place) serve(n *Node, front Front) (stop func()) {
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
	body, err := record.Call(context.Background(), http.DefaultClient, "http://"+listener.Addr().String()+path, nil, 1<<20, time.Minute)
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
		_, err := record.Call(t.Context(), peer.Client, peer.URL+"/healthz", nil, 100, time.Minute)
		return err
	}
	officer := func() *Identity { return p.node(election.Officer, "").Identity }
	if err := ask(officer(), board); err != nil {
		t.Fatal(err)
	}
	stranger := officer()
	stranger.certificate = must(NewIdentity(other.Election, p.network, other.Key(election.Officer, 0), election.Officer)).certificate
	if ask(stranger, board) == nil {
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
	if p.await("the warning", warning.seen.Load); !serves(old) {
		t.Error("a half-written renewal ended the old certificate")
	}
	must(0, os.WriteFile(file, renewed, 0o600))
	p.await("the renewal", func() bool { return serves(renewed) })
}

// authority is an ACME server for one order. It signs only after it has met the
// challenge's certificate at the node's listener.
type authority struct {
	*httptest.Server
	root    tls.Certificate
	target  atomic.Pointer[Node]
	proved  atomic.Bool
	chain   atomic.Value
	signed  atomic.Int32
	rootPEM []byte
}

const acmeHost = "vote.club.example"

func newAuthority(t *testing.T) *authority {
	a := &authority{rootPEM: must(selfsigned.New("authority.example"))}
	a.root = must(tls.X509KeyPair(a.rootPEM, a.rootPEM))
	a.Server = httptest.NewServer(a)
	t.Cleanup(a.Close)
	return a
}

func (a *authority) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Replay-Nonce", rand.Text())
	w.Header().Set("Location", a.URL+"/order")
	authorised, order := "pending", "pending"
	if a.proved.Load() {
		authorised, order = "valid", "ready"
	}
	reply := func(status int, format string, args ...any) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, strings.ReplaceAll(fmt.Sprintf(format, args...), "@", a.URL+"/"))
	}
	const orderForm = `{"status":%q, "authorizations":["@authz"], "finalize":"@finalize", "certificate":"@certificate"}`
	switch r.URL.Path {
	case "/":
		reply(http.StatusOK, `{"newNonce":"@nonce", "newAccount":"@account", "newOrder":"@new-order"}`)
	case "/account":
		reply(http.StatusCreated, `{"status":"valid"}`)
	case "/new-order":
		reply(http.StatusCreated, orderForm, order)
	case "/order":
		reply(http.StatusOK, orderForm, order)
	case "/authz":
		reply(http.StatusOK, `{"status":%q, "identifier":{"type":"dns","value":%q}, "challenges":[{"type":"tls-alpn-01","url":"@challenge","token":"t"}]}`, authorised, acmeHost)
	case "/challenge":
		shown, err := handshake(a.target.Load().PublicListener, &tls.Config{ServerName: acmeHost, NextProtos: []string{acme.ALPNProto}, InsecureSkipVerify: true})
		a.proved.Store(err == nil && len(shown.UnhandledCriticalExtensions) == 1 && shown.VerifyHostname(acmeHost) == nil)
		reply(http.StatusOK, `{"status":"processing"}`)
	case "/finalize":
		a.sign(r.Body)
		reply(http.StatusOK, orderForm, "valid")
	case "/certificate":
		_, _ = w.Write(a.chain.Load().([]byte))
	}
}

func (a *authority) sign(body io.Reader) {
	var message struct{ Payload, CSR string }
	must(0, json.NewDecoder(body).Decode(&message))
	must(0, json.Unmarshal(must(base64.RawURLEncoding.DecodeString(message.Payload)), &message))
	request := must(x509.ParseCertificateRequest(must(base64.RawURLEncoding.DecodeString(message.CSR))))
	template := &x509.Certificate{DNSNames: request.DNSNames, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 3, 0)}
	der := must(x509.CreateCertificate(rand.Reader, template, a.root.Leaf, request.PublicKey, a.root.PrivateKey))
	a.chain.Store(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	a.signed.Add(1)
}

func TestACMEGetsOneCertificateAndKeepsIt(t *testing.T) {
	p, a, keys := newPlace(t), newAuthority(t), t.TempDir()
	for range 2 {
		n := p.node(election.Issuer, "https://"+acmeHost)
		n.KeyDir = keys
		a.target.Store(n)
		stop := p.serve(n, Front{Listen: "127.0.0.1:0", ACME: true, ACMEDirectory: a.URL + "/"})
		p.await("an order that no voter prompted", func() bool { return a.signed.Load() > 0 })
		if _, err := handshake(n.PublicListener, trusting(a.chain.Load().([]byte), acmeHost)); err != nil {
			t.Fatal(err)
		}
		if _, err := handshake(n.PublicListener, &tls.Config{ServerName: "other.example", InsecureSkipVerify: true}); err == nil {
			t.Error("the node has a certificate for another host")
		}
		p.await("the stored certificate", func() bool {
			_, err := os.Stat(filepath.Join(keys, acmeFolder, acmeHost))
			return err == nil
		})
		stop()
	}
	if n := a.signed.Load(); n != 1 {
		t.Errorf("the authority signed %d certificates, want 1", n)
	}
}
