package club

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// Nothing goes on from a proved loss, since members could vote twice, and two results would show how the lost ballots were marked.

func endFor(why string) func(*logjournal.State) {
	return func(s *logjournal.State) { s.Ended = why }
}

// end notes in the journal that the election cannot go on, so that no later start does.
func (c *club) end(ctx context.Context, why string) error {
	if c.state().Ended == "" {
		if err := c.journal.Amend(ctx, endFor(why)); err != nil {
			return err
		}
	}
	c.noting.Lock()
	defer c.noting.Unlock()
	c.noted.Ended = why // The folder remembers too, in case the journal is then lost.
	c.noted.Version = logjournal.Version
	return errors.Join(c.errEnded(why), durable.WriteJSON(c.path(headFile), c.noted))
}

func (c *club) errEnded(why string) error {
	return Halt{fmt.Errorf("this election cannot go on, since %s.\nIf a later copy of the whole machine exists, put that back. "+
		"Otherwise give the same command with 'rerun' after 'club', which holds the election again with new codes", why)}
}

// Rerun calls off an election that cannot go on, or is over, and then holds a new one from the same files.
func Rerun(ctx context.Context, config Config) (err error) {
	c := newClub(config)
	var edited *election.Election
	c.e, edited, err = c.findElection()
	if err != nil {
		return err
	}
	c.e = cmp.Or(c.e, edited)
	if c.e != nil {
		if err := c.callOff(ctx); err != nil {
			return err
		}
	}
	config.isRerun = true
	return Run(ctx, config)
}

func (c *club) callOff(ctx context.Context) error {
	lock, err := durable.Lock(c.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.findTwin(ctx); err != nil {
		return err
	}
	why, err := c.obstacle(ctx)
	if err != nil {
		return err
	}
	if why == "" {
		return errors.New("this election has lost nothing, and can go on: give the same command without 'rerun'")
	}
	if err := c.Confirm(fmt.Sprintf("The election %s is not to go on, since %s.\nCall it off, and give every member a new code?", c.e.Fingerprint(), why)); err != nil {
		return err
	}
	if _, err := askBackup(ctx, c, noteCalledOff); err != nil {
		return fmt.Errorf("the backup in %s: %w", c.Backup, err)
	}
	aside := c.path(calledOffPrefix + c.e.Fingerprint())
	if err := c.setAside(aside); err != nil {
		return err
	}
	c.Say("Tell the members that their earlier codes are void, and that everyone must vote again. Never count the earlier ballots.\n"+
		"What is left of that election is in %s. Once nobody needs it as evidence, delete it, %s, and its journals, whose names begin with %.12s.\n",
		aside, c.backupFolder(), c.e.ID)
	return nil
}

func noteCalledOff(folder string) (any, error) {
	return nil, durable.WriteFile(filepath.Join(folder, calledOffFile), []byte(calledOffText), 0o600)
}

// noteEarlierReruns tells the backup of the elections that this folder has called off, since it may not have been attached then.
func (c *club) noteEarlierReruns(ctx context.Context) error {
	entries, err := os.ReadDir(c.Dir)
	for _, entry := range entries {
		e, unread := node.Files{Manifest: c.path(entry.Name(), manifestFile)}.Election()
		if unread != nil || entry.Name() != calledOffPrefix+e.Fingerprint() || e.ID == c.e.ID {
			continue
		}
		earlier := newClub(c.Config)
		earlier.e = e
		if _, err := askBackup(ctx, earlier, noteCalledOff); err != nil {
			c.warnOfBackup(ctx, err)
		}
	}
	return err
}

// obstacle says why the election cannot go on, or is empty. It may bring the folder up to date.
func (c *club) obstacle(ctx context.Context) (why string, err error) {
	if err := c.loadKeys(); err != nil {
		return "its keys cannot be read (" + err.Error() + ")", nil //nolint:nilerr // That is the obstacle.
	}
	c.noted, err = logjournal.ReadNote(c.path(headFile))
	if err != nil {
		return "", err
	}
	j, head, err := c.openLog(ctx)
	if err == nil {
		err = c.checkCanCatchUp(ctx, j, head)
	}
	switch {
	case errors.Is(err, errNoJournal):
		return c.earlierObstacle(ctx)
	case errors.Is(err, journal.ErrMissing), errors.Is(err, journal.ErrLost):
		return "its journal is not whole (" + err.Error() + ")", nil
	case err != nil:
		return "", err
	case head.Final:
		return "it is over", nil
	case head.Ended != "":
		return head.Ended, nil
	}
	// Only a start compares a shorter note with the log. It notes the outcome in the journal.
	mayHold := func(tree tlog.Tree) (bool, error) { return tree.N < head.Log.N || tree == head.Log, nil }
	if why, err := c.noteInBackup(ctx).disproof(mayHold, false); why != "" || err != nil {
		return why, err
	}
	return c.bookObstacle(ctx)
}

// checkCanCatchUp passes a damaged journal if the folder needs nothing from it.
func (c *club) checkCanCatchUp(ctx context.Context, j *journal.Journal, head logjournal.Head) error {
	if isCurrent, err := c.folderHolds(head.Log); isCurrent || err != nil {
		return err
	}
	return logjournal.CheckWhole(ctx, j)
}

func (c *club) bookObstacle(ctx context.Context) (string, error) {
	err := c.checkBook(ctx)
	if errors.Is(err, journal.ErrMissing) || errors.Is(err, journal.ErrLost) {
		return "its registrar's journal is not whole (" + err.Error() + ")", nil
	}
	return "", err
}

const calledOffPrefix = "called-off-"

// setAside empties the club's folder, which may be a mount point. The manifest goes last, so that no new election can meet the old keys.
func (c *club) setAside(to string) error {
	if err := durable.MkdirAll(to, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.Dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != manifestFile && name != "lock" && !strings.HasPrefix(name, calledOffPrefix) {
			if err := os.Rename(c.path(name), filepath.Join(to, name)); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(durable.WriteFile(filepath.Join(to, manifestFile), c.e.Bytes, 0o644), durable.SyncDir(c.Dir)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(c.path(manifestFile)), durable.SyncDir(c.Dir))
}
