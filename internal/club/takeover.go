package club

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

const (
	// headFile holds a recent head of the log's journal.
	headFile = "journal.json"
	// lookEvery is how often a club looks at its journal, and at its backup.
	lookEvery = 5 * time.Second
)

// A Halt is an error after which it is wrong to start the club again unattended.
type Halt struct{ error }

func (h Halt) Unwrap() error { return h.error }

// takeOver makes this the one copy of the club that can confirm anything, and brings its folder up to date.
func (c *club) takeOver(ctx context.Context) (err error) {
	c.noted, err = logjournal.ReadNote(c.path(headFile))
	if err != nil {
		return err
	}
	for warned := false; ; warned = true {
		err := c.tryTakeOver(ctx)
		if errors.Is(err, journal.ErrMissing) && c.noted.Final {
			c.journal = nil
			return nil // A finished election needs no journal.
		}
		if !errors.Is(err, journal.ErrUnavailable) || !c.isMigrated() && exists(c.path("data")) {
			return err // Before there is a journal, the operator has more likely mistyped the place.
		}
		if !warned {
			c.Say("warning: the club waits for its journal: %v", err)
		}
		if !wait.Sleep(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
}

func (c *club) tryTakeOver(ctx context.Context) error {
	j, head, err := c.findLog(ctx)
	if err != nil {
		return err
	}
	if head.Ended != "" {
		return c.errEnded(head.Ended)
	}
	c.log = j
	c.journal, head, err = logjournal.Fence(ctx, j, c.e, head, c.run)
	if err != nil {
		return err
	}
	if head.Ended != "" {
		return c.errEnded(head.Ended)
	}
	place := j.Locator().Place
	if given, err := c.place(); c.Journal != "" && err == nil && given.String() != place.String() {
		c.Say("warning: the journal is in %s, and --journal does not move it. To do that, stop this and run 'hustings journal move'.", place)
	}
	if err := c.followVisit(head.State); err != nil {
		return err
	}
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	if err := c.joinBook(ctx); err != nil {
		return err
	}
	if err := errors.Join(j.Locator().Write(c.locatorPath(election.Board)), c.ledger().Recall(head.Risks), c.noteHead()); err != nil {
		return err
	}
	if err := errors.Join(c.markMigrated(), c.noteEarlierReruns(ctx)); err != nil {
		return err
	}
	return c.compareWithBackup(ctx)
}

// findLog opens the log's journal, or begins it, and reads it to its end.
func (c *club) findLog(ctx context.Context) (j *journal.Journal, head logjournal.Head, err error) {
	j, head, err = c.openLog(ctx)
	if errors.Is(err, errNoJournal) && !c.isMigrated() {
		j, err = c.migrate(ctx)
		if err == nil {
			head, err = logjournal.ReadHead(ctx, j, logjournal.Head{})
		}
	}
	return j, head, err
}

var errNoJournal = errors.New("neither the folder nor the backup says where the election's journal is: attach the backup")

// openLog changes nothing.
func (c *club) openLog(ctx context.Context) (j *journal.Journal, head logjournal.Head, err error) {
	l, isOwn, err := c.findLocator(ctx, election.Board)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, head, errNoJournal
	}
	if err != nil {
		return nil, head, err
	}
	j, err = c.openJournal(ctx, election.Board, l)
	if err == nil {
		head, err = logjournal.ReadHead(ctx, j, c.noted)
	}
	isEmpty := err == nil && head.At.Segments == 0
	if isOwn && !c.isMigrated() && c.noted.At.Segments == 0 && (isEmpty || errors.Is(err, journal.ErrMissing)) {
		return nil, head, errNoJournal // The start that began it was cut short.
	}
	if isEmpty {
		err = fmt.Errorf("%s: %w", l.Place, journal.ErrMissing)
	}
	return j, head, err
}

// state returns what the journal says beside the log.
func (c *club) state() logjournal.State {
	if c.journal == nil {
		return c.noted.State
	}
	return c.journal.Head().State
}

// amend stores a change to that.
func (c *club) amend(ctx context.Context, change func(*logjournal.State)) error {
	if c.journal == nil {
		change(&c.noted.State)
		return durable.WriteJSON(c.path(headFile), c.noted)
	}
	if err := c.journal.Amend(ctx, change); err != nil {
		return err
	}
	return c.noteHead()
}

func (c *club) noteHead() error {
	c.noting.Lock()
	defer c.noting.Unlock()
	head := c.journal.Head()
	if head.At == c.noted.At {
		return nil
	}
	if err := durable.WriteJSON(c.path(headFile), head); err != nil {
		return err
	}
	c.noted = head
	return nil
}

// watchJournal stops an idle club once another copy has started.
func (c *club) watchJournal(ctx context.Context) error {
	for wait.Sleep(ctx, lookEvery) && !c.state().Final {
		if err := errors.Join(c.journal.Look(ctx), c.noteHead()); err != nil && ctx.Err() == nil {
			return err
		}
		if why := c.state().Ended; why != "" && c.lostReceipt.Load() == nil { // Its request was given up while the store failed.
			return c.errEnded(why)
		}
	}
	return c.noteHead()
}

// reportTrouble tells the officer whenever the store stops or starts working.
func (c *club) reportTrouble(ctx context.Context) error {
	for failing := false; wait.Sleep(ctx, 250*time.Millisecond); {
		err := c.journal.Trouble()
		if err != nil && !failing {
			c.Say("warning: nobody can vote, and the poll will not close until members have had time to, since the journal takes nothing: %v", err)
		} else if err == nil && failing {
			c.Say("The journal in %s works again.", c.log.Locator().Place)
		}
		failing = err != nil
	}
	return nil
}

// explain adds what to do to an error of the journal's.
func (c *club) explain(err error) error {
	const choices = "If it is gone for good and %s is the latest copy, run 'hustings journal move PLACE --store-is-gone'. Otherwise 'hustings club rerun' holds the election again"
	switch {
	case errors.As(err, new(Halt)):
		return err
	case errors.Is(err, journal.ErrFenced), errors.Is(err, journal.ErrMoved), errors.Is(err, journal.ErrReplaced):
		return Halt{fmt.Errorf("this copy has stopped, since the election has been started elsewhere. Nothing is lost. Starting this one again would stop the other: %w", err)}
	case errors.Is(err, journal.ErrMissing):
		return fmt.Errorf("%w.\nAttach its storage, or say where it is with --journal. "+choices, err, c.Dir)
	case errors.Is(err, journal.ErrLost):
		return Halt{fmt.Errorf("%w.\nPut back the whole journal. "+choices, err, c.Dir)}
	}
	return err
}
