package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// maxHealthSize is above the size of any answer from GET /healthz.
const maxHealthSize = 4 << 10

// PublicPeer returns the HTTP client of another node's public listener. Nothing
// proves who answers there, so a caller must authenticate whatever it relies on.
//
// It refuses a certificate that every browser would refuse, for its dates or its
// names. It does not ask who issued it, since members' devices may trust an
// authority that this machine does not.
func (id *Identity) PublicPeer(to election.Party) chunk.Peer {
	if peer, ok := id.publicPeers.Load(to); ok {
		return peer.(chunk.Peer)
	}
	address := id.Network.Nodes[to].Public
	config := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		parsed, err := url.Parse(address)
		if err != nil {
			return err
		}
		if leaf := state.PeerCertificates[0]; time.Now().Before(leaf.NotBefore) || time.Now().After(leaf.NotAfter) {
			return errors.New("its certificate has expired, or is not valid yet")
		}
		return state.PeerCertificates[0].VerifyHostname(parsed.Hostname())
	}}
	peer, _ := id.publicPeers.LoadOrStore(to, chunk.Peer{URL: address, Client: &http.Client{
		Transport: &http.Transport{
			DialContext: record.NewDialer().DialContext, TLSClientConfig: config, TLSHandshakeTimeout: headerTimeout,
			MaxIdleConnsPerHost: 32, IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}})
	return peer.(chunk.Peer)
}

// AskHealth returns what a voter would hear from a node's GET /healthz.
func (id *Identity) AskHealth(ctx context.Context, of election.Party) error {
	peer := id.PublicPeer(of)
	_, err := record.Call(ctx, peer.Client, peer.URL+"/healthz", nil, maxHealthSize, headerTimeout)
	return err
}
