package mixer_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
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
	const sidesLeft, windows = 2, 12
	sides := []election.Hash{sha256.Sum256(slices.Concat([]byte{sidesLeft}, c.Encode(first), c.Stacks()[0].Partition.Digest()))}
	ask := keyholder.AskReplicas(c.Identity(mixtest.Mixer(0)).Peers(election.Board))
	answerTo := func(box int, sides []election.Hash) (first []byte) {
		_, err := ask(c.Ctx, verifier.SumsRequest{Box: box, Sides: sides, Limit: 1 << 20, Timeout: time.Minute}, func(answer []byte) (bool, error) {
			first = answer
			return true, nil
		})
		c.Check(err)
		return first
	}
	if answer := answerTo(0, sides); len(answer) != 1+windows*first.Output.RowSize {
		t.Errorf("the answer has %d bytes", len(answer))
	}
	for box, sides := range map[int][]election.Hash{-1: sides, 1: sides, 0: nil} {
		if answerTo(box, sides) != nil {
			t.Errorf("box %d has sums for %d sides", box, len(sides))
		}
	}
}
