package officer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/hedge"
)

// This file holds the officer's ways to change when the poll closes.

// Timetable returns what a replica that has joined says of the election, waiting for one until ctx ends.
func Timetable(ctx context.Context, id *node.Identity) (election.Summary, error) {
	return hedge.Retry(ctx, func() (election.Summary, error) {
		status, err := Status(ctx, id)
		if err != nil {
			return election.Summary{}, err
		}
		if !status.Joined {
			return election.Summary{}, record.Problemf(record.Busy, "%s", status.Waiting)
		}
		return status.Summary, nil
	})
}

// longExtension is the most that an extension can plausibly add, in seconds.
const longExtension = 31 * 24 * 60 * 60

// DescribeExtension says in words how far a new closing time lies beyond the current
// one, and whether that is so far that it looks like a slip.
func DescribeExtension(current election.Summary, closes time.Time) (text string, long bool) {
	added := closes.Unix() - current.Deadline
	if current.Deadline == 0 || added <= 0 {
		return "", false // The board will refuse it, or holds it already.
	}
	return fmt.Sprintf("This moves the closing time %s later, to %s.", formatLength(added), FormatTime(closes.Unix(), closes.Location())), added > longExtension
}

// Extend moves the closing time later.
func Extend(ctx context.Context, id *node.Identity, closes time.Time) error {
	_, err := id.Board.Submit(ctx, id.Sign(&election.Extend{Deadline: closes.Unix()}))
	return err
}

// Stop ends the poll now, where the manifest allows it.
func Stop(ctx context.Context, id *node.Identity) error {
	if !id.Election.ClosesByHand {
		return errors.New("the manifest does not let the officer end the poll early: it closes by itself at its closing time")
	}
	if status, err := Status(ctx, id); err == nil && status.Joined && status.Phase < election.Voting {
		return errors.New("the poll has not opened")
	}
	_, err := id.Board.Submit(ctx, id.Sign(&election.Stop{}))
	return err
}

// CheckEnd returns an error if the officer may not end the poll at the time now. A
// replica could keep an End entry that was signed too early and post it later, so none
// is signed before this check passes.
func CheckEnd(e *election.Election, current election.Summary, now time.Time) error {
	switch {
	case !e.Has(election.KindEnd):
		return errors.New("an election of version 1 has no entry for this: have the replicas' operators take the missing nodes' public URLs out of their address books, and restart")
	case current.Phase < election.Voting:
		return errors.New("the poll has not opened")
	case current.Phase >= election.Mixing && !current.Ended:
		return errors.New("the poll has closed already")
	case now.Unix() < current.Deadline:
		return fmt.Errorf("the poll cannot be ended before its closing time, which is %s", FormatTime(current.Deadline, time.Local))
	}
	return nil
}

// End lets a poll close that an outage holds open past the given deadline.
func End(ctx context.Context, id *node.Identity, deadline int64) error {
	_, err := id.Board.Submit(ctx, id.Sign(&election.End{Deadline: deadline}))
	return err
}
