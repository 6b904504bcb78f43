package club

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hustings/internal/util/journal"
)

// A club whose folder is lost, and whose backup is unplugged, looks like a new one, which would mail every member a second code.
// So from its first code until its result, a club leaves its fingerprint beside its journals, under the hash of its URL and its election file.

func (c *club) unfinishedIn(place journal.Place) (journal.Marks, error) {
	file, err := os.ReadFile(c.ElectionFile)
	return journal.MarksIn(place, fmt.Sprintf("%x-unfinished", sha256.Sum256(append([]byte(c.Public+"\n"), file...)))), err
}

// withOwnMarks does nothing if the election file or the journal has been deleted.
func (c *club) withOwnMarks(use func(journal.Marks) error) error {
	if c.journal == nil {
		return nil
	}
	marks, err := c.unfinishedIn(c.log.Locator().Place)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return use(marks)
}

func (c *club) markUnfinished(ctx context.Context) error {
	return c.withOwnMarks(func(marks journal.Marks) error { return marks.Add(ctx, c.e.Fingerprint()) })
}

func (c *club) markFinished(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	if err := c.withOwnMarks(func(marks journal.Marks) error { return marks.Clear(brief) }); err != nil && ctx.Err() == nil {
		c.Say("warning: holding the same election file again will need 'hustings club rerun': %v", err)
	}
}

// checkNoneUnfinished refuses a new election in place of one that neither the folder nor the backup knows. Only a rerun can give that one up.
func (c *club) checkNoneUnfinished(ctx context.Context, place journal.Place) error {
	marks, err := c.unfinishedIn(place)
	if err != nil {
		return err
	}
	lost, err := marks.List(ctx)
	if err != nil {
		return fmt.Errorf("look where --journal says: %w", err)
	}
	lost = slices.DeleteFunc(lost, func(fingerprint string) bool {
		return exists(c.path(calledOffPrefix+fingerprint)) || exists(filepath.Join(c.Backup, fingerprint))
	})
	if len(lost) == 0 {
		return nil
	}
	found := fmt.Sprintf("%s holds the journal of an unfinished election from this same file, %s, whose keys are in neither %s nor %s", place, lost[0], c.Dir, c.Backup)
	if !c.isRerun {
		return fmt.Errorf("%s.\nTo go on with it, attach its backup. If it was a trial, or its backup is lost, 'hustings club rerun' holds a new one", found)
	}
	if err := c.Confirm(found + ".\nCall it off, and give every member a new code?"); err != nil {
		return err
	}
	return marks.Clear(ctx)
}
