package daemon

import (
	"context"
	"errors"
	"slices"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// Refuse is the ledger's, and then waits until so many replicas' groups have given the call up that its poll cannot open.
func Refuse(ctx context.Context, l *ledger.Ledger, name, reason string, now time.Time) error {
	if err := l.Refuse(ctx, name, reason, now); err != nil {
		return err
	}
	c := l.State().Cases[name]
	own, _ := l.Group(c.Charter)
	holders := c.Charter.Holders(election.Board)
	for {
		decisions, _ := groupapi.AskAll(ctx, c.Called) // A group that does not answer has not heard.
		left := slices.DeleteFunc(slices.Clone(holders), func(i int) bool { return i == own || decisions[i].Verdict == charter.Refused })
		if len(left) < election.Majority(len(holders)) {
			return nil
		} else if !wait.Sleep(ctx, time.Second) {
			return errors.New("this group has refused the call, but too few others have heard, so its poll could still open, and would then be counted: " +
				"see that this group's server runs, or have them refuse it too, and give this command again")
		}
	}
}

// Abandon is the ledger's, after asking the replicas, since only they know of an extension. One of several cannot prevent it.
func Abandon(ctx context.Context, l *ledger.Ledger, name, reason string, now time.Time) error {
	if c, found := l.State().Cases[name]; found {
		statuses := slices.DeleteFunc(askReplicas(ctx, c), func(s *boardapi.Status) bool { return s == nil || !s.Joined })
		alive := 0
		for _, s := range statuses {
			if s.Phase == election.Final || s.Phase < election.Mixing && s.Deadline > now.Unix() {
				alive++
			}
		}
		if _, noResult := groupapi.Result(ctx, c.Called); noResult == nil || alive > 0 && 2*alive >= len(statuses) {
			return errors.New("the replicas say that this election has its result, or is not past its closing time as that now stands")
		}
	}
	return l.Abandon(ctx, name, reason, now)
}
