package mixer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// The board page shows this list under "Waiting for".
func TestTheBoardComesToWaitForTheMixerThatIsDown(t *testing.T) {
	t.Parallel()
	for down := range 3 {
		t.Run(fmt.Sprint(mixtest.Mixer(down)), func(t *testing.T) {
			t.Parallel()
			c := mixtest.New(t, mixtest.Config{Ballots: 3})
			c.Stop(down)
			c.StopPoll()
			c.Await(down, election.KindCompletion)
			awaitOwed(t, c, election.Owed{Party: mixtest.Mixer(down), What: "publish a valid shuffle"})
		})
	}
}

// Each mixer in turn goes as far as it can alone, so the second dies after it has logged the digest of its shares.
func TestTheBoardDoesNotWaitForAMixerWhoseSliceAnotherHoldsUp(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Version: 6, Mixers: 2}, Ballots: 3})
	c.Stop(1)
	c.StopPoll()
	c.Await(1, election.KindCompletion)
	for i, next := range []int{1, 0} {
		c.Stop(1 - next)
		c.Start(next, mixer.Options{})
		c.Await(i+1, election.KindSharesDigest)
	}
	status := awaitOwed(t, c, election.Owed{Party: mixtest.Mixer(1), What: "publish a valid decryption"})
	if slices.ContainsFunc(status.Mixers, func(m boardapi.MixerStatus) bool { return m.Stage == boardapi.StageDecrypted }) {
		t.Errorf("the mixers are %+v", status.Mixers)
	}
}

func awaitOwed(t *testing.T, c *mixtest.Cluster, want election.Owed) *boardapi.Status {
	for wait.Sleep(c.Ctx, 20*time.Millisecond) {
		if status, err := boardapi.AskStatus(c.Ctx, c.Officer.Peer(election.Party{Role: election.Board}), time.Minute); err == nil && slices.Equal(status.WaitingFor, []election.Owed{want}) {
			return status
		}
	}
	t.Fatalf("the board never says that it waits for %s alone", want.Party)
	return nil
}
