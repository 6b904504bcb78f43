package officer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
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
			return election.Summary{}, remote.Problemf(remote.Busy, "%s", status.Waiting)
		}
		return status.Summary, nil
	})
}

// longExtension is the most that an extension can plausibly add, in seconds.
const longExtension = 31 * 24 * 60 * 60

// ErrLong refuses an extension beyond that.
var ErrLong = errors.New("that is more than a month, so the date may be a slip")

const endsHold = " The hold on the result is over by then, so the chair, if there is one, must give any direction before the close."

// Extension prepares to move the closing time later. Unless the officer is sure, it refuses one that looks like a slip.
func Extension(ctx context.Context, id *node.Identity, closes time.Time, sure bool) (Change, error) {
	current, err := Timetable(ctx, id)
	when, added := FormatTime(closes.Unix(), closes.Location()), closes.Unix()-current.Deadline
	c := Change{Entry: &election.Extend{Deadline: closes.Unix()}, Effect: "The poll now closes on " + when + "."}
	// The board would answer an entry that it holds already with that entry's receipt, whatever has followed it.
	switch {
	case err != nil:
		return Change{}, err
	case current.Phase >= election.Mixing:
		return Change{}, errors.New("too late for an extension: the poll has closed")
	case current.Deadline == 0:
		return Change{}, errors.New("the officer has stopped the poll, so it cannot be extended")
	case added < 0:
		return Change{}, fmt.Errorf("an extension must be later than the present closing time, which is %s", FormatTime(current.Deadline, closes.Location()))
	case added == 0:
		return c, nil // An earlier run may have stopped before it had its receipt.
	}
	moves := fmt.Sprintf("This moves the closing time %s later, to %s.", formatLength(added), when)
	if held := id.Election.HeldUntil; held != 0 && closes.Unix() >= held {
		c.Effect += endsHold
		moves += endsHold
	}
	c.Question = moves + " It cannot be moved back. Go on?"
	if added > longExtension && !sure {
		return Change{}, fmt.Errorf("%w. %s", ErrLong, moves)
	}
	return c, nil
}

// issuersTime is how long an extension waits for an issuer that is silent.
const issuersTime = 3 * time.Second

// awaitIssuers returns once the issuers have read a closing time, since until then they turn members away as late.
func awaitIssuers(ctx context.Context, id *node.Identity, closing int64) {
	if !id.Election.HasStamps() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, issuersTime)
	defer cancel()
	var asking sync.WaitGroup
	for i := range id.Election.Issuers {
		asking.Go(func() {
			// The extension stands whatever the answer. If too many issuers miss it, the test votes fail, and the poll waits for them.
			_, _, _ = frontapi.AskDoor(ctx, id.PublicPeer(election.Party{Role: election.Issuer, Index: i}), closing)
		})
	}
	asking.Wait()
}

// AfterStop says what follows Stop.
func AfterStop(e *election.Election) string {
	if !e.HasTests() {
		return "The poll closes now, and the count follows by itself."
	}
	return fmt.Sprintf("The poll is ending, and lets nobody else in. Members who have begun and not finished get the grace period of %s, "+
		"and the poll closes once no vote has come for a little over a minute. If there are none, and no server has restarted since the opening, "+
		"it closes now. The count follows by itself.",
		formatLength(e.GraceSeconds))
}

// afterEnd says what follows an Ending.
func afterEnd(e *election.Election) string {
	if !e.HasTests() {
		return AfterStop(e)
	}
	return fmt.Sprintf("The poll is ending, and lets nobody else in. It closes within the grace period of %s, whatever works. The count follows by itself.",
		formatLength(e.GraceSeconds))
}

// Stop ends the poll now, where the manifest allows it.
func Stop(ctx context.Context, id *node.Identity) error {
	if id.Election.IsMeeting() {
		return errors.New("a meeting ends with 'hustings meeting adjourn'")
	} else if !id.Election.ClosesByHand {
		return errors.New("the manifest does not let the officer end the poll early: it closes by itself at its closing time")
	}
	if status, err := Status(ctx, id); err == nil && status.Joined && status.Phase < election.Voting {
		return errors.New("the poll has not opened")
	}
	_, err := id.Board.Submit(ctx, id.Sign(&election.Stop{}))
	return err
}

// StopQuestion returns what an officer must agree to before a Stop, or nothing if no box is so thin that it may show a vote.
func StopQuestion(ctx context.Context, id *node.Identity) (string, error) {
	if !id.Election.ClosesByHand {
		return "", nil // Stop refuses.
	}
	status, err := hedge.Retry(ctx, func() (*boardapi.Status, error) { return Status(ctx, id) })
	if err != nil {
		return "", err
	}
	warnings := election.ThinWarnings(status.ThinBoxes)
	if len(warnings) == 0 || status.Deadline == 0 {
		return "", nil
	}
	return record.Printable(strings.Join(warnings, "\n")) + "\nEnd the poll all the same?", nil
}

// Ending prepares to let a poll close that an outage holds open past its closing time. A replica
// could keep an End entry that was signed too early and post it later, so it prepares none before then.
func Ending(ctx context.Context, id *node.Identity) (Change, error) {
	current, err := Timetable(ctx, id)
	switch {
	case err != nil:
		return Change{}, err
	case !id.Election.Has(election.KindEnd):
		return Change{}, errors.New("an election of version 1 needs no such step: it closes at its closing time, whatever works")
	case current.Phase < election.Voting:
		return Change{}, errors.New("the poll has not opened")
	case current.Phase >= election.Mixing && !current.Ended:
		return Change{}, errors.New("the poll has closed already")
	case time.Now().Unix() < current.Deadline:
		return Change{}, fmt.Errorf("the poll cannot be ended before its closing time, which is %s", FormatTime(current.Deadline, time.Local))
	}
	question := fmt.Sprintf("Members who have not been served will lose their votes. Unused credentials: %d. End the poll?", current.Claims-current.Ballots)
	return Change{Entry: &election.End{Deadline: current.Deadline}, Effect: afterEnd(id.Election), Question: question}, nil
}
