package mixer_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/transport/relay"
	"hustings/internal/util/wait"
)

// The last mixer logs one attempt, and then announces and serves one output after another.
func TestTheLastMixersAnnouncementsCannotFillADisk(t *testing.T) {
	t.Parallel()
	const ballots, liar, victim, lists = 5, 2, 0, 8
	c := mixtest.New(t, mixtest.Config{Ballots: ballots})
	c.Stop(liar)
	c.StopPoll()
	input := c.Close()
	_, data := c.Folders(mixtest.Mixer(liar))
	store, err := chunk.OpenStore(data)
	c.Check(err)
	var report wait.Value[mixerapi.Report]
	c.StartNode(mixtest.Mixer(liar), func(ctx context.Context, n *node.Node) error {
		relay.NewServer(relay.NewSwarm(store, nil)).Peer(n.Private)
		n.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
			wait.Sleep(r.Context(), 10*time.Millisecond)
			_ = json.NewEncoder(w).Encode(report.Load())
		})
		return n.Serve(ctx)
	})
	c.Submit(c.Sign(&election.Attempt{Mixer: liar, Number: 1, Shuffling: election.Shuffling{Position: liar, Input: input.Index, Rows: 4}}))
	stored := 0
	for i := range lists {
		list, err := chunktest.WriteLike(store.Put, input, bytes.Repeat([]byte{byte(i)}, ballots*input.RowSize))
		c.Check(err)
		report.Set(mixerapi.Report{Serial: uint32(i + 1), Released: []mixerapi.Release{{Attempt: 1, Output: list.Index}}})
		// The first list must come. A busy machine can only make the others seem fewer.
		for began := time.Now(); !stores(c, mixtest.Mixer(victim), list) && (i == 0 || time.Since(began) < 500*time.Millisecond); {
			if !wait.Sleep(c.Ctx, 5*time.Millisecond) {
				t.Fatal("the first list was not fetched")
			}
		}
		if stores(c, mixtest.Mixer(victim), list) {
			stored++
		}
	}
	if stored > 4 {
		t.Errorf("%d lists were stored", stored)
	}
}
