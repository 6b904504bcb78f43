package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

// One replica always says that it rests. The node asks on only while the others say so too.
func TestOneReplicaCanNeitherBeginNorProlongARest(t *testing.T) {
	t.Parallel()
	const liar, patience = 2, 20
	p := electiontest.New(t, electiontest.Config{Replicas: 5})
	var rested []bool
	for _, restsFor := range []int64{0, 7} { // questions
		for first := range p.Replicas {
			n := New(identityAmong(p, new(addressbook.Network), election.Issuer), slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithCancel(t.Context())
			var asked, askedAtRest atomic.Int64
			for i := range p.Replicas {
				server := httptest.NewUnstartedServer(n.Answer(func(w http.ResponseWriter, r *http.Request) error {
					if n.Rest.Resting() {
						askedAtRest.Add(1)
					}
					if asked.Add(1) == patience {
						cancel()
					}
					return ReplyJSON(w, r, i == liar || asked.Load() <= restsFor)
				}))
				server.TLS = identity.PinnedTLS(must(identity.KeyCertificate(p.Key(election.Board, i), p.Fingerprint())), func(*tls.ConnectionState) error { return nil })
				server.StartTLS()
				t.Cleanup(server.Close)
				n.Network.Nodes[election.Party{Role: election.Board, Index: i}] = addressbook.Address{Peer: server.Listener.Addr().String()}
			}
			n.restWith(ctx, first)
			cancel()
			if asked.Load() > restsFor+2 || restsFor == 0 && askedAtRest.Load() > 0 || n.Rest.Resting() {
				t.Errorf("the board rested for %d questions, and the node asked %d from replica %d on, %d of them at rest", restsFor, asked.Load(), first, askedAtRest.Load())
			}
			rested = append(rested, askedAtRest.Load() > 0)
		}
	}
	if !slices.Contains(rested, true) {
		t.Error("the node never rests")
	}
}
