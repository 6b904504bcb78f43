package club

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestACopyPastItsClosingTimeNeedsTheOfficer(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{}).Election
	now := time.Unix(2000, 0)
	for poll, refused := range map[election.Summary]bool{
		{Phase: election.Approved, Deadline: 1000}:            true,
		{Phase: election.Voting, Deadline: 1000}:              true,
		{Phase: election.Closing, Deadline: 1000}:             true,
		{Phase: election.Voting, Deadline: 3000}:              false,
		{Phase: election.Voting, Deadline: 1000, Ended: true}: false,
		{Phase: election.Voting}:                              false,
		{Phase: election.Mixing, Deadline: 1000}:              false,
	} {
		if err := checkDeadline(e, poll, now); (err != nil) != refused {
			t.Errorf("%+v: %v", poll, err)
		}
	}
}
