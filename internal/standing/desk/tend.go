package desk

import (
	"context"
	"errors"
	"os"
	"time"

	"hustings/audit"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/setup/officerpage"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// A call is looked at often when something is about to happen, since the replicas give the time of the close only for a few seconds after the result.
const often, seldom, askPatience = time.Second, 20 * time.Second, 10 * time.Second

// tend takes a call from wherever its notes say that it is, to its declaration or its refusal.
func (c *call) tend(ctx context.Context) {
	for failures := time.Duration(0); ctx.Err() == nil; {
		n := c.read()
		if n.Refusal != "" || n.Result != nil {
			c.waiting.Set("")
			return
		}
		step := c.follow
		if !n.Approved {
			step = c.hold
		}
		c.asked.Store(time.Now().Unix())
		pause, err := step(ctx)
		if err == nil {
			failures = 0
			c.waiting.Set("")
		} else if ctx.Err() == nil {
			failures++
			pause = min(failures*often, seldom)
			c.waiting.Set("The desk will try again: " + err.Error())
			if failures == 1 {
				c.desk.Log.Warn("cannot go on for now", "call", c.Name, "error", err)
			}
		}
		resting, cancel := context.WithTimeout(ctx, pause)
		wait.For(resting, c.changed)
		cancel()
	}
}

// hold returns once the roll is approved, or the call refused.
func (c *call) hold(ctx context.Context) (time.Duration, error) {
	_, err := c.officer.Hold(ctx, c.Called)
	if refused, ok := errors.AsType[*caller.Refused](err); ok {
		return 0, c.note(func(n *notes) { n.Refusal = refused.Reason })
	} else if err != nil && !errors.Is(err, caller.ErrHeld) {
		return 0, err
	}
	// A constituencies' member list may have names, which only registrars keep.
	if err := os.RemoveAll(c.desk.path(draftsFolder, c.read().Draft, officerpage.MembersFolder)); err != nil {
		return 0, err
	}
	return 0, c.note(func(n *notes) { n.Approved = true })
}

// ask returns the replicas' status, and keeps it for the overview.
func (c *call) ask(ctx context.Context) (*boardapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	status, err := boardapi.BestStatus(ctx, groupapi.Replicas(c.Called))
	if err == nil {
		c.status.Store(status)
	}
	return status, err
}

// follow looks once at an approved call, and returns how soon to look again.
func (c *call) follow(ctx context.Context) (time.Duration, error) {
	status, err := c.ask(ctx)
	switch {
	case err != nil:
		return 0, c.afterSilence(ctx)
	case status.Phase == election.Final:
		closing, err := results.AskClosing(ctx, groupapi.Replicas(c.Called))
		if err != nil {
			c.desk.Log.Warn("the declaration lacks the time of the close", "call", c.Name, "error", err)
		}
		return 0, c.declare(ctx, closing)
	case status.Phase < election.Mixing && len(c.read().Awaited) > 0:
		return 3 * often, c.retryWithdrawals(ctx)
	case status.Phase == election.Approved:
		return min(max(time.Until(time.Unix(status.Opens, 0)), often), seldom), nil
	}
	return min(max(time.Until(time.Unix(status.Deadline, 0)), often), seldom), nil
}

// afterSilence finds out why no replica gives a status. They stop after the result, and when their groups call the election off.
func (c *call) afterSilence(ctx context.Context) error {
	if _, err := groupapi.Result(ctx, c.Called); err == nil {
		return c.declare(ctx, record.Closing{})
	}
	decisions, _ := groupapi.AskAll(ctx, c.Called) // A group that does not answer has not refused.
	holders := c.Charter.Holders(election.Board)
	var reasons []string
	for _, i := range holders {
		if decisions[i].Verdict == charter.Refused {
			reasons = append(reasons, groupapi.Refusal(c.Called, decisions[i]))
		}
	}
	if len(reasons) < election.Majority(len(holders)) {
		return errors.New("too few of the election's replicas answer")
	}
	if err := c.officer.Forget(c.Called); err != nil {
		return err
	}
	return c.note(func(n *notes) { n.Refusal = reasons[0] })
}

// declare checks the whole record, and writes the files of its result.
func (c *call) declare(ctx context.Context, closing record.Closing) (err error) {
	c.waiting.Set("The desk is checking other elections' records first.")
	if err := c.desk.checking.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.desk.checking.Release(1)
	copied := c.desk.path(recordFolder, c.Name)
	c.waiting.Set("The desk is copying the record.")
	if err := groupapi.CopyRecord(ctx, c.Called, copied); err != nil {
		return err
	}
	c.waiting.Set("The desk is checking every proof in the record, and counting again.")
	report, err := audit.Verify(ctx, copied, audit.Options{Election: c.Election.ID.String(), EveryLink: true})
	if err == nil && !c.Election.IsMeeting() { // A meeting has its minutes.
		report.Closing = closing
		_, err = results.Write(c.desk.path(resultsFolder, c.Name), report)
	}
	if err = errors.Join(err, os.RemoveAll(copied)); err != nil {
		return err
	}
	return c.note(func(n *notes) { n.Result, n.Awaited = new(results.Abridge(report)), nil })
}
