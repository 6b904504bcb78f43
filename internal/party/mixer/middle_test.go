package mixer_test

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/wait"
)

// A reader asks each partner for one small chunk twenty times a second, so that neither is ever idle.
func TestAReaderCannotKeepAMiddleListOffTheRecord(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2}, Ballots: 2})
	c.StopPoll()
	input, replica := c.Await(1, election.KindAttempt)[0].(*election.Attempt).Input, election.Party{Role: election.Board}
	for _, partner := range c.Identity(replica).Peers(election.Mixer) {
		go func() {
			for wait.Sleep(t.Context(), 50*time.Millisecond) {
				_, _ = record.Call(t.Context(), partner.Client, partner.URL+"/chunk/"+input.String(), nil, election.ChunkSize, time.Second)
			}
		}()
	}
	c.Verify()
	for middle := middleLists(c)[0]; !stores(c, replica, middle); {
		if !wait.Sleep(c.Ctx, 100*time.Millisecond) {
			t.Fatal("the replica never got the middle list")
		}
	}
}
