package timetable

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
)

// A flood that lets no member through is an outage. This one lasts for 2 s in every 4 minutes.
func TestAFloodDoesNotHoldThePollOpen(t *testing.T) {
	bugtest.Expect(t, "journal/flood-holds-the-poll-open.md", "a day after the closing time")
	const deadline, day = 1000, 24 * 60 * 60
	table := New(&election.Election{Manifest: election.Manifest{GraceSeconds: 300}}, time.Time{})
	for now := int64(1); now < deadline+day; now++ {
		at := time.Unix(now, 0)
		if table.Due(Moment{At: at, Clock: at, Probed: at, Summary: election.Summary{Phase: election.Voting, Deadline: deadline}, Served: now%240 >= 2}) != nil {
			return
		}
	}
	t.Error("the poll is still open a day after the closing time")
}

// Everyone who came in time has been served by second 1030. From then on only newcomers come.
func TestNewcomersAloneDoNotHoldThePollOpen(t *testing.T) {
	bugtest.Expect(t, "journal/newcomers-look-like-those-who-waited.md", "newcomers were admitted until")
	for name, tell := range map[string]func(now int64, m *Moment){
		"at a full gate": func(_ int64, m *Moment) { m.Waiting = time.Unix(900, 0) },
		"after an outage": func(now int64, m *Moment) {
			m.Served = now < 100 || now > 900
			m.Claims = int(now)
		},
	} {
		if lastCall := closingTimes(10, tell)[0]; lastCall > 1030+68 {
			t.Errorf("%s, newcomers were admitted until second %d", name, lastCall)
		}
	}
}
