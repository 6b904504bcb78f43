package checklist

import (
	"crypto/sha256"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

// Four fronts take turns at one address, and only the last changes the page.
func TestEachFrontIsChecked(t *testing.T) {
	fronts := []string{"a", "b", "c", "d"}
	var visits atomic.Int64
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			turn := (visits.Add(1) - 1) % 4
			w.Header().Set(node.FrontHeader, fronts[turn])
			servePage(w, []string{"right", "right", "right", "wrong"}[turn])
		}
	}))
	defer host.Close()
	e := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) { m.Page = sha256.Sum256([]byte("right")) }}).Election
	if found := checkEachFront(t.Context(), new(net.Dialer), host.URL+"/", site.Expected{Election: e}, fronts); found.State != site.Changed {
		t.Errorf("got %+v after %d visits", found, visits.Load())
	}
}

// An issuer has two fronts, and its URL leads only to the first.
func TestASilentFrontIsListed(t *testing.T) {
	group := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(node.FrontHeader, "a") }))
	defer group.Close()
	p := electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1})
	key := p.Key(election.Issuer, 0)
	id, err := identity.New(p.Election, &addressbook.Network{Nodes: map[election.Party]addressbook.Address{
		first(election.Board):  {Peer: group.Listener.Addr().String()},
		first(election.Mixer):  {Peer: group.Listener.Addr().String()},
		first(election.Issuer): addressbook.Address{Public: group.URL}.Signed(election.Issuer, key.Signing()),
	}}, key, election.Issuer)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b"} {
		t.Chdir(t.TempDir())
		if err := id.AddFront(name, node.Files{Manifest: "m", Network: "n", KeyDir: "k"}); err != nil {
			t.Fatal(err)
		}
	}
	var prober Prober
	prober.Once(t.Context(), id)
	text := (&Facts{Election: p.Election, Probes: prober.Latest()}).List().String()
	if !strings.Contains(text, "the fronts of issuer:1: a is up, b DOES NOT ANSWER") {
		t.Error(text)
	}
}

func TestAnIssuerThatServesNobodyIsNoHost(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
		m.Issuers[0].Name = m.Intakes[0].Name
		m.BallotsOnly = []string{m.Intakes[0].Name}
	}})
	signed := addressbook.Address{Public: "http://127.0.0.1:1"}.Signed(election.Issuer, p.Key(election.Issuer, 0).Signing())
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{first(election.Issuer): signed}}
	if hosts := new(Prober).noteAddresses(p.Election, network); len(hosts) > 0 {
		t.Errorf("the hosts are %+v", hosts)
	}
}
