package main

import (
	"strings"
	"testing"

	"hustings/internal/testkit/bugtest"
)

// These tests show what a club cannot tell if nothing that it can reach has seen the rest of its history.

func TestATwinThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "has started on two machines")
	c := startOneOfTwo(t)
	c.stop()
	c.run("", "rm -r stick")
	if c.starts() {
		t.Error("one folder has started on two machines")
	}
}

func TestAResultThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "towards a second result")
	c := putBackAfterTheResult(t)
	c.run("", "rm -r stick state")
	c.wantNoSecondCount()
}

func TestASnapshotThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "starts unasked")
	if goBackToASnapshot(t, "club state stick").starts() {
		t.Error("a snapshot starts unasked")
	}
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

// Each snapshot is returned to twice, so that a history with a key of its own is lost.
func TestEveryLostHistoryPausesAClub(t *testing.T) {
	bugtest.Expect(t, "journal/a-lost-receipt-went-unheard.md", "does not pause")
	const disk = "club state stick"
	c := goBackToASnapshot(t, disk)
	goBack := func() { c.run("", "rm -r "+disk+"; tar xf snapshot") }
	c.showLoss(1)
	goBack()
	c.showLoss(1)
	c.run("", "tar cf snapshot "+disk)
	c.restart("Leave this running")
	c.vote(2)
	c.stop()
	goBack()
	c.showLoss(2)
	goBack()
	c.restart("Leave this running")
	if said := c.run("", "! hustings receipt voter-2/*/*/receipt --manifest club/manifest.json --board "+c.url()+" 2>&1"); !strings.Contains(said, "club resume") {
		t.Error("the club does not pause")
	}
}

// The old machine was taken for dead. It can reach neither the URL nor the backup, and its visit still stands.
func TestACutOffClubDeclaresNoSecondResult(t *testing.T) {
	bugtest.Expect(t, "journal/a-visit-moved-with-its-club.md", "has declared a second result")
	c := startPlainClub(t, 3, true, "Leave this running")
	c.write("club/visited", c.url())
	c.keepCopy()
	c.vote(0)
	c.stop()
	c.onMachine("new")
	c.flags = " --dir copy --accept-risk " + logName.FindStringSubmatch(c.refusal(" --dir copy"))[1]
	c.restart("The club is paused")
	c.run("copy", "hustings officer stop --keys keys/officer --yes; hustings club resume --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	c.stop()
	c.onMachine("state")
	c.flags = c.elsewhere()
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the old machine", func() bool {
		return strings.Contains(c.read("said"), "Publish ") || strings.Contains(c.read("said"), "members cannot reach")
	})
	if strings.Contains(c.read("said"), "Publish ") {
		t.Error("the old machine has declared a second result")
	}
}

// The operator does not repeat the cancellation, and only the thief's envelope comes back.
func TestAPaperThatWasCancelledAfterTheCopyIsNotOpened(t *testing.T) {
	bugtest.Expect(t, "journal/a-restore-forgets-a-cancellation.md", "is opened unasked")
	c := startPaperClub(t, "")
	stolen := c.returnCodeOf("1")
	c.keepCopy()
	c.roll("reissue 1 --cancel-paper")
	c.pauseOnCopy()
	c.resume()
	c.closeWith("1," + stolen + "\n")
	c.write("out.csv", "")
	c.run("club", c.marking()+" || true")
	if strings.Contains(c.read("out.csv"), "1,open") {
		t.Error("the cancelled paper is opened unasked")
	}
}
