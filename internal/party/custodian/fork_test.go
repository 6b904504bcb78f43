package custodian_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

// The board that the custodian reads is the fork here, and one mixer follows the other log.
func TestCustodianStopsWhenAMixerFollowsAnotherLog(t *testing.T) {
	t.Parallel()
	for name, extra := range map[string]int{"a shorter log": -3, "a longer log, whose tiles the board withholds": 500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 4, Custodians: 3}, Ballots: 2})
			c.Stop(0)
			c.Stop(1)
			c.StopPoll()
			other := c.FilesOf(slices.Repeat([][]byte{{0}}, len(c.Entries)+extra))[record.CheckpointFile]
			c.StartNode(mixtest.Mixer(1), func(ctx context.Context, n *node.Node) error {
				n.HandleFunc(keyholder.CheckpointPattern, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(other) })
				return n.Serve(ctx)
			})
			err := standIn(c.Ctx, c, 0, 0)()
			if err == nil || !strings.Contains(err.Error(), "mixer:2 follows a log") || errors.As(err, new(*record.Fork)) != (extra < 0) {
				t.Errorf("got %v", err)
			}
			if votes := c.Await(0, election.KindStandIn); len(votes) > 0 {
				t.Error("the custodian voted")
			}
		})
	}
}
