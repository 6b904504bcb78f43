package club

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/party/board/logstore"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/util/journal"
)

// migrate gives a journal to a folder that has none. A new election's passes the same checks, since nothing is noted of it.
func (c *club) migrate(ctx context.Context) (*journal.Journal, error) {
	if !exists(c.path("data")) {
		return nil, fmt.Errorf("%s holds an election's keys and none of its data, and no backup says where a journal is. To go on would forget every ballot. "+
			"Put back the whole folder, or hold the election again with 'hustings club rerun'", c.Dir)
	}
	log, err := c.bestLog()
	if err != nil {
		return nil, err
	}
	if log != nil {
		defer log.Close()
	}
	state, err := c.earlierState()
	if err != nil {
		return nil, err
	}
	f, err := c.judgeUnlessFinal(ctx, log)
	if err != nil {
		return nil, err
	}
	if f.isLikely {
		if err := c.vouch(&state, log, f.why); err != nil {
			return nil, errors.Join(err, c.errDoubt(f))
		}
	} else if f.why != "" {
		return nil, c.errDoubt(f)
	}
	f, err = c.migrateBook(ctx)
	if err != nil {
		return nil, err
	}
	if f.why != "" {
		return nil, c.errDoubt(f)
	}
	return c.beginLog(ctx, state, log)
}

// migrateBook gives the registrar's book its journal, unless the registrar doubts that book. It can be repeated.
func (c *club) migrateBook(ctx context.Context) (finding, error) {
	place, errPlace := c.place()
	id, err := c.offline(election.Registrar)
	if err := errors.Join(err, errPlace); err != nil {
		return finding{}, err
	}
	err = registrar.BeginJournal(ctx, c.path("roll"), c.keyDir(election.Registrar), id, place)
	switch {
	case errors.Is(err, registrar.ErrOldCopy):
		return finding{why: "its registrar's book does not match its key folder"}, nil
	case errors.Is(err, journal.ErrExists):
		return finding{}, errUpgraded
	case err != nil && !errors.Is(err, registrar.ErrErased):
		return finding{}, fmt.Errorf("begin a journal where --journal says: %w", err)
	}
	return finding{}, nil
}

// judgeUnlessFinal passes a folder that has the result, since no later copy has anything more.
func (c *club) judgeUnlessFinal(ctx context.Context, log *logstore.Store) (finding, error) {
	final, err := isFinal(log)
	if final || err != nil {
		return finding{}, err
	}
	return c.judge(ctx, log)
}

func isFinal(log *logstore.Store) (bool, error) {
	size := treeOf(log).N
	if size == 0 {
		return false, nil
	}
	last, err := log.Entries(size-1, size)
	return err == nil && election.Kind(last[0][0]) == election.KindResult, err
}

func (c *club) errDoubt(f finding) error {
	if f.isProved {
		return Halt{fmt.Errorf("%s is an old copy, since %s. Nothing in it has been changed.\n"+
			"Put back the latest copy. If that is gone for good, 'hustings club rerun' holds the election again", c.Dir, f.why)}
	}
	return Halt{fmt.Errorf("%s may lack ballots that have receipts, since %s. Nothing in it has been changed.\n"+
		"If this is the latest copy, run 'hustings journal move local --store-is-gone', and the declaration will give your word for that.\n"+
		"Otherwise put back the latest, or hold the election again with 'hustings club rerun'", c.Dir, f.why)}
}

var errUpgraded = errors.New("this is an old copy of an election that now has a journal: attach the backup, which says where that is, or start the latest copy")

// earlierObstacle is obstacle for a folder that has no journal.
func (c *club) earlierObstacle(ctx context.Context) (string, error) {
	if c.isMigrated() || !exists(c.path("data")) {
		return "nothing says where its journal is", nil
	}
	log, err := c.bestLog()
	if err != nil {
		return "its log cannot be read (" + err.Error() + ")", nil //nolint:nilerr // That is the obstacle.
	}
	if log != nil {
		defer log.Close()
	}
	if final, err := isFinal(log); final || err != nil {
		return "it is over", err
	}
	f, err := c.judge(ctx, log)
	if err == nil && f.why == "" {
		f, err = c.migrateBook(ctx)
	}
	if errors.Is(err, errUpgraded) {
		return err.Error(), nil
	}
	return f.why, err
}

// vouchForEarlier migrates a folder whose anchor is gone, on its operator's word.
func (c *club) vouchForEarlier(ctx context.Context, log *logstore.Store, to journal.Place) error {
	id, err := c.offline(election.Registrar)
	if err != nil {
		return err
	}
	_, notInBackup := c.locatorInBackup(ctx, election.Board)
	_, notHere := registrar.Locate(c.keyDir(election.Registrar), id)
	if notInBackup == nil || notHere == nil && !exists(c.locatorPath(election.Registrar)) {
		return errUpgraded
	}
	f, err := c.judgeUnlessFinal(ctx, log)
	if err == nil && f.why == "" {
		f, err = c.migrateBook(ctx)
	}
	switch {
	case err != nil:
		return err
	case f.isProved:
		return c.errDoubt(f)
	case f.why == "":
		return errors.New("this folder is shown to be the latest: give the club's command, with --journal")
	}
	state, err := c.earlierState()
	if err != nil {
		return err
	}
	if err := c.vouch(&state, log, f.why); err != nil {
		return err
	}
	if err := c.replaceBook(ctx, to); err != nil {
		return err
	}
	if _, err := c.beginLog(ctx, state, log); err != nil {
		return err
	}
	return c.markMigrated()
}
