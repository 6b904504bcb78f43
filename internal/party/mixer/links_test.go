package mixer_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/util/wait"
)

func stores(c *mixtest.Cluster, party election.Party, list election.Blob) bool {
	_, data := c.Folders(party)
	_, err := chunk.Folder(data).Get(c.Ctx, list.Index)
	return err == nil
}

func TestACheatInTheMiddleIsNamedAndRedone(t *testing.T) {
	for _, stage := range []mixer.Stage{mixer.Shuffle, mixer.Proof} {
		for _, cheat := range []int{1, 2} {
			t.Run(fmt.Sprint(stage, cheat), func(t *testing.T) {
				t.Parallel()
				c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 5}, Ballots: 7, Options: map[int]mixer.Options{cheat: cheating(stage, 1)}})
				c.StopPoll()
				report := c.VerifyEveryLink()
				wantOrder(t, report, "mixer:1", "mixer:2", "mixer:3", "mixer:4", "mixer:5")
				if len(report.Rejected) != 1 || report.Rejected[0].Party != mixtest.Mixer(cheat).String() {
					t.Errorf("rejected: %v", report.Rejected)
				}
			})
		}
	}
}

// stalled never finishes a proof.
type stalled struct{ mixer.Prover }

func (stalled) Prove(ctx context.Context, _ shuffling.Task, _ *shuffling.Output, _ lists.Work) (*chunk.Memory, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

var stalling = mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return stalled{Prover: honest} }}

// waitingFirst returns a cluster whose first mixer has logged its shuffle, and whose
// second, which is stopped, has not.
func waitingFirst(t *testing.T, mixers int, deadline int64) *mixtest.Cluster {
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: mixers}, Ballots: 5, DeadlineSeconds: deadline, Options: map[int]mixer.Options{1: stalling}})
	c.StopPoll()
	for n := 1; !slices.ContainsFunc(c.Await(n, election.KindCompletion), func(e election.Entry) bool { return e.(*election.Completion).Mixer == 0 }); n++ {
		continue
	}
	c.Stop(1)
	return c
}

func TestEveryListIsOnTheBoardAndPassesAloneBeforeTheResult(t *testing.T) {
	t.Parallel()
	start := make(chan struct{})
	wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return delayed{honest, start} }}
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 5}, Ballots: 9, Options: map[int]mixer.Options{0: wrap}})
	c.StopPoll()
	for _, entry := range c.Await(5, election.KindCompletion) {
		if done := entry.(*election.Completion); done.Role != shuffle.Alone || !stores(c, election.Party{Role: election.Board}, done.Output) {
			t.Errorf("the shuffle of mixer %d is logged as half of a pair, or without its list", done.Mixer+1)
		}
	}
	close(start)
	c.VerifyEveryLink()
}

// The first mixer releases its output and logs nothing. The second cheats on that list.
func TestAShuffleIsLoggedOnlyAfterItsInput(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5, Options: map[int]mixer.Options{0: stalling, 1: cheating(mixer.Shuffle, 1)}})
	c.StopPoll()
	var report mixerapi.Report
	for report.Entry == nil && wait.Sleep(c.Ctx, 10*time.Millisecond) {
		report, _ = mixerapi.Ask(c.Ctx, c.Officer.Peer(mixtest.Mixer(1)), time.Minute) // It is asked again.
	}
	brief, cancel := context.WithTimeout(c.Ctx, 2*time.Second)
	defer cancel()
	if _, err := c.Officer.Board.Post(brief, report.Entry); err == nil || len(c.Await(0, election.KindCompletion)) > 0 {
		t.Fatal("the board logged a shuffle of a list that is not on the record")
	}
	c.Stop(0)
	c.Start(0, mixer.Options{})
	c.Verify()
}
