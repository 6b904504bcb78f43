// Package identity holds a party's place in the manifest, with its connections to the others and what it
// has heard of their moves and fronts. It listens on no port: package node does that for a party that stays online.
//
// Parties reach one another over TLS 1.3, and each side proves a signing key
// that the manifest pins. No certificate authority, name or date plays a part.
package identity

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// Limits on every listener, which its clients also keep to.
const (
	HeaderTimeout = 10 * time.Second
	IdleTimeout   = 2 * time.Minute
	MaxHeaderSize = 16 << 10
)

// Identity is a party in an election, able to reach the others. It is safe for
// concurrent use.
type Identity struct {
	Election *election.Election
	// Network is the address book as it was at the start. Addresses follows the parties that move.
	Network *addressbook.Network
	Key     *partykey.Key
	Self    election.Party
	// Board is the party's client of the replicas.
	Board *boardapi.Client
	// FrontName is set if this is not the party Self, but one of its fronts.
	FrontName string
	// Link is a claim front's client of its issuer.
	Link remote.Peer
	// Rest lasts while the board has nothing to do. A replica sets its own, and the other nodes hear of it.
	Rest wait.Rest

	issuer             atomic.Pointer[url.URL] // where Link leads
	rosters            rosters
	certificate        tls.Certificate
	peers, publicPeers sync.Map
	probes             sync.Map // a *probe for each party
	book               addressBook
	// meeting is set in a round, and has the connections.
	meeting *Identity
}

// New finds the party that key is in an election, which must have role.
func New(e *election.Election, network *addressbook.Network, key *partykey.Key, role election.Role) (*Identity, error) {
	self, err := key.As(e, role)
	if err != nil {
		return nil, err
	}
	for _, listener := range []election.Role{election.Board, election.Mixer} {
		for i := range e.Cards(listener) {
			if p := (election.Party{Role: listener, Index: i}); network.Nodes[p].Peer == "" {
				return nil, fmt.Errorf("the address book has no peer address for %s", p)
			}
		}
	}
	return newIdentity(e, network, key, self, pkix.Name{CommonName: e.Fingerprint()})
}

func newIdentity(e *election.Election, network *addressbook.Network, key *partykey.Key, self election.Party, subject pkix.Name) (*Identity, error) {
	certificate, err := keyCertificate(key, subject)
	if err != nil {
		return nil, err
	}
	id := &Identity{Election: e, Network: network, Key: key, Self: self, certificate: certificate}
	id.rosters.byParty = map[election.Party]addressbook.Roster{}
	id.Board = boardapi.NewClient(e, id.Peers(election.Board))
	id.Board.Home = self.Index
	if self.Role == election.Intake {
		id.Board.Home += len(e.Issuers) + len(e.Replicas)/2 // The first of each role, often the busiest, get different replicas.
	}
	return id, nil
}

// Sign returns an entry under the party's signature.
func (id *Identity) Sign(entry election.Entry) []byte {
	return id.Election.Sign(entry, id.Key.Signing())
}

// KeyCertificate returns the certificate with which a party proves its signing key. One key may
// serve several manifests, so the certificate gives the fingerprint of the election, once there is one.
func KeyCertificate(key *partykey.Key, fingerprint string) (tls.Certificate, error) {
	return keyCertificate(key, pkix.Name{CommonName: fingerprint})
}

func keyCertificate(key *partykey.Key, subject pkix.Name) (tls.Certificate, error) {
	template := &x509.Certificate{Subject: subject}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Signing().Public(), key.Signing())
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Signing()}, err
}

// PinnedTLS makes each side prove a signing key, and lets check refuse the other's.
func PinnedTLS(own tls.Certificate, check func(*tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		ClientAuth:   tls.RequireAnyClientCert,
		// The pinned key below takes the place of a chain of certificates.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            func(state tls.ConnectionState) error { return check(&state) },
	}
}

// ProvedKey returns the signing key that the other side has proved, or zeros.
func ProvedKey(state *tls.ConnectionState) (proved election.PublicKey) {
	if state != nil && len(state.PeerCertificates) > 0 {
		key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		copy(proved[:], key)
	}
	return proved
}

// TLS is PinnedTLS under this party's own key.
func (id *Identity) TLS(check func(*tls.ConnectionState) error) *tls.Config {
	return PinnedTLS(id.certificate, check)
}

// tlsConfig accepts the parties for which allow is true, as client or server.
func (id *Identity) tlsConfig(allow func(election.Party) bool) *tls.Config {
	return id.TLS(func(state *tls.ConnectionState) error { return id.CheckParty(state, allow) })
}

// CheckParty refuses the other side unless it has proved the key of a party of this election for which allow is true.
func (id *Identity) CheckParty(state *tls.ConnectionState, allow func(election.Party) bool) error {
	if p, ok := id.partyOf(ProvedKey(state)); !ok || !allow(p) {
		return errors.New("the other side's key is not the one that the manifest pins")
	}
	return id.CheckElection(state.PeerCertificates[0].Subject.CommonName)
}

// ErrOtherElection says that a node works under another manifest, as after the officer has made a new one.
var ErrOtherElection = errors.New("it runs another election")

// CheckElection refuses a fingerprint that another node has given, unless it is this election's.
func (id *Identity) CheckElection(fingerprint string) error {
	if fingerprint != id.Election.Fingerprint() {
		return fmt.Errorf("%w, %.39q", ErrOtherElection, fingerprint)
	}
	return nil
}

func (id *Identity) partyOf(key election.PublicKey) (election.Party, bool) {
	p, ok := id.Election.Find(key)
	return p, ok && key != election.PublicKey{}
}

// Caller returns the party that sent a request to the peer listener.
func (id *Identity) Caller(r *http.Request) (election.Party, bool) {
	return id.partyOf(ProvedKey(r.TLS))
}

// Dial opens an authenticated connection to a party's peer listener.
func (id *Identity) Dial(ctx context.Context, to election.Party) (net.Conn, error) {
	if id.meeting != nil {
		return id.meeting.Dial(ctx, id.inMeeting(to))
	}
	unread := id.findClub() // The ports that are known may still work.
	plain, address := id.peerDialer(to)
	dialer := tls.Dialer{
		NetDialer: plain,
		Config:    id.tlsConfig(func(p election.Party) bool { return p == to }),
	}
	dialer.Config.ServerName = id.Network.Nodes[to].ServerName
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		id.suspectMove()
		return nil, fmt.Errorf("%s: %w", to, errors.Join(err, unread))
	}
	return conn, nil
}

// Peer returns the HTTP client of a party's peer listener. It speaks HTTP/1.1,
// so bulk data never delays a small request on a shared connection.
func (id *Identity) Peer(to election.Party) remote.Peer {
	if id.meeting != nil {
		return below(id.Election, id.meeting.Peer(id.inMeeting(to)))
	}
	client := func() *http.Client {
		return &http.Client{CheckRedirect: remote.NoRedirect, Transport: &http.Transport{
			DialTLSContext:      func(ctx context.Context, _, _ string) (net.Conn, error) { return id.Dial(ctx, to) },
			MaxIdleConnsPerHost: 128,
			IdleConnTimeout:     IdleTimeout / 2,
			DisableCompression:  true,
		}}
	}
	peer, _ := id.peers.LoadOrStore(to, remote.Peer{
		Name:   to.String(),
		URL:    "https://" + id.Network.Nodes[to].Peer, // This is only a name: Dial knows where the party is now.
		Mixer:  to.Role == election.Mixer,
		Client: client(), Urgent: client(),
	})
	return peer.(remote.Peer)
}

// Peers returns Peer for every party of a role, in order, this one included.
func (id *Identity) Peers(role election.Role) []remote.Peer {
	peers := make([]remote.Peer, len(id.Election.Cards(role)))
	for i := range peers {
		peers[i] = id.Peer(election.Party{Role: role, Index: i})
	}
	return peers
}

// ChunkPeers returns the other parties that serve chunks: replicas and mixers.
func (id *Identity) ChunkPeers() []remote.Peer {
	var peers []remote.Peer
	for _, role := range []election.Role{election.Board, election.Mixer} {
		for i, peer := range id.Peers(role) {
			if (election.Party{Role: role, Index: i}) != id.Self {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
