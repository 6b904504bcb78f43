package club

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// An anchor goes back with a snapshot of its machine, and stays behind when the club leaves that. The backup is on other storage,
// so a club copies its anchor there whenever it is attached. That copy may lag: it can show that a folder is old, but never that it is the latest.

const traceEvery = time.Second

func (c *club) backupFolder() string { return filepath.Join(c.Backup, c.e.Fingerprint()) }

func (c *club) hasBackup() bool {
	_, err := os.Stat(c.backupFolder())
	return c.Backup != "" && err == nil
}

func (c *club) commits() (map[string]int64, error) {
	return registrar.Commits(c.keyDir(election.Registrar), c.e)
}

// leaveTraces keeps the anchor and its copy up to date, until ctx has ended.
func (c *club) leaveTraces(ctx context.Context) error {
	var copied custody
	var trouble error
	for last := false; !last; wait.Sleep(ctx, traceEvery) {
		last = ctx.Err() != nil
		commits, err := c.commits()
		if err != nil {
			return err
		}
		latest, err := c.anchor.refresh(commits)
		if err != nil {
			return err
		}
		// A paused copy has given nothing out, so the folder that it was to replace may still go on.
		if c.paused || reflect.DeepEqual(latest, copied) || !c.hasBackup() {
			continue
		}
		if trace := c.traceInBackup(); trace.Note != copied.Note {
			isLater, unanswered := c.contradicts(ctx, trace, latest)
			if isLater {
				return shownLoss{"the backup", trace.checkpoint.N}
			}
			if unanswered != nil {
				continue // The replica does not serve yet.
			}
		}
		err = latest.write(filepath.Join(c.backupFolder(), anchorFile))
		if err == nil {
			copied = latest
		} else if trouble == nil {
			c.Say("warning: the backup takes no copy of the anchor, so it cannot show if this machine goes back to a snapshot: %v", err)
		}
		trouble = err
	}
	return nil
}

// contradicts is isAheadOf for a running club, whose log may have outgrown the trace on another branch.
func (c *club) contradicts(ctx context.Context, trace, own custody) (bool, error) {
	if trace.Note == "" || trace.Note == own.Note || trace.isOutdatedBy(own) || trace.isAheadOf(own) {
		return trace.isAheadOf(own), nil
	}
	log := remote.NewLog(c.e, c.front.Peers(election.Board))
	if _, err := log.Latest(ctx); err != nil {
		return false, err
	}
	err := log.Include(ctx, trace.checkpoint)
	return errors.As(err, new(*record.Fork)), err
}

// isOutdatedBy reports whether a trace is from before a folder's last move or restore.
func (c custody) isOutdatedBy(own custody) bool { return !includes(c.Risks, own.Risks) }

// isAheadOf reports whether a trace has noted something that a folder lacks.
func (c custody) isAheadOf(own custody) bool {
	return !c.isOutdatedBy(own) && (!includes(own.Risks, c.Risks) || c.checkpoint.N > own.checkpoint.N || isBehind(own.Commits, c.Commits))
}

// checkTraces refuses a folder that lacks something which the anchor or its copy has noted. It leaves the anchor's checkpoint to the replica.
func (c *club) checkTraces() error {
	commits, errCommits := c.commits()
	risks, errRisks := c.ledger().Uses()
	if err := errors.Join(errCommits, errRisks); err != nil {
		return err
	}
	if isBehind(commits, c.anchor.Commits) {
		return c.doubt("its registrar's book does not reach the changes, such as envelopes, that " + c.anchor.path + " has noted")
	}
	own := custody{Risks: risks, Commits: commits}
	own.checkpoint.N = max(c.anchor.checkpoint.N, c.stake().N)
	if c.traceInBackup().isAheadOf(own) {
		return c.doubt("the backup in " + c.Backup + " shows that the election has gone on since")
	}
	return nil
}

// traceInBackup returns the copy of the anchor, which is empty if there is none to read.
func (c *club) traceInBackup() custody {
	if !c.hasBackup() {
		return custody{}
	}
	trace, err := readCustody(filepath.Join(c.backupFolder(), anchorFile), c.e)
	if err != nil {
		c.traceUnread.Do(func() { c.Say("warning: the backup cannot show whether this folder is an old one: %v", err) })
	}
	return trace
}

// isBehind passes over a count that is missing, which the registrar reports.
func isBehind(commits, noted map[string]int64) bool {
	for name, count := range commits {
		if count < noted[name] {
			return true
		}
	}
	return false
}

func includes(all, some []election.Risk) bool {
	return !slices.ContainsFunc(some, func(use election.Risk) bool { return !slices.Contains(all, use) })
}
