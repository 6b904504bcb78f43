package endorsing

import (
	"testing"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestAVoidAfterTheCloseNeedsTheChairAndTenSeconds(t *testing.T) {
	meeting := electiontest.New(t, electiontest.Config{Edit: electiontest.AsMeeting})
	meeting.Open()
	for _, askedAtOnce := range []bool{true, false} {
		_, round := meeting.NewNotice([]election.Contest{{ID: "motion", Rule: count.Motion, Title: "A motion"}})
		round.Prepare(meeting)
		round.Put()
		now := time.Unix(0, 0)
		e := &Endorser{State: round.State, Now: func() time.Time { return now }}
		isDueAfter := func(seconds time.Duration) bool {
			now = now.Add(seconds * time.Second)
			return e.dueVoid() != nil
		}
		early := isDueAfter(0) || isDueAfter(60) // The time of the poll does not count.
		round.Close()
		if askedAtOnce {
			round.Post(&election.VoidRequest{Reason: "A mixer is lost"})
		}
		if early || isDueAfter(0) || isDueAfter(9) || isDueAfter(1) != askedAtOnce {
			t.Errorf("the void is due at the wrong time, when the chair's request is there: %v", askedAtOnce)
		}
	}
}
