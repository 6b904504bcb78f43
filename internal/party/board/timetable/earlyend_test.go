package timetable

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
)

// A lying leader can log the officer's end days early. That must do no more than an end at the closing time, which the officer may post alone.
func TestAnEarlyEndClosesNothingSoonerThanOneAtTheClosingTime(t *testing.T) {
	const deadline = 1000
	lastCall := func(endedAt int64, served bool) time.Time {
		table := New(&election.Election{Manifest: election.Manifest{GraceSeconds: 60}}, time.Time{})
		for now := time.Unix(1, 0); now.Unix() < 2*deadline; now = now.Add(100 * time.Millisecond) {
			summary := election.Summary{Phase: election.Voting, Deadline: deadline, Ended: now.Unix() >= endedAt}
			if table.Due(Moment{At: now, Clock: now, Probed: now, Summary: summary, Served: served}) != nil {
				return now
			}
		}
		t.Fatalf("no last call follows an end at %d", endedAt)
		return time.Time{}
	}
	for _, served := range []bool{true, false} {
		if early, timely := lastCall(1, served), lastCall(deadline, served); early.Before(timely) || early.Unix() < deadline {
			t.Errorf("served: %v; after an early end the last call is at %v, and after a timely one at %v", served, early, timely)
		}
	}
}
