package outlook

import (
	"math"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Each of five replicas greets nine tenths of its share of the ballots, but only while members wait.
func TestNewcomersAreRationed(t *testing.T) {
	state := election.NewState(electiontest.New(t, electiontest.Config{}).Election)
	for _, c := range []struct {
		ballots     int
		membersWait bool
		want        float64
	}{{1000, true, 180}, {0, true, leastWanted}, {1000, false, math.MaxInt32}} {
		s := &Server{State: state}
		s.flow.cutback(election.Summary{Ballots: c.ballots})
		s.ration(c.membersWait)
		if s.Wanted() != c.want {
			t.Errorf("%+v: the replica wants %v a second", c, s.Wanted())
		}
	}
}
