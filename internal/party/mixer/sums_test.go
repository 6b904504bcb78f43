package mixer_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

// A mixer that gets no sums weighs in full and says nothing, so this asks for those of the first list again.
func TestAReplicaServesSums(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2}, Ballots: 1024})
	c.StopPoll()
	wantOrder(t, c.Verify(), "mixer:1", "mixer:2")
	first := c.Await(2, election.KindCompletion)[0].(*election.Completion)
	const sidesLeft, windows = 2, 13
	sides := []election.Hash{sha256.Sum256(append([]byte{sidesLeft}, c.Encode(first)...))}
	ask := keyholder.AskReplicas(c.Identity(mixtest.Mixer(0)))
	answer, err := ask(c.Ctx, 0, sides, 1<<20, time.Minute)
	if err != nil || len(answer) != 1+windows*first.Output.RowSize {
		t.Errorf("the answer has %d bytes: %v", len(answer), err)
	}
	for box, sides := range map[int][]election.Hash{-1: sides, 1: sides, 0: nil} {
		if _, err := ask(c.Ctx, box, sides, 1<<20, time.Minute); err == nil {
			t.Errorf("box %d has sums for %d sides", box, len(sides))
		}
	}
}
