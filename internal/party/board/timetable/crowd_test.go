package timetable

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
)

// closingTimes returns the seconds of the last call and the close, in a poll that is served throughout. tell adds to each second's moment.
func closingTimes(grace int64, tell func(now int64, m *Moment)) (times [2]int64) {
	table := New(&election.Election{Manifest: election.Manifest{GraceSeconds: grace, MaxDelaySeconds: 600}}, time.Unix(0, 0))
	s := election.Summary{Phase: election.Voting, Deadline: 1000}
	for now := int64(1); now < 20_000 && s.Phase.Polling(); now++ {
		at := time.Unix(now, 0)
		m := Moment{At: at, Clock: at, Probed: at, Summary: s, Served: true}
		tell(now, &m)
		if table.Due(m) != nil {
			times[s.Phase-election.Voting] = now
			s.Phase++
		}
	}
	return times
}

// Without a crowd the last call is due in second 1030.
func TestTheLastCallWaitsForThoseWhoAreWaitingAndNotForNewcomers(t *testing.T) {
	for name, c := range map[string]struct {
		since    func(now int64) int64
		stop     bool
		lastCall int64
	}{
		"every answer takes 7 s":                {since: func(now int64) int64 { return now - 7 }, lastCall: 1037},
		"the same at a stop":                    {since: func(now int64) int64 { return now - 7 }, stop: true, lastCall: 1007},
		"the last in line rests until 1048":     {since: func(now int64) int64 { return max(997, now/1048*now) }, stop: true, lastCall: 1048},
		"a line that grows for ever":            {since: func(now int64) int64 { return 900 + (now-900)/4 }, lastCall: 900 + 4*130},
		"a short overload never ends":           {since: func(int64) int64 { return 1020 }, lastCall: 1030 + 100 + 68},
		"a crowd of unknown age":                {since: func(int64) int64 { return -1e9 }, lastCall: 1030 + 3600},
		"a wait is overstated from second 1020": {since: func(now int64) int64 { return now - 1e9*min(now/1020, 1) }, lastCall: 1030 + 150 + 68},
	} {
		times := closingTimes(100, func(now int64, m *Moment) {
			if m.Phase == election.Voting {
				m.Waiting = time.Unix(c.since(now), 0)
			}
			if c.stop && now >= 1000 {
				m.Deadline = 0
			}
		})
		if times != [2]int64{c.lastCall, c.lastCall + 101} {
			t.Errorf("%s: got %v, and the last call is due at %d", name, times, c.lastCall)
		}
	}
}

// Four times as many come as are served, from second 900. Those who came by second 1030 have all been served in second 1420.
func TestShortOutagesDoNotAddNewcomersToThoseWhoWereInTime(t *testing.T) {
	times := closingTimes(10, func(now int64, m *Moment) {
		m.Served = now%100 < 50 || now%100 > 51
		if m.Phase == election.Voting {
			m.Waiting = time.Unix(900+(now-900)/4, 0)
		}
	})
	if times[0] != 1420 {
		t.Errorf("the last call and the close came at %v", times)
	}
}

// The issuers restart in second 1100, and take all who then wait at their gates for new. The last of those gets in at 1200.
func TestACrowdThatTheNodesHaveForgottenIsAwaitedAfresh(t *testing.T) {
	times := closingTimes(10, func(now int64, m *Moment) {
		m.Served = now < 1100 || now > 1102
		if now < 1100 {
			m.Waiting = time.Unix(900, 0)
		} else if now < 1200 {
			m.Waiting = time.Unix(1102, 0)
		}
	})
	if times[0] != 1200 {
		t.Errorf("the last call and the close came at %v", times)
	}
}

// Members wait for a minute until the last call in second 1090, and the grace period is 10 s.
func TestAfterACrowdTheCloseWaitsOnlyForThoseWhoHaveNotCast(t *testing.T) {
	for name, c := range map[string]struct {
		allCast int64
		// intakesWait says that the intake nodes still expect someone whom they turned away.
		intakesWait bool
		closes      int64
	}{
		"all have cast":                   {allCast: 1095, intakesWait: true, closes: 1101},
		"one comes back after 40 s":       {allCast: 1130, closes: 1130},
		"one never comes back":            {allCast: 9999, closes: 1090 + 68},
		"the intake nodes still wait too": {allCast: 1200, intakesWait: true, closes: 1200},
	} {
		times := closingTimes(10, func(now int64, m *Moment) {
			m.Claims = int(min(now, 1090))
			m.Ballots = m.Claims - 1
			if now >= c.allCast {
				m.Ballots = m.Claims
			}
			if m.Phase == election.Voting {
				m.Waiting = time.Unix(now-60, 0)
			} else if c.intakesWait {
				m.Waiting = time.Unix(1000, 0)
			}
		})
		if times != [2]int64{1090, c.closes} {
			t.Errorf("%s: got %v, and the close is due at %d", name, times, c.closes)
		}
	}
}

func TestABarredEntrancePutsOffTheCloseByALimitedTime(t *testing.T) {
	for name, c := range map[string]struct {
		barred func(now int64) bool
		want   [2]int64
	}{
		"long before":         {func(now int64) bool { return now < 500 }, [2]int64{1030, 1131}},
		"across the deadline": {func(now int64) bool { return now > 990 && now <= 1200 }, [2]int64{1300, 1401}},
		"in the grace period": {func(now int64) bool { return now > 1050 && now <= 1200 }, [2]int64{1030, 1300}},
		"for ever":            {func(int64) bool { return true }, [2]int64{1030 + 600, 1131 + 600}},
		"again and again":     {func(now int64) bool { return now%90 < 2 }, [2]int64{1030 + 600, 1131 + 600}},
	} {
		if got := closingTimes(100, func(now int64, m *Moment) { m.Barred = c.barred(now) }); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
