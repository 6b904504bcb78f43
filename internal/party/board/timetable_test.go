package board

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// A liar endorses nothing, and leaves two others at a time without a word, each pair in its turn. Voting never stops.
func TestOneReplicaCannotHoldThePollOpenBeforeTheOfficersEnd(t *testing.T) {
	t.Parallel()
	const grace = 6 * time.Second
	c := openPoll(t, electiontest.Config{Mixers: 7, Edit: func(m *election.Manifest) {
		m.Closes, m.GraceSeconds = time.Now().Unix()+2, int64(grace.Seconds())
	}}, Options{})
	const liar = 0
	honest := others(liar)
	c.setClocks(-time.Hour, liar)
	for turn, end := 0, time.Now().Add(30*grace); c.at(honest[0]).state.Summary().Phase < election.Mixing; turn++ {
		if time.Now().After(end) {
			t.Fatalf("the poll is still open after 30 grace periods: %s", c.at(honest[0]).reporter.Status().Waiting)
		}
		c.mu.Lock()
		c.bridges = honest[turn%2*2:][:2]
		c.mu.Unlock()
		c.partition([]int{liar})
		time.Sleep(1500 * time.Millisecond)
		c.partition()
		time.Sleep(time.Second)
	}
}

func TestAChartThatCannotBeSavedStopsNoReplica(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	v := c.newVoters(1)
	c.stop(0)
	chart := filepath.Join(c.replicas[0].dir, timetable.TurnoutFile)
	c.check(errors.Join(os.RemoveAll(chart), os.MkdirAll(filepath.Join(chart, "in the way"), 0o700)))
	c.start(0)
	time.Sleep(8 * time.Second) // It saves the chart every 5 s.
	c.audit(c.vote(v, 0)()...)
}

// Operators often end an outage by a restart. Devices that have waited for 20 s may be 28 s from their next try.
func TestARestartDoesNotForgetTheOutageBeforeIt(t *testing.T) {
	t.Parallel()
	const outage = 20 * time.Second
	var out atomic.Bool
	c := openPoll(t, electiontest.Config{Replicas: 1, Intakes: 1, Edit: func(m *election.Manifest) { m.GraceSeconds = 1 }},
		Options{AskCondition: func(context.Context, election.Party) (node.Condition, error) {
			if out.Load() {
				return node.Condition{}, errors.New("no route")
			}
			return node.Condition{}, nil
		}})
	c.listPublicURLs(election.Intake)
	c.eventually("members can vote", func() bool { return c.at(0).reporter.Status().CanVote })
	time.Sleep(brief)
	out.Store(true)
	c.eventually("the outage shows", func() bool { return !c.at(0).reporter.Status().CanVote })
	c.post(c.Sign(&election.Stop{}))
	time.Sleep(outage)
	c.stop(0)
	out.Store(false)
	restarted := time.Now()
	c.start(0)
	c.awaitPhase(election.Closing, 0)
	if time.Since(restarted) < outage {
		t.Errorf("the last call came %v after an outage of %v", time.Since(restarted), outage)
	}
}

// Three followers are away for a moment, one at a time and again and again. Voting never stops.
func TestAbsencesDoNotAddUp(t *testing.T) {
	t.Parallel()
	const grace = 15 * time.Second
	c := openPoll(t, electiontest.Config{Edit: func(m *election.Manifest) { m.GraceSeconds = int64(grace.Seconds()) }}, Options{})
	const steady = 0
	c.post(c.Sign(&election.Stop{}))
	for turn, end := 0, time.Now().Add(patience); c.at(steady).state.Summary().Phase == election.Voting; turn++ {
		if time.Now().After(end) {
			t.Fatalf("there is no last call after %d absences: %s", turn, c.at(steady).reporter.Status().Waiting)
		}
		c.partition([]int{others(steady)[turn%3]})
		time.Sleep(3500 * time.Millisecond)
		c.partition()
		time.Sleep(time.Second)
	}
}
