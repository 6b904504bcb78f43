package keyholder_test

import (
	"errors"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder"
	"hustings/internal/testkit/electiontest"
)

func TestNothingIsDecryptedAfterAVoid(t *testing.T) {
	meeting := electiontest.New(t, electiontest.Config{Edit: electiontest.AsMeeting})
	meeting.Open()
	_, round := meeting.NewNotice([]election.Contest{{ID: "motion", Rule: count.Motion, Title: "A motion"}})
	round.Prepare(meeting)
	round.Put()
	round.Close()
	view, closed := &keyholder.View{State: round.State}, verifier.StackStatus{Mix: new(verifier.Mix)}
	round.Post(&election.VoidRequest{Reason: "The wording was wrong"})
	if err := view.MayDecrypt(closed, 0); !errors.Is(err, keyholder.ErrIncomplete) {
		t.Errorf("a request alone must not stop the count, and gave %v", err)
	}
	round.Post(&election.ReplicaVoid{})
	if err := view.MayDecrypt(closed, 0); !errors.Is(err, keyholder.ErrVoid) {
		t.Errorf("a void gave %v", err)
	}
}
