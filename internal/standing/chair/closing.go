package chair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
)

// This file holds the ways in which a round ends.

// ErrKeptOpen is the error of a Close whose countdown was called off.
var ErrKeptOpen = errors.New("the countdown was called off, and the vote is still open")

// Close ends a round's poll after any countdown, and returns once the poll has closed. The count follows by itself.
func (c *Chair) Close(ctx context.Context, number int, countdown time.Duration) error {
	r, err := c.find(ctx, number)
	switch {
	case err != nil:
	case !r.Put:
		err = fmt.Errorf("vote %d has not been put", number)
	case r.Stage == Open && countdown == 0:
		err = c.submit(ctx, r, &election.Stop{})
	case r.Stage == Open:
		err = c.CountDown(ctx, number, countdown)
	}
	if err == nil {
		r, err = c.await(ctx, number, func(_ State, r Round) bool { return r.Stage != Open || countdown != 0 && r.ClosesAt.IsZero() })
	}
	switch {
	case err != nil:
		return err
	case r.Stage == Open:
		return ErrKeptOpen
	case r.Stage == Void:
		return r.endedError()
	}
	return nil
}

// CountDown tells the hall when an open round will close. Run closes it then, unless members cannot vote at that moment.
func (c *Chair) CountDown(ctx context.Context, number int, left time.Duration) error {
	// Run calls a lapsed one off, which must not undo this one.
	if _, err := c.await(ctx, number, func(_ State, r Round) bool { return !r.countdownLapsed() }); err != nil {
		return err
	}
	return c.postCountdown(ctx, number, time.Now().Add(left).Unix())
}

// KeepOpen calls a countdown off.
func (c *Chair) KeepOpen(ctx context.Context, number int) error {
	return c.postCountdown(ctx, number, 1) // Any time before the meeting means that.
}

func (c *Chair) postCountdown(ctx context.Context, number int, until int64) error {
	r, err := c.find(ctx, number)
	if err != nil {
		return err
	} else if r.Stage != Open {
		return fmt.Errorf("vote %d is not open", number)
	}
	for slices.Contains(r.countdowns, until) { // The log takes each time only once.
		until++
	}
	receipt, err := c.id.Board.Submit(ctx, c.id.Sign(&election.Countdown{Number: number, Until: until}))
	if err == nil {
		_, err = c.await(ctx, number, func(s State, _ Round) bool { return s.size > receipt.Index })
	}
	return err
}

// countdownLapsed reports whether a countdown ran out while this process was away. Nobody then knows whether members could vote, and the hall has moved on.
func (r Round) countdownLapsed() bool {
	return r.Stage == Open && !r.ClosesAt.IsZero() && time.Since(r.ClosesAt) > overdue
}

// closeWhenDue carries out a round's countdowns until it has closed.
func (c *Chair) closeWhenDue(ctx context.Context, number int) {
	for ctx.Err() == nil {
		s, changed := c.State.Watch()
		r := s.Round(number)
		var due <-chan time.Time
		if r.Stage == Open && !r.ClosesAt.IsZero() {
			due = time.After(time.Until(r.ClosesAt))
		}
		select {
		case <-ctx.Done():
			continue
		case <-changed:
			continue
		case <-due:
		}
		var err error
		if r.CanVote && !r.countdownLapsed() {
			err = c.Close(ctx, number, 0)
		} else {
			err = c.KeepOpen(ctx, number)
		}
		if err != nil {
			c.updateRound(number, func(r *Round) {
				r.ClosesAt, r.Waiting = time.Time{}, fmt.Sprintf("The countdown has failed: %v.", err)
			})
		}
	}
}

// Void ends a round without a result. After the close, the count gets a few seconds more, and Void fails if the result comes first.
func (c *Chair) Void(ctx context.Context, number int, reason string) error {
	reason = strings.TrimSpace(reason)
	if err := election.CheckLine("the reason", reason); err != nil {
		return err
	}
	r, err := c.find(ctx, number)
	if err == nil && !r.isOver() {
		err = c.submit(ctx, r, &election.Void{Reason: reason})
		if isTooLate(err) {
			err = c.submit(ctx, r, &election.VoidRequest{Reason: reason})
		}
		if isTooLate(err) || errors.As(err, new(*boardapi.TakenError)) {
			err = nil // The log has the result, or an earlier void.
		}
	}
	if err == nil {
		r, err = c.awaitEnd(ctx, number)
	}
	if err == nil && r.Stage == Verified {
		return r.endedError()
	}
	return err
}

func isTooLate(err error) bool {
	refusal, ok := errors.AsType[*election.Refusal](err)
	return ok && refusal.Reason == election.TooLate
}

func (c *Chair) find(ctx context.Context, number int) (Round, error) {
	s, err := c.caughtUp(ctx)
	if err == nil && s.Round(number).id == nil {
		err = fmt.Errorf("the meeting has no vote %d", number)
	}
	if err != nil {
		return Round{}, err
	}
	return c.await(ctx, number, func(_ State, r Round) bool { return r.size > 0 })
}

// Result waits for the end of a round, and returns its report if it is verified.
func (c *Chair) Result(ctx context.Context, number int) (*audit.Report, error) {
	r, err := c.awaitEnd(ctx, number)
	if err == nil && r.Stage != Verified {
		err = r.endedError()
	}
	return r.Report, err
}

// AwaitCounts waits until every round that has closed so far has been checked. Each check that ends renews its patience, since there may be a thousand.
func (c *Chair) AwaitCounts(ctx context.Context, patience time.Duration) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	overrun := time.AfterFunc(patience, func() { stop(context.DeadlineExceeded) })
	defer overrun.Stop()
	s, err := c.caughtUp(ctx)
	left := slices.DeleteFunc(slices.Clone(s.Rounds), func(r Round) bool { return r.Stage != Counting })
	for err == nil && len(left) > 0 {
		_, err = c.await(ctx, left[0].Number, func(now State, _ Round) bool {
			return slices.ContainsFunc(left, func(r Round) bool { return now.Round(r.Number).Stage.Ended() })
		})
		left = slices.DeleteFunc(left, func(r Round) bool { return c.State.Load().Round(r.Number).Stage.Ended() })
		overrun.Reset(patience)
	}
	return err
}

func (c *Chair) awaitEnd(ctx context.Context, number int) (Round, error) {
	return c.await(ctx, number, func(State, Round) bool { return false })
}
