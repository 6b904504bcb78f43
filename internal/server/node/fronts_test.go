package node

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/partykey"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

// identityAmong returns the first party of a role. Each replica and mixer that the address book lacks gets an address that is never dialled.
func identityAmong(p *electiontest.Poll, network *addressbook.Network, role election.Role) *Identity {
	nodes := map[election.Party]addressbook.Address{}
	for _, listener := range []election.Role{election.Board, election.Mixer} {
		for i := range p.Cards(listener) {
			nodes[election.Party{Role: listener, Index: i}] = addressbook.Address{Peer: "unused.invalid:1"}
		}
	}
	maps.Copy(nodes, network.Nodes)
	return must(identity.New(p.Election, &addressbook.Network{Nodes: nodes}, p.Key(role, 0), role))
}

// replicaWithFronts returns a replica that knows one front of each of two intake nodes, and a request from each front.
func replicaWithFronts(t *testing.T, network *addressbook.Network) (*Node, []*http.Request) {
	p := electiontest.New(t, electiontest.Config{Intakes: 2})
	id := identityAmong(p, network, election.Board)
	var requests []*http.Request
	for i := range p.Intakes {
		party, key := election.Party{Role: election.Intake, Index: i}, partykey.Generate("a")
		fronts := []addressbook.Front{{Name: "a", Key: key.Card().SigningKey}}
		roster, err := id.Roster(party).With(p.Election, fronts, p.Key(election.Intake, i).Signing(), time.Now())
		if err := errors.Join(err, id.HearRosters(roster)); err != nil {
			t.Fatal(err)
		}
		request := httptest.NewRequest(http.MethodPost, "/submit", nil)
		request.ContentLength = boardapi.MaxSubmissionSize
		certificate := &x509.Certificate{PublicKey: key.Signing().Public(), Subject: pkix.Name{Organization: []string{party.String()}}}
		request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}
		requests = append(requests, request)
	}
	return New(id, slog.New(slog.DiscardHandler)), requests
}

// One group's front holds ever more submissions open, until it is refused. The other group is then still served.
func TestQuotaIsByGroup(t *testing.T) {
	n, from := replicaWithFronts(t, new(addressbook.Network))
	held, othersServed := 0, false
	n.Private.HandleFunc("POST /submit", func(w http.ResponseWriter, r *http.Request) {
		if r == from[1] {
			othersServed = true
			return
		}
		held++
		if errors.Is(n.servePeer(w, r), errOverQuota) && n.servePeer(w, from[1]) != nil {
			t.Error("the other group was refused")
		}
	})
	if err := n.servePeer(httptest.NewRecorder(), from[0]); err != nil || held != 2 || !othersServed {
		t.Errorf("%v, with %d submissions held", err, held)
	}
}

// The first connection leads to a front that never answers.
func TestHealthPassesASilentFront(t *testing.T) {
	var (
		n     *Node
		first atomic.Value
	)
	group := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first.CompareAndSwap(nil, r.RemoteAddr)
		if first.Load() == r.RemoteAddr {
			<-r.Context().Done()
		}
		w.Header().Set(identity.ElectionHeader, n.Election.Fingerprint())
	}))
	party, address := election.Party{Role: election.Intake}, addressbook.Address{Public: "https://" + group.Listener.Addr().String()}
	n, _ = replicaWithFronts(t, &addressbook.Network{Nodes: map[election.Party]addressbook.Address{party: address}})
	group.EnableHTTP2 = true
	group.StartTLS()
	defer group.Close()
	if err := n.AskHealth(t.Context(), party); err != nil {
		t.Error(err)
	}
}

// An issuer that has just started is not healthy until others have reached it, so its balancer must not wait for its health.
func TestAliveIgnoresHealth(t *testing.T) {
	n, _ := replicaWithFronts(t, new(addressbook.Network))
	n.Health = func() error { return errNoBoard }
	if err := n.alive(); err != nil {
		t.Error(err)
	}
	n.FrontName = "a"
	if n.alive() == nil {
		t.Error("a front that nobody has admitted is alive")
	}
	n.admitted.Store(true)
	n.Self.Role = election.Intake
	for _, up := range []bool{true, false} {
		n.boardUp.Store(up)
		if err := n.alive(); (err == nil) != up {
			t.Errorf("a ballot front reaches the board: %v, and its balancer hears %v", up, err)
		}
	}
}
