package identity

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// MaxHealthSize is above the size of any answer from GET /healthz.
const MaxHealthSize = 4 << 10

// A connection that is silent for pingAfter is pinged, and given up if it stays so for pingTimeout.
const pingAfter, pingTimeout = time.Second, 4 * time.Second

// PublicPeer returns the HTTP client of another node's public listener. Nothing
// proves who answers there, so a caller must authenticate whatever it relies on.
func (id *Identity) PublicPeer(to election.Party) remote.Peer {
	if id.meeting != nil {
		return below(id.Election, id.meeting.PublicPeer(id.inMeeting(to)))
	}
	listed := id.Addresses().Nodes[to]
	return id.publicPeerAt(to, listed.Public, listed.Unapproved())
}

func (id *Identity) publicPeerAt(to election.Party, address string, unapproved bool) remote.Peer {
	if peer, ok := id.publicPeers.Load(to); ok && peer.(remote.Peer).URL == address {
		return peer.(remote.Peer)
	}
	config := remote.AnyAuthority(address)
	config.NextProtos = nodeProtocols()
	dial := id.PublicDialer(to, unapproved).DialContext
	if id.Self.Role == election.Issuer { // No claim is answered until issuers reach one another.
		dial = overload.Insistent(dial)
		config.NextProtos = append(config.NextProtos, directProtocol)
	}
	peer := remote.Peer{URL: address, Client: &http.Client{
		Transport: &http.Transport{
			DialContext: dial, TLSClientConfig: config, TLSHandshakeTimeout: HeaderTimeout,
			MaxIdleConnsPerHost: 32, IdleConnTimeout: IdleTimeout / 2, DisableCompression: true,
			// A crowded node takes few new connections. One that speaks HTTP/2 carries every request, and outlives those that time out.
			ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		},
		CheckRedirect: remote.NoRedirect,
	}}
	id.publicPeers.Store(to, peer)
	return peer
}

func nodeProtocols() []string { return []string{"h2", "http/1.1", overload.NodeProtocol} }

// Visit calls use with a client of a node's public URL. It comes as a member does: on a new connection, which waits at the gate.
func (id *Identity) Visit(_ context.Context, to election.Party, use func(remote.Peer) error) error {
	listed := id.Addresses().Nodes[to]
	transport := &http.Transport{
		DialContext: id.PublicDialer(to, listed.Unapproved()).DialContext, TLSClientConfig: remote.AnyAuthority(listed.Public),
		TLSHandshakeTimeout: HeaderTimeout, ForceAttemptHTTP2: true, IdleConnTimeout: hedge.RoundTime,
	}
	defer transport.CloseIdleConnections()
	return use(remote.Peer{URL: listed.Public, Client: &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect}})
}

// OperatorClient returns a client for public URLs that passes a full gate as a node does, since operators need a status most in an outage.
func OperatorClient(guard remote.Guard) *http.Client {
	return &http.Client{CheckRedirect: remote.NoRedirect, Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: overload.Insistent(guard.DialContext), TLSClientConfig: &tls.Config{NextProtos: nodeProtocols()},
		TLSHandshakeTimeout: HeaderTimeout, IdleConnTimeout: IdleTimeout / 2,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}}
}

// AskHealth returns what a voter would hear from a node's GET /healthz.
func (id *Identity) AskHealth(ctx context.Context, of election.Party) error {
	_, err := id.askNode(ctx, of, id.PublicPeer(of).Client.Transport.(*http.Transport), "/healthz")
	return err
}

// askNode is not deceived by a node of another election, or by a web server that says yes to everything.
func (id *Identity) askNode(ctx context.Context, of election.Party, lasting *http.Transport, path string) ([]byte, error) {
	peer := id.PublicPeer(of)
	ask := func(ctx context.Context, transport http.RoundTripper) ([]byte, error) {
		client := &http.Client{Transport: sameElection{id, transport}, CheckRedirect: remote.NoRedirect}
		return remote.Call(ctx, client, peer.URL+path, nil, MaxHealthSize, HeaderTimeout)
	}
	if len(id.Roster(of).Fronts) == 0 {
		return ask(ctx, lasting)
	}
	// The lasting connection leads to one front. If that one has died or is silent, a new connection leads to another.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fresh := lasting.Clone()
	fresh.DisableKeepAlives = true
	ways := []http.RoundTripper{lasting, fresh, fresh}
	type reply struct {
		body    []byte
		refusal error
	}
	first, _, err := hedge.Do(ctx, hedge.NewPool(len(ways), hedge.LeastHedge, hedge.LeastHedge), 0, func(way int) (reply, error) {
		body, err := ask(ctx, ways[way])
		if errors.As(err, new(*remote.Problem)) {
			return reply{refusal: err}, nil
		}
		return reply{body: body}, err
	})
	return first.body, cmp.Or(err, first.refusal)
}

type sameElection struct {
	id   *Identity
	next http.RoundTripper
}

func (s sameElection) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := s.id.CheckAnswer(response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// CheckAnswer refuses an answer to GET /healthz unless it says that it is from a node of this election.
func (id *Identity) CheckAnswer(response *http.Response) error {
	if fingerprint := response.Header.Get(ElectionHeader); fingerprint != "" {
		return id.CheckElection(fingerprint)
	}
	return fmt.Errorf("something other than the node answers, with status %d", response.StatusCode)
}
