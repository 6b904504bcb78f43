package meeting

import (
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestARoundOpensOnlyWithTheReissuesKnownAtItsApproval(t *testing.T) {
	meeting := electiontest.New(t, electiontest.Config{Edit: electiontest.AsMeeting})
	meeting.Open()
	_, poll := meeting.NewNotice([]election.Contest{{ID: "motion", Rule: count.Motion, Title: "A motion"}})
	poll.Prepare(meeting)
	reissue := func(slot int) *election.Reissue {
		return &election.Reissue{Slot: slot, Version: 1, Key: meeting.CodeKeys([]election.Code{{Slot: slot, Version: 1}})[0]}
	}
	h := new(host)
	h.log.Set(meetingLog{copied: [][]byte{meeting.Sign(reissue(1))}})
	mayOpen := h.hasReissues(&round{Election: poll.Election})
	if mayOpen(poll.State) {
		t.Error("the round may open while a lost code works in it")
	}
	poll.Post(reissue(1))
	h.log.Set(meetingLog{copied: [][]byte{meeting.Sign(reissue(1)), meeting.Sign(reissue(2))}})
	if !mayOpen(poll.State) {
		t.Error("a registrar can put the opening off with one reissue after another")
	}
}
