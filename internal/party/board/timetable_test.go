package board

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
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

// Three followers are away for a moment, one at a time and again and again. Voting never stops.
func TestAbsencesDoNotAddUp(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Edit: closingIn(30*time.Second, 15*time.Second)}, Options{})
	const steady = 0
	c.eventually("every replica reports", func() bool {
		return !slices.ContainsFunc(c.all(), func(i int) bool { return c.reportsOf(i) == nil })
	})
	for turn, end := 0, time.Now().Add(patience); c.at(steady).state.Summary().Phase == election.Voting; turn++ {
		if s := c.at(steady).reporter.Status(); time.Now().After(end) || s.Postponements != nil {
			t.Fatalf("after %d absences, the poll is postponed %v: %s", turn, s.Postponements, s.Waiting)
		}
		c.partition([]int{others(steady)[turn%3]})
		time.Sleep(3500 * time.Millisecond)
		c.partition()
		time.Sleep(time.Second)
	}
}
