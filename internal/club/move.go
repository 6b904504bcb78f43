package club

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// IsFolder reports whether dir is a club's folder.
func IsFolder(dir string) bool {
	return exists(filepath.Join(dir, manifestFile)) && exists(filepath.Join(dir, "keys", string(election.Board)))
}

// Move describes a move of a stopped club's journals. The fields are as in Config, and Backup may be empty.
type Move struct {
	Dir, Backup, Place string
	// StoreIsGone begins the journals anew from the folder, on the operator's word that it is the latest.
	StoreIsGone bool
	Confirm     func(question string) error
	Say         func(format string, args ...any)
}

// MoveJournals ends a club's journals where they are, and goes on with them elsewhere. It can be repeated.
func MoveJournals(ctx context.Context, m Move) (err error) {
	c := newClub(Config{Dir: m.Dir, Backup: m.Backup, Journal: m.Place, Confirm: m.Confirm, Say: m.Say})
	c.e, err = node.Files{Manifest: c.path(manifestFile)}.Election()
	if err != nil {
		return err
	}
	lock, err := durable.Lock(c.Dir)
	if err != nil {
		return fmt.Errorf("stop the club first: %w", err)
	}
	defer lock.Close()
	to, errPlace := c.place()
	c.noted, err = logjournal.ReadNote(c.path(headFile))
	if err := errors.Join(err, errPlace, c.loadKeys()); err != nil {
		return err
	}
	if m.StoreIsGone {
		err = c.replaceJournals(ctx, to)
	} else {
		err = c.moveJournals(ctx, to)
	}
	if err != nil {
		return err
	}
	if err := voidVisit(c.Dir); err != nil {
		return err
	}
	if c.hasBackup() {
		return c.sealLocators(c.backupFolder())
	}
	c.Say("Start the club with its backup attached, so that the backup learns the new place.")
	return nil
}

func (c *club) moveJournals(ctx context.Context, to journal.Place) error {
	if !c.isMigrated() {
		return fmt.Errorf("%s has no journal yet: give the club's command, with --journal if you like", c.Dir)
	}
	// The book goes first, since that fails while a help desk runs.
	id, err := c.offline(election.Registrar)
	if err != nil {
		return err
	}
	err = registrar.MoveJournal(ctx, c.path("roll"), c.keyDir(election.Registrar), id, to)
	if err != nil && !errors.Is(err, registrar.ErrErased) {
		return err
	}
	l, _, err := c.findLocator(ctx, election.Board)
	if err != nil {
		return err
	}
	l, err = journal.Move(ctx, l, to)
	if err != nil {
		return c.explain(err)
	}
	if err := l.Write(c.locatorPath(election.Board)); err != nil {
		return err
	}
	c.sayWhere(to)
	return nil
}

// replaceJournals goes on from the folder alone.
func (c *club) replaceJournals(ctx context.Context, to journal.Place) error {
	log, err := c.bestLog()
	if err != nil {
		return err
	}
	if log == nil {
		return fmt.Errorf("%s holds no log to go on from: hold the election again with 'hustings club rerun'", c.Dir)
	}
	defer log.Close()
	if !c.isMigrated() {
		return c.vouchForEarlier(ctx, log, to)
	}
	if err := c.checkVouchable(ctx, log); err != nil {
		return err
	}
	state := c.noted.State
	if err := c.vouch(&state, log, "its journal is gone"); err != nil {
		return err
	}
	// The book goes first, since the club does not start until its log's journal owes a restore entry.
	if err := c.replaceBook(ctx, to); err != nil {
		return err
	}
	l, _, err := c.findLocator(ctx, election.Board)
	if err != nil {
		return err
	}
	j, err := journal.Replace(ctx, l, to, func(j *journal.Journal) error { return c.writeBase(ctx, j, state, log) })
	if err != nil {
		return err
	}
	c.sayWhere(to)
	return errors.Join(j.Locator().Write(c.locatorPath(election.Board)), os.RemoveAll(c.path(headFile)))
}

func (c *club) replaceBook(ctx context.Context, to journal.Place) error {
	id, err := c.offline(election.Registrar)
	if err != nil {
		return err
	}
	return registrar.ReplaceJournal(ctx, c.path("roll"), c.keyDir(election.Registrar), id, to)
}

// checkVouchable refuses the operator's word if the journal is there to go by, or anything proves the folder old.
func (c *club) checkVouchable(ctx context.Context, log *logstore.Store) error {
	if c.noted.Ended != "" {
		return c.errEnded(c.noted.Ended)
	}
	asked := newClub(Config{Dir: c.Dir, Backup: c.Backup, Say: c.Say})
	asked.e, asked.keys, asked.noted = c.e, c.keys, c.noted
	if j, head, err := asked.openLog(ctx); err == nil && head.Ended != "" {
		return c.errEnded(head.Ended)
	} else if err == nil {
		holds, err := logHolds(log, head.Log)
		isDamaged := errors.Is(logjournal.CheckWhole(ctx, j), journal.ErrLost)
		if !holds && isDamaged {
			return errors.Join(c.errDoubt(proved("its damaged journal goes further")), err)
		}
		if !holds || err != nil || !isDamaged && asked.checkBook(ctx) == nil {
			return errors.Join(errors.New("the journal is not gone: start the club, or move the journal without --store-is-gone"), err)
		}
	}
	for _, tree := range c.seen() {
		if holds, err := logHolds(log, tree); !holds || err != nil {
			return errors.Join(c.errDoubt(proved("its log is older than the rest of it")), err)
		}
	}
	f, err := c.findProofInBackup(ctx, log)
	if f.isProved {
		return c.errDoubt(f)
	}
	return err
}
