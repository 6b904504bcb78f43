package timetable

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
)

const (
	testTick     = 100 * time.Millisecond
	testDeadline = 200
	testGrace    = 60
)

// lastCallAt returns the second at which the last call is due, or 0 if that is never.
// After each moment, step may change the table or the log, and returns the time to the next.
func lastCallAt(step func(table *Timetable, now time.Time, log *election.Summary) time.Duration) int64 {
	table := New(&election.Election{Manifest: election.Manifest{GraceSeconds: testGrace}}, time.Unix(1, 0))
	log := election.Summary{Phase: election.Voting, Deadline: testDeadline}
	for now := time.Unix(1, 0); now.Unix() < 1000; now = now.Add(step(table, now, &log)) {
		if table.Due(Moment{At: now, Clock: now, Summary: log, Served: true, Probed: now}) != nil {
			return now.Unix()
		}
	}
	return 0
}

// After one true outage, every machine stands still for a moment every 40 s. Devices wait 3 s for a silent node, so only a longer pause turns any away.
func TestShortPausesAreNoOutage(t *testing.T) {
	for pause, want := range map[time.Duration]int64{1300 * time.Millisecond: 230, 2900 * time.Millisecond: 230, 3100 * time.Millisecond: 0} {
		got := lastCallAt(func(table *Timetable, now time.Time, _ *election.Summary) time.Duration {
			if now.Equal(time.Unix(90, 0)) {
				return 20 * time.Second
			}
			if now.UnixMilli()%40_000 != 0 {
				return testTick
			}
			table.NoPageAt(now.Add(pause)) // What it knew of the hosts is too old by then.
			table.StoodStill(pause)
			return pause
		})
		if got != want {
			t.Errorf("with pauses of %v, the last call is due at %d, not %d", pause, got, want)
		}
	}
}

// The replica is away from second 190 to 220, and then hears how long the others will wait.
func TestLimit(t *testing.T) {
	for others, want := range map[time.Duration]int64{0: 230, 25 * time.Second: 245, time.Hour: 220 + testGrace} {
		got := lastCallAt(func(table *Timetable, now time.Time, log *election.Summary) time.Duration {
			log.Ballots++
			if now.Equal(time.Unix(190, 0)) {
				table.NoPageAt(time.Unix(220, 0))
				return 30 * time.Second
			}
			if table.Outage > 0 {
				table.Limit(Waits{Grace: others})
			}
			return testTick
		})
		if got != want {
			t.Errorf("if the others wait for %v, the last call is due at %d, not %d", others, got, want)
		}
	}
}

// The others limit their waits by this one's, so it must never say less than it waits.
func TestWaitsCoverTheWait(t *testing.T) {
	for _, grace := range []int64{1, 20, 300} {
		for _, outage := range []int64{2, 15, 500} {
			table := New(&election.Election{Manifest: election.Manifest{GraceSeconds: grace}}, time.Unix(1000-outage, 0))
			table.NoPageAt(time.Unix(1000, 0))
			dueAt := func(now time.Time) bool {
				return table.Due(Moment{At: now, Clock: now, Summary: election.Summary{Phase: election.Voting, Deadline: 1}, Served: true, Probed: now}) != nil
			}
			now := time.Unix(1000, 0)
			dueAt(now)
			said := now.Add(table.Waits().Grace)
			for !dueAt(now) {
				now = now.Add(time.Second)
			}
			if !now.Equal(said) {
				t.Errorf("grace %d s, outage %d s: it said %d, and waited until %d", grace, outage, said.Unix(), now.Unix())
			}
		}
	}
}

// A candidate withdraws in second 225, and the members whose claims are refused for it must read their ballots again.
func TestAChangeRestartsTheGracePeriod(t *testing.T) {
	got := lastCallAt(func(_ *Timetable, now time.Time, log *election.Summary) time.Duration {
		if now.Equal(time.Unix(225, 0)) {
			log.Changes++
		}
		return testTick
	})
	if got != 225+testGrace {
		t.Errorf("the last call is due at %d", got)
	}
}
