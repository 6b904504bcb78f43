package club

import (
	"context"
	"errors"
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

// lastTraceWait is how long a club that stops waits for its backup.
const lastTraceWait = 3 * time.Second

func (c *club) commits() (map[string]int64, error) {
	return registrar.Commits(c.keyDir(election.Registrar), c.e)
}

// leaveTraces keeps the anchor and its copy up to date, until ctx has ended.
func (c *club) leaveTraces(ctx context.Context) error {
	lingering, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastTraceWait, giveUp) })
	var copied custody
	var trouble error
	for last := false; !last; wait.Sleep(ctx, traceEvery) {
		last = ctx.Err() != nil
		commits, err := c.commits()
		if err != nil {
			return err
		}
		if err := c.anchor.refresh(commits); err != nil {
			return err
		}
		latest := c.anchor.trace()
		// A paused copy has given nothing out, so the folder that it was to replace may still go on.
		if c.paused || reflect.DeepEqual(latest, copied) {
			continue
		}
		trace, err := c.askForTrace(lingering)
		if errors.Is(err, errBackupHangs) {
			continue
		}
		if trace.Note != copied.Note {
			isLater, unanswered := c.contradicts(ctx, trace, latest)
			if isLater {
				return shownLoss{by: "the backup", entries: trace.checkpoint.N}
			}
			if unanswered != nil {
				continue // The replica does not serve yet.
			}
		}
		isCopied, err := askBackup(lingering, c, func(folder string) (bool, error) { return c.replaceTrace(folder, trace, latest) })
		if isCopied {
			copied = latest
		} else if err != nil && trouble == nil {
			c.Say("warning: the backup takes no copy of the anchor, so it cannot show if this machine goes back to a snapshot: %v", err)
		}
		trouble = err
	}
	return nil
}

// replaceTrace leaves alone a backup that was attached after its trace had been looked for.
func (c *club) replaceTrace(folder string, seen, latest custody) (bool, error) {
	path := filepath.Join(folder, anchorFile)
	if found, unread := readCustody(path, c.e); unread == nil && found.Note != seen.Note {
		return false, nil
	}
	err := latest.write(path)
	return err == nil, err
}

// contradicts is isAheadOf for a running club, whose log may have outgrown the trace on another branch.
func (c *club) contradicts(ctx context.Context, trace, own custody) (bool, error) {
	if trace.Note == "" || trace.Note == own.Note || trace.checkpoint.Tree == c.startedAt.Tree || trace.isOutdatedBy(own) || trace.isAheadOf(own) {
		return trace.isAheadOf(own), nil
	}
	log := remote.NewLog(c.e, c.front.Peers(election.Board))
	if _, err := log.Latest(ctx); err != nil {
		return false, err
	}
	err := log.Include(ctx, trace.checkpoint)
	return errors.As(err, new(*record.Fork)), err
}

// isOutdatedBy reports whether a folder has declared a loss since a trace's history last moved or declared one.
func (c custody) isOutdatedBy(own custody) bool {
	declaredAt := lastLossIn(without(own.Risks, c.Risks))
	return declaredAt > 0 && !slices.ContainsFunc(without(c.Risks, own.Risks), func(use election.Risk) bool { return use.At >= declaredAt })
}

// lastLossIn returns when a club last went on from a copy, or 0.
func lastLossIn(risks []election.Risk) (at int64) {
	for _, use := range risks {
		if use.Cause == election.RiskCopy {
			at = max(at, use.At)
		}
	}
	return at
}

// isAheadOf reports whether a trace has noted something that a folder lacks.
func (c custody) isAheadOf(own custody) bool {
	return !c.isOutdatedBy(own) && (!includes(own.Risks, c.Risks) || c.checkpoint.N > own.checkpoint.N || isBehind(own.Commits, c.Commits))
}

// checkTraces refuses a folder that lacks something which the anchor or its copy has noted. It leaves the anchor's checkpoint to the replica.
func (c *club) checkTraces(ctx context.Context) error {
	commits, errCommits := c.commits()
	risks, errRisks := c.ledger().Uses()
	if err := errors.Join(errCommits, errRisks); err != nil {
		return err
	}
	err := checkCommits(c.anchor.path, c.keyDir(election.Registrar), c.e)
	if errors.Is(err, errOlderBook) || errors.Is(err, errDamaged) {
		return c.doubt(err.Error())
	} else if err != nil {
		return err
	}
	own := custody{Risks: risks, Commits: commits}
	own.checkpoint.N = max(c.anchor.checkpoint.N, c.stake().N)
	if c.traceInBackup(ctx).isAheadOf(own) {
		return c.doubt("the backup in " + c.Backup + " shows that the election has gone on since")
	}
	return ctx.Err()
}

// traceInBackup returns the copy of the anchor, which is empty if there is none to read.
func (c *club) traceInBackup(ctx context.Context) custody {
	trace, _ := c.askForTrace(ctx) // It has warned of any error.
	return trace
}

func (c *club) askForTrace(ctx context.Context) (custody, error) {
	trace, err := askBackup(ctx, c, func(folder string) (custody, error) { return readCustody(filepath.Join(folder, anchorFile), c.e) })
	if err != nil {
		c.warnOfBackup(ctx, err)
	}
	return trace, err
}

func (c *club) warnOfBackup(ctx context.Context, err error) {
	if ctx.Err() == nil {
		c.traceUnread.Do(func() { c.Say("warning: the backup cannot show whether this folder is an old one: %v", err) })
	}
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

func includes(all, some []election.Risk) bool { return len(without(some, all)) == 0 }

func without(all, some []election.Risk) []election.Risk {
	return slices.DeleteFunc(slices.Clone(all), func(use election.Risk) bool { return slices.Contains(some, use) })
}
