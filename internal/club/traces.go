package club

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// An anchor goes back with a snapshot of its machine, and stays behind when the club leaves that. The backup is on other storage,
// so a club copies its anchor there whenever it is attached. That copy may lag: it can show that a folder is old, but never that it is the latest.

const (
	// declaredFile is an empty file beside an anchor or its copy, which says that the election has a result.
	declaredFile = "declared"
	traceEvery   = time.Second
)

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
	warned := false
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
		if reflect.DeepEqual(latest, copied) || !c.hasBackup() {
			continue
		}
		err = latest.write(filepath.Join(c.backupFolder(), anchorFile))
		if err == nil {
			copied = latest
		} else if !warned {
			c.Say("warning: the backup takes no copy of the anchor, so it cannot show if this machine goes back to a snapshot: %v", err)
		}
		warned = err != nil
	}
	return nil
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
	trace := c.traceInBackup()
	if !includes(trace.Risks, risks) {
		return nil // It is from before this folder's last move or restore.
	}
	if !includes(risks, trace.Risks) || trace.checkpoint.N > max(c.anchor.checkpoint.N, c.stake().N) || isBehind(commits, trace.Commits) {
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
		c.Say("warning: the backup cannot show whether this folder is an old one: %v", err)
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

func (c *club) noteResult() error {
	if c.hasBackup() {
		if err := durable.WriteFile(filepath.Join(c.backupFolder(), declaredFile), nil, 0o600); err != nil {
			c.Say("warning: the backup takes no note of the result: %v", err)
		}
	}
	return durable.WriteFile(filepath.Join(filepath.Dir(c.anchor.path), declaredFile), nil, 0o600)
}

// checkNoResult keeps a copy from decrypting a second list of ballots.
func (c *club) checkNoResult() error {
	places := []string{filepath.Dir(c.anchor.path)}
	if c.hasBackup() {
		places = append(places, c.backupFolder())
	}
	for _, place := range places {
		_, err := os.Stat(filepath.Join(place, declaredFile))
		if err == nil {
			return errors.New("this election already has a result, and a second one would show how the ballots that this copy lacks were marked: " +
				"go by the first record, or hold a new election if that is lost")
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
