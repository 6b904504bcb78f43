package club

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/util/wait"
)

// An officer who edits the election file or the member list of a running election
// may expect the edit to take effect. It does not, so the club prints a warning.

// watchFile calls compare before it returns, and again whenever a file changes, until ctx ends.
func watchFile(ctx context.Context, path string, compare func()) {
	last := ""
	look := func() {
		info, err := os.Stat(path)
		stamp := fmt.Sprint(err)
		if err == nil {
			stamp = fmt.Sprint(info.Size(), info.ModTime())
		}
		if stamp != last {
			last = stamp
			compare()
		}
	}
	look()
	go func() {
		for wait.Sleep(ctx, time.Second) {
			look()
		}
	}()
}

// compareElection warns if the election file differs from the manifest.
func (c *club) compareElection() {
	if err := officer.CheckUnedited(c.ElectionFile, c.e); err != nil {
		c.Say("warning: %s has changed, which has no effect on this election: %v. See 'hustings officer --help' for what can still change.", c.ElectionFile, errors.Unwrap(err))
	}
}

// compareMembers warns if the member list differs from the roll.
func (c *club) compareMembers() {
	var differences registrar.Imported
	list, err := c.readMembers()
	if err == nil {
		err = c.withBook(func(book *registrar.Book) (err error) {
			differences, err = book.Import(list, registrar.ImportOptions{Update: true, DryRun: true})
			return err
		})
	}
	advice := "The poll is open, so only the commands under 'hustings roll' change the roll."
	if time.Now().Unix() < c.e.Opens {
		advice = "To add or change members, stop this and give the same command again. Only 'hustings roll strike' takes one off."
	}
	switch {
	case err != nil:
		c.Say("warning: %s cannot be compared with the roll, which stays as it was: %v", c.MembersFile, err)
	case differences.Added+differences.Updated+differences.Absent > 0:
		c.Say("warning: %s differs from the roll, and that has no effect: %d members are new, %d have changed and %d are missing. %s",
			c.MembersFile, differences.Added, differences.Updated, differences.Absent, advice)
	}
}
