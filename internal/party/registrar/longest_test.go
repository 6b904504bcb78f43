package registrar_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// Only the replica that gave the officer a receipt has its checkpoint yet, and it answers last.
// A registrar that stopped at a majority would miss the amendment, and hold back the new codes.
func TestTheLastReplicaIsHeard(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{Replicas: 3})
	c.Open()
	for i := range c.Replicas {
		files, delay := c.FilesOf(c.Entries[:len(c.Entries)-1]), time.Duration(0)
		if i == 0 {
			files = c.FilesOf(c.Entries)
			delay = 200 * time.Millisecond
		}
		c.StartNode(election.Party{Role: election.Board, Index: i}, func(ctx context.Context, n *node.Node) error {
			n.Private.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(delay)
				files.ServeHTTP(w, r)
			})
			return n.Serve(ctx)
		})
	}
	got := registrar.LongestLog(t.Context(), c.Identity(election.Party{Role: election.Registrar}), time.Minute)
	if got != int64(len(c.Entries)) {
		t.Errorf("it saw %d of %d entries", got, len(c.Entries))
	}
}
