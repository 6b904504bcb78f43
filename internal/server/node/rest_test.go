package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// One replica always says that it rests. The node asks on only while the others say so too.
func TestOneReplicaCanNeitherBeginNorProlongARest(t *testing.T) {
	t.Parallel()
	const liar, patience = 2, 20
	p, network := books(t, nil)
	var rested []bool
	for _, restsFor := range []int64{0, 7} { // questions
		for first := range p.Replicas {
			n := New(must(NewIdentity(p.Election, network, p.Key(election.Issuer, 0), election.Issuer)), slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithCancel(t.Context())
			var asked, askedAtRest atomic.Int64
			for i := range p.Replicas {
				server := httptest.NewServer(n.Answer(func(w http.ResponseWriter, r *http.Request) error {
					if n.Rest.Resting() {
						askedAtRest.Add(1)
					}
					if asked.Add(1) == patience {
						cancel()
					}
					return ReplyJSON(w, r, i == liar || asked.Load() <= restsFor)
				}))
				t.Cleanup(server.Close)
				n.peers.Store(election.Party{Role: election.Board, Index: i}, remote.Peer{URL: server.URL, Client: server.Client()})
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
