package registrar_test

import (
	"testing"

	"hustings/internal/protocol/election"
)

// A member with a stamp can still vote after the last call, so the desk must not yet vouch that nobody used their codes.
func TestTheDeskDoesNotCallThePollClosedAtItsLastCall(t *testing.T) {
	p := openPoll(t, numbered(0, 3))
	check(p.claimAs("m1")) // The close waits for this claim's ballot.
	c := p.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindLastCall)
	wantText(t, must(p.first.History(t.Context(), "m0")).Tell, "finish it now")
	c.Submit(c.Sign(&election.End{}))
	c.Await(1, election.KindClose)
	wantText(t, must(p.first.History(t.Context(), "m0")).Tell, "nobody voted in your name")
}
