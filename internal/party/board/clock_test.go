package board

import (
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func (c *cluster) setClocks(skew time.Duration, replicas ...int) {
	for _, i := range replicas {
		c.replicas[i].skew.Store(int64(skew))
	}
}

// awaitEndorsement waits until one replica has heard another endorse an entry.
func (c *cluster) awaitEndorsement(at, by int) {
	c.t.Helper()
	c.eventually("a replica endorses an entry", func() bool { return c.at(at).mesh.Endorsement(by).Due })
}

func TestAStoppedReplicaNoLongerVotesForTheLastCall(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	v := c.newVoters(1)
	c.setClocks(2*time.Hour, 0)
	c.awaitEndorsement(1, 0)
	c.stop(0)
	c.eventually("it is missed", func() bool { return !slices.ContainsFunc(others(0), func(i int) bool { return c.at(i).mesh.Hears(0) }) })
	c.setClocks(2*time.Hour, 1, 2)
	c.awaitEndorsement(1, 2)
	c.awaitEndorsement(2, 1)
	time.Sleep(brief)
	c.audit(c.vote(v, 0)()...)
}

func TestAReplicaThatCannotServeTakesBackItsEndorsement(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	c.setClocks(2*time.Hour, 0)
	c.awaitEndorsement(0, 0)
	c.partition([]int{0})
	c.eventually("it endorses nothing", func() bool { return !c.at(0).mesh.Endorsement(0).Due })
}

// Three clocks are wrong, one at a time. A time in the future could never be taken back, and one in the past would look like a break.
func TestWrongClocksLeaveNoTimeInTheLog(t *testing.T) {
	for _, wrong := range []time.Duration{50 * time.Minute, -50 * time.Minute} {
		t.Run(wrong.String(), func(t *testing.T) {
			t.Parallel()
			c := openPoll(t, electiontest.Config{Edit: closingIn(100*time.Second, time.Minute)}, Options{})
			for i := range 3 {
				c.setClocks(wrong, i)
				before := len(c.reportsOf(i))
				c.eventually("it reports", func() bool { return len(c.reportsOf(i)) > before+1 })
				c.setClocks(0, i)
				for _, report := range c.reportsOf(i) {
					if off := time.Until(time.UnixMilli(report.At)); off.Abs() > wrong.Abs()/2 {
						t.Fatalf("replica %d has logged a time that is off by %v", i+1, off)
					}
				}
				time.Sleep(time.Second) // The others hear that it is right again.
			}
		})
	}
}

func (c *cluster) reportsOf(replica int) (reports []*election.Report) {
	for _, notice := range c.at(replica).state.Notices(0) {
		if report, ok := notice.Entry.(*election.Report); ok && report.Replica == replica {
			reports = append(reports, report)
		}
	}
	return reports
}

func closingIn(left, grace time.Duration) func(*election.Manifest) {
	return func(m *election.Manifest) {
		m.Closes = time.Now().Add(left).Unix()
		m.GraceSeconds = int64(grace.Seconds())
	}
}

func TestNoResultIsEndorsedOverUncheckedEntries(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	c.post(c.Sign(&election.Stop{}))
	c.awaitPhase(election.Mixing, 0)
	r := c.at(0).replica
	c.stop(0) // Its endorser would otherwise be running.
	for unchecked, want := range map[int64]bool{1: false, 0: true} {
		r.endorser.Unchecked = func() int64 { return unchecked }
		if _, got := r.endorser.DueResult(new(election.Result)).(*election.Result); got != want {
			t.Errorf("with %d entries unchecked, a result is due: %v", unchecked, got)
		}
	}
}
