package main

import (
	"path/filepath"
	"strings"
	"testing"
)

// These tests attach a club's backup late, or give it a history that the club does not share.

func TestABackupThatIsAttachedLateShowsAResult(t *testing.T) {
	c := putBackAfterTheResult(t)
	c.onMachine("new")
	c.run("", "mv stick locked-away")
	c.flags = " --accept-risk " + logName.FindStringSubmatch(c.refusal(""))[1]
	if !c.starts() {
		t.Fatal(c.read("said"))
	}
	c.run("", "mv locked-away stick")
	c.await("the refusal", func() bool { return strings.Contains(c.read("said"), "already has a result") })
}

func TestABackupThatIsAttachedLateGetsTheRecord(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.run("", "mv stick locked-away")
	c.finish()
	c.run("", "mv locked-away stick")
	c.await("the note of the result", func() bool {
		notes, err := filepath.Glob(c.path("stick/*/declared"))
		c.check(err)
		return notes != nil
	})
	c.run("", "hustings verify stick/*/record")
}

// The moved club was taken for dead, and a copy from before the move has gone on in its place.
func TestTheBackupShowsAMovedClubThatACopyWentOn(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.stop()
	c.run("", "hustings club move moved")
	c.onMachine("second")
	c.flags = " --dir moved"
	c.restart("Leave this running")
	c.onMachine("state")
	c.pauseOnCopy()
	c.resume()
	c.vote(0)
	c.stop()
	c.onMachine("second")
	c.flags = " --dir moved"
	if c.starts() {
		t.Fatal("the moved club starts unasked")
	}
	c.contains(c.read("said"), "the backup in stick shows")
}
