package board

import (
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestAnIdlePollRestsUntilAVoterOrItsTestVotes(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Edit: func(m *election.Manifest) { m.ClosesByHand, m.GraceSeconds = false, 60 }}, Options{})
	await := func(what string, resting bool) {
		t.Helper()
		c.eventually(what, func() bool {
			return !slices.ContainsFunc(c.all(), func(i int) bool { return c.at(i).node.Rest.Resting() != resting })
		})
	}
	await("all rest", true)
	c.audit(c.vote(c.newVoters(1), 0)()...)
	await("all rest again", true)

	c.setClocks(time.Until(time.Unix(c.at(0).keeper.Schedule().TestsFrom-8, 0)), c.all()...)
	await("all are awake for the test votes", false)
}

func TestCanVoteWaitsForEveryProbeAfterARest(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	var beforeRestEnded time.Time
	c.eventually("it rests", func() bool {
		beforeRestEnded = time.Now()
		return c.at(0).calm.Load().lasts
	})
	c.eventually("members can vote", func() bool { _, err := c.get(0, "/can-vote"); return err == nil })
	if since := time.Since(beforeRestEnded); since < 8*time.Second {
		t.Errorf("it says ok only %v after it was at rest", since)
	}
}
