package custodian_test

import (
	"strings"
	"testing"
	"time"

	"hustings/internal/party/custodian"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/cheat"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// One mixer is lost at the close, and the papers are late. The chain is finished at once, and then everyone waits,
// through a mixer's restart, until the papers are in.
func TestStandInUnderTheSeal(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 4, Custodians: 1, Edit: electiontest.TakePaper}, Ballots: 2})
	c.Stop(3)
	c.StopPoll()
	c.Await(3, election.KindCompletion)
	if err := newStandIn(c, 0, 0).Run(c.Ctx); err == nil || !strings.Contains(err.Error(), "has shuffled") || len(c.Await(0, election.KindStandIn)) > 0 {
		t.Fatalf("for a mixer that only waits, it gave %v, or it voted", err)
	}
	if err := newStandIn(c, 0, 3).Run(c.Ctx); err == nil || !strings.Contains(err.Error(), "still sealed") {
		t.Fatalf("for the lost mixer, it gave %v", err)
	}
	for {
		status, err := officer.Status(c.Ctx, c.Officer)
		c.Check(err)
		if status.CountRests && status.WaitingFor[0].What == election.OwesMarks {
			if status.Mixers[3].Stage == boardapi.StageDecrypted {
				t.Error("the status says that the lost mixer has decrypted sealed ballots")
			}
			break
		}
		wait.Sleep(c.Ctx, 20*time.Millisecond)
	}
	c.Stop(0)
	c.Start(0, mixer.Options{})

	c.Close()
	closed := len(c.Entries)
	c.Mark(2)
	c.PostPapers(electiontest.Pile(0, 1, 3))
	for _, raw := range c.Entries[closed:] {
		if early := c.Await(0, election.KindUnseal); len(early) > 0 {
			t.Fatal("the ballots were unsealed before the papers")
		}
		c.Submit(raw)
	}
	c.Await(1, election.KindUnseal)
	c.Check(newStandIn(c, 0, 3).Run(c.Ctx))
	if report := c.Verify(); report.OnPaper != 1 {
		t.Errorf("%d voted on paper", report.OnPaper)
	}
}

func TestAStandInDecryptsIfTheBallotsAreUnsealedWhileItRuns(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 4, Custodians: 1, Edit: electiontest.TakePaper}, Ballots: 2})
	c.Stop(3)
	c.StopPoll()
	c.Await(3, election.KindCompletion)
	run := newStandIn(c, 0, 3)
	run.Approve = func(custodian.Poll) error {
		c.Close()
		closed := len(c.Entries)
		c.Mark(2)
		c.PostPapers(electiontest.Pile(0, 1, 3))
		for _, raw := range c.Entries[closed:] {
			c.Submit(raw)
		}
		c.Await(1, election.KindUnseal)
		return nil
	}
	c.Check(run.Run(c.Ctx))
	c.Verify()
}

func TestACheatCannotKeepTheCustodiansOutUnderTheSeal(t *testing.T) {
	t.Parallel()
	liar := new(cheat.Cheat)
	for range 1000 { // as many attempts as the log takes
		liar.Arm(mixer.Shuffle)
	}
	c := mixtest.New(t, mixtest.Config{
		Config: electiontest.Config{Mixers: 4, Custodians: 1, Edit: electiontest.TakePaper}, Ballots: 2,
		Options: map[int]mixer.Options{3: {Wrap: liar.Wrap}},
	})
	c.StopPoll()
	c.Await(4, election.KindCompletion)
	c.Stop(3)
	if err := newStandIn(c, 0, 3).Run(c.Ctx); err == nil || !strings.Contains(err.Error(), "the shuffles are done") {
		t.Errorf("it gave %v", err)
	}
}

// The replica unseals by its clock, with no operator. On a busy machine the time may pass before the close, which only weakens the test.
func TestAHeldResultComesByItself(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2, Edit: func(m *election.Manifest) {
		m.Closes = m.Opens + 1
		m.HeldUntil = m.Opens + 7
	}}})
	c.Await(1, election.KindClose)
	c.Await(1, election.KindUnseal)
	if early := time.Until(time.Unix(c.HeldUntil, 0)); early > 0 {
		t.Errorf("the ballots were unsealed %v early", early)
	}
	c.Verify()
}
