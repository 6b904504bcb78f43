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
