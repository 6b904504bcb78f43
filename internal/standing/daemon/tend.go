package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// A call is looked at after a tenth of the time for which nothing has changed, within these bounds. Every group asks
	// every other, so only the wait for their acceptances, which holds up the opening, is as short as gathering.
	gathering, soonest, latest = 200 * time.Millisecond, 3 * time.Second, 20 * time.Second
	// linger lets devices and readers that are in the middle of something finish after the result.
	linger      = 5 * time.Second
	askPatience = 3 * time.Second
)

func (d *daemon) caseOf(name string) ledger.Case { return d.ledger.State().Cases[name] }

// tend takes a call through its whole life, from wherever the journal says that it is.
func (d *daemon) tend(ctx context.Context, name string) {
	d.persist(ctx, name+" data", func() error {
		if d.caseOf(name).Ended != 0 {
			return nil
		}
		d.note(ctx, name+" data", nil)
		holding, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		d.hold(holding, name, func() { stop(errStale) })
		if !errors.Is(context.Cause(holding), errStale) {
			return nil
		}
		// The mixer may have voted for entries that the journal never took.
		return errors.Join(errStale, os.RemoveAll(dataOf(d.ledger.Dir, name, election.Mixer)), os.RemoveAll(dataOf(d.ledger.Dir, name, election.Board)))
	})
	if ctx.Err() != nil {
		return
	}
	var publishing sync.WaitGroup
	defer publishing.Wait()
	c := d.caseOf(name)
	if c.Phase == election.Final {
		publishing.Go(func() { d.persist(ctx, name+" record", func() error { return d.publish(ctx, c) }) })
	}
	// A folder may be an old copy, and so hold what the journal says is gone.
	if !d.persist(ctx, name, func() error { return d.clear(ctx, name) }) {
		return
	}
	// The clock is read again and again, since a timer does not count the time for which a machine sleeps.
	for due := time.Unix(c.Ended+c.Charter.KeepRollsSeconds, 0); c.Roll != nil && time.Now().Before(due); {
		if !wait.Sleep(ctx, min(time.Until(due), time.Hour)) {
			return
		}
	}
	d.persist(ctx, name, func() error { return d.erase(ctx, name) })
}

// hold returns once the case has ended or ctx has, and its processes have stopped.
func (d *daemon) hold(ctx context.Context, name string, rebuild func()) {
	var processes sync.WaitGroup
	defer processes.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	d.gather(ctx, name)
	_, group := d.ledger.Group(d.caseOf(name).Charter)
	replica := replica{run: func(ctx context.Context) { d.supervise(ctx, name, election.Board, rebuild) }}
	defer replica.stop()
	for _, role := range group.Roles {
		if role != election.Board && d.caseOf(name).Ended == 0 {
			processes.Go(func() { d.supervise(running, name, role, rebuild) })
		}
	}
	for before, since, pause := d.caseOf(name), time.Now(), soonest; before.Ended == 0 && ctx.Err() == nil; {
		if group.Has(election.Board) && before.Verdict != charter.Refused {
			replica.start(ctx)
		} else {
			replica.stop()
		}
		d.awaitChange(ctx, before, pause)
		c := d.caseOf(name)
		if c.Phase != before.Phase {
			since = time.Now()
		}
		before = c
		if c.Ended != 0 {
			break
		}
		due, err := d.look(ctx, c, &replica)
		d.note(ctx, name, err)
		pause = min(max(time.Since(since)/10, soonest), latest)
		if !due.IsZero() {
			pause = min(max(time.Until(due), -time.Until(due)/10, soonest), latest)
		}
	}
	if c := d.caseOf(name); c.Ended != 0 {
		d.Log.Info("a call has ended", "election", name, "phase", c.Phase, "verdict", c.Verdict, "reason", c.Reason)
		d.metrics.cannotVote.DeleteLabelValues(name)
		if c.Phase == election.Final {
			wait.Sleep(ctx, linger)
		}
	}
}

// gather returns once the journal has every group's acceptance, or the case or ctx has ended.
func (d *daemon) gather(ctx context.Context, name string) {
	var decisions []charter.Decision
	for c, since := d.caseOf(name), time.Now(); c.Acceptances == nil && c.Ended == 0 && ctx.Err() == nil; c = d.caseOf(name) {
		pause := min(max(time.Since(since)/10, gathering), latest)
		if pause > soonest {
			decisions = nil // A group that has accepted may since have refused.
		}
		asking, cancel := context.WithTimeout(ctx, askPatience)
		decisions, _ = groupapi.AskAll(asking, c.Called, decisions...) // The officer is told which groups do not answer.
		cancel()
		_, err := groupapi.Network(c.Called, decisions)
		switch reason := refusalAmong(c, decisions); {
		case err == nil && c.Verdict == charter.Accepted:
			err = d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Acceptances = decisions; return nil })
		case reason != "" || time.Now().Unix() > c.Lapses():
			err = d.refuse(ctx, name, cmp.Or(reason, lapse))
		case charter.RuleOf(err) != "":
			err = nil // Some group has yet to accept.
		}
		d.note(ctx, name, err)
		d.awaitChange(ctx, c, pause)
	}
}

func refusalAmong(c ledger.Case, decisions []charter.Decision) string {
	if i := slices.IndexFunc(decisions, func(d charter.Decision) bool { return d.Verdict == charter.Refused }); i >= 0 {
		return groupapi.Refusal(c.Called, decisions[i])
	}
	return ""
}

// awaitChange waits for a while, or until a case has gone further.
func (d *daemon) awaitChange(ctx context.Context, c ledger.Case, pause time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, pause)
	defer cancel()
	for {
		state, changed := d.ledger.Watch()
		now := state.Cases[c.Name]
		if now.Verdict != c.Verdict || now.Ended != c.Ended || now.Phase != c.Phase || len(now.Acceptances) != len(c.Acceptances) || !wait.For(ctx, changed) {
			return
		}
	}
}

// look notes how far an election has come. It returns when that should next change, if it knows.
func (d *daemon) look(ctx context.Context, c ledger.Case, own *replica) (due time.Time, err error) {
	if c.Phase < election.Voting {
		return d.lookBeforePoll(ctx, c, own)
	}
	replicas := groupapi.Replicas(c.Called)
	var status *boardapi.Status
	silent := false
	for _, i := range rand.Perm(len(replicas)) {
		if status, err = boardapi.AskStatus(ctx, replicas[i], askPatience); err == nil {
			if status.Joined {
				d.calendar.seen.Store(c.Name, status.Summary)
			}
			break
		}
		silent = true
	}
	cannotVote := 0.0
	if err != nil || status.Phase <= election.Closing && !status.CanVote {
		cannotVote = 1
	}
	d.metrics.cannotVote.WithLabelValues(c.Name).Set(cannotVote)
	switch {
	case err != nil || status.Phase == election.Final:
		return due, d.finish(ctx, c)
	case status.Phase == election.Mixing || c.Election.ClosesByHand || c.Election.IsMeeting(): // Those can end at any moment.
		due = time.Now().Add(soonest)
	case status.Deadline != 0:
		due = time.Unix(status.Deadline, 0)
	}
	// Replicas stop after the result, and then give no status. The one that still does may have missed it for good.
	if silent {
		return due, d.finish(ctx, c)
	}
	return due, nil
}

// finish ends a case if the log proves its result. A replica's group first has the record, so that it is never offline.
func (d *daemon) finish(ctx context.Context, c ledger.Case) error {
	final, err := groupapi.Result(ctx, c.Called)
	if err != nil {
		return nil //nolint:nilerr // There is no result yet.
	}
	adjournment, err := adjournmentOf(ctx, c, final)
	if err != nil {
		return err
	}
	if err := d.publish(ctx, c); err != nil {
		return fmt.Errorf("saving the record: %w", err)
	}
	return d.ledger.Update(ctx, c.Name, func(c *ledger.Case) error {
		c.Phase, c.Ended, c.Adjournment = election.Final, time.Now().Unix(), adjournment
		return nil
	})
}

// adjournmentOf returns the last entry of a meeting's log, and nil for any other election.
func adjournmentOf(ctx context.Context, c ledger.Case, final record.Checkpoint) (last []byte, err error) {
	if c.Election.IsMeeting() {
		err = remote.NewLog(c.Election, groupapi.Replicas(c.Called)).Read(ctx, final, final.N-1, func(_ int64, entries [][]byte) error {
			last = entries[len(entries)-1]
			return nil
		})
	}
	return last, err
}
