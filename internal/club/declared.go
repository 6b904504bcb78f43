package club

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// declaredFile is beside an anchor or its copy. Whatever it holds, it says that the election has a result.
const declaredFile, declaredText = "declared", "hustings-declared 1\n"

func noteResultIn(dir string) error {
	return durable.WriteFile(filepath.Join(dir, declaredFile), []byte(declaredText), 0o600)
}

func hasResultIn(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, declaredFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// backUpResult notes the result in the backup. The record goes first, since no copy can be counted afterwards.
func (c *club) backUpResult(ctx context.Context) error {
	if isDue, err := askBackup(ctx, c, lacksResult); !isDue || err != nil {
		return err
	}
	_, err := atBackup(ctx, c, func(folder string) (any, error) { return nil, c.copyResultTo(folder) })
	return err
}

func lacksResult(dir string) (bool, error) {
	noted, err := hasResultIn(dir)
	return !noted, err
}

func (c *club) copyResultTo(folder string) error {
	kept := filepath.Join(folder, "record")
	if err := os.RemoveAll(kept); err != nil {
		return err
	}
	if err := copyFiles(c.path("record"), kept); err != nil {
		return err
	}
	return noteResultIn(folder)
}

// keepResultBackedUp goes on trying until ctx ends, since the backup may be attached later. It calls tried after the first try.
func (c *club) keepResultBackedUp(ctx context.Context, tried func()) {
	var warned, told sync.Once
	for again := true; again; again = wait.Sleep(ctx, traceEvery) {
		if err := c.backUpResult(ctx); err != nil && ctx.Err() == nil {
			warned.Do(func() { c.Say("warning: the backup takes no copy of the record: %v", err) })
		}
		told.Do(tried)
	}
}

// watchForResult stops a club that has no result, once a backup is attached that has one.
func (c *club) watchForResult(ctx context.Context) error {
	for wait.Sleep(ctx, traceEvery) {
		refusal := c.checkNoResultElsewhere(ctx)
		if !errors.Is(refusal, errSecondResult) {
			continue // leaveTraces warns of a backup that cannot be read.
		}
		if status, stopped := c.status(ctx); stopped == nil && status.Phase < election.Final {
			return refusal
		}
	}
	return nil
}

var errSecondResult = errors.New("this election already has a result, and a second one could differ, or show how the ballots that this copy lacks were marked")

// checkNoResult keeps a copy from decrypting a second list of ballots.
func (c *club) checkNoResult(ctx context.Context) error {
	noted, err := hasResultIn(filepath.Dir(c.anchor.path))
	if noted {
		return fmt.Errorf("%w: go by the first record, which the backup may hold, or else hold a new election", errSecondResult)
	}
	return errors.Join(err, c.checkNoResultElsewhere(ctx))
}

// checkNoResultElsewhere fails if the backup knows of a result, and the anchor does not.
func (c *club) checkNoResultElsewhere(ctx context.Context) error {
	own, err := hasResultIn(filepath.Dir(c.anchor.path))
	if own || err != nil {
		return err
	}
	noted, err := askBackup(ctx, c, hasResultIn)
	if errors.Is(err, errBackupHangs) {
		c.warnOfBackup(ctx, err)
		return ctx.Err()
	}
	if noted {
		return fmt.Errorf("%w: go by the first record, in %s", errSecondResult, filepath.Join(c.backupFolder(), "record"))
	}
	return err
}
