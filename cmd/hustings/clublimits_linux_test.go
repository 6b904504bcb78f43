package main

import (
	"strings"
	"testing"

	"hustings/internal/testkit/bugtest"
)

// These tests show what a club cannot tell without its anchor.

func TestAMovedClubStartsOnOnlyOneMachine(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "has started on two machines")
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "hustings club move moved; cp -a moved twin")
	c.onMachine("second")
	c.flags = " --dir moved"
	c.restart("Leave this running")
	c.stop()
	c.onMachine("third")
	c.flags = " --dir twin"
	if c.starts() {
		t.Error("one folder has started on two machines")
	}
}

// starts reports whether the club goes on, if each of its questions gets a yes.
func (c *plainClub) starts() (running bool) {
	c.write("said", "")
	c.start("", c.command()+" --yes >said 2>&1 &")
	c.await("the start", func() bool {
		running = strings.Contains(c.read("said"), "Leave this running")
		return running || strings.Contains(c.read("said"), "error:")
	})
	return running
}

func TestAWholeFolderNeedsNoAnchor(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "is taken for an old copy")
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "rm -r state")
	if !c.starts() {
		t.Error("a whole folder is taken for an old copy")
	}
}

// putBackAfterTheResult leaves a copy from before the close in the place of a club that has declared.
func putBackAfterTheResult(t *testing.T) *plainClub {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.keepCopy()
	c.vote(1)
	c.finish()
	c.stop()
	c.run("", "rm -r club; cp -a copy club")
	return c
}

func (c *plainClub) wantNoSecondCount() {
	c.flags = " --accept-risk " + logName.FindStringSubmatch(c.refusal(""))[1]
	if c.starts() {
		c.Fatal("the copy goes on towards a second result")
	}
	c.contains(c.read("said"), "already has a result")
}

// The refusal comes before the copy's log is read, so it holds in every phase, and it leaves the anchor as it was.
func TestACopyDecryptsNoSecondList(t *testing.T) {
	const anchor = "cat state/hustings/clubs/*/anchor.json"
	c := putBackAfterTheResult(t)
	before := c.run("", anchor)
	c.wantNoSecondCount()
	if c.run("", anchor) != before {
		t.Error("the copy that was refused has changed the anchor")
	}
}

func TestACopyOnANewMachineDecryptsNoSecondList(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "towards a second result")
	c := putBackAfterTheResult(t)
	c.onMachine("new")
	c.wantNoSecondCount()
}
