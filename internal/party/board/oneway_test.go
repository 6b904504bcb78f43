package board

import (
	"slices"
	"testing"

	"hustings/internal/testkit/electiontest"
)

// Empty blocks still commit under these cuts, since the mixers pass the votes on. No entry gets its receipt.
func TestReplicasThatCallOnlyOneWayAreAnOutage(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 3}, Options{})
	isOut := func(i int) bool {
		return c.at(i).health.Check() != nil && !c.at(i).keeper.BoardWorks()
	}
	for _, pairs := range [][][2]int{{{0, 1}, {1, 2}, {2, 0}}, {{0, 1}, {0, 2}, {1, 2}}} {
		c.refuse(pairs...)
		c.eventually("every replica counts an outage", func() bool { return isOut(0) && isOut(1) && isOut(2) })
		c.refuse()
		c.eventually("members can vote", func() bool {
			return !slices.ContainsFunc(c.all(), func(i int) bool { return c.at(i).health.CannotVote() != nil })
		})
	}

	// A node that reaches only the first replica must not think that it reaches the board.
	c.refuse([2]int{0, 1}, [2]int{0, 2})
	c.eventually("only the replica that calls nobody is unwell", func() bool {
		return c.at(0).health.Check() != nil && c.at(0).keeper.BoardWorks() && c.at(1).health.CannotVote() == nil
	})
	c.post(c.newVoters(1)[0].claim)
}
