package club

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/util/durable"
)

// declaredFile is an empty file beside an anchor or its copy, which says that the election has a result.
const declaredFile = "declared"

func noteResultIn(dir string) error {
	return durable.WriteFile(filepath.Join(dir, declaredFile), nil, 0o600)
}

func hasResultIn(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, declaredFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// backUpResult notes the result in the backup. The record goes first, since no copy can be counted afterwards.
func (c *club) backUpResult() error {
	if !c.hasBackup() {
		return nil
	}
	if noted, err := hasResultIn(c.backupFolder()); noted || err != nil {
		return err
	}
	kept := filepath.Join(c.backupFolder(), "record")
	if err := os.RemoveAll(kept); err != nil {
		return err
	}
	if err := copyFiles(c.path("record"), kept); err != nil {
		return err
	}
	return noteResultIn(c.backupFolder())
}

var errSecondResult = errors.New("this election already has a result, and a second one could differ, or show how the ballots that this copy lacks were marked")

// checkNoResult keeps a copy from decrypting a second list of ballots.
func (c *club) checkNoResult() error {
	noted, err := hasResultIn(filepath.Dir(c.anchor.path))
	if noted {
		return fmt.Errorf("%w: go by the first record, which the backup may hold, or else hold a new election", errSecondResult)
	}
	return errors.Join(err, c.checkNoResultElsewhere())
}

// checkNoResultElsewhere fails if the backup knows of a result, and the anchor does not.
func (c *club) checkNoResultElsewhere() error {
	own, err := hasResultIn(filepath.Dir(c.anchor.path))
	if own || err != nil || !c.hasBackup() {
		return err
	}
	noted, err := hasResultIn(c.backupFolder())
	if noted {
		return fmt.Errorf("%w: go by the first record, in %s", errSecondResult, filepath.Join(c.backupFolder(), "record"))
	}
	return err
}
