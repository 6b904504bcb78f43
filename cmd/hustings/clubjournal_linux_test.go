package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"hustings/internal/util/journal/journaltest"
)

// These tests lose, copy and cut off a club's folder or machine, while its journal lasts. No start may ask anything.

func startSharedClub(t *testing.T) *plainClub {
	c := newPlainClub(t, 3, true)
	c.flags = " --journal share"
	c.unconfirmed = true
	c.restart("Leave this running")
	return c
}

func TestAClubOutlastsItsMachine(t *testing.T) {
	c := newPlainClub(t, 3, true)
	bucket := journaltest.NewBucket(t)
	c.env = append(c.env, bucket.Env...)
	c.flags = " --journal '" + bucket.URL + "'"
	c.unconfirmed = true
	c.restart("Leave this running")
	c.flags = ""
	lose := func(words string) {
		c.kill()
		c.run("", "rm -rf club state")
		c.restart(words)
	}
	c.vote(0)
	c.run("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--claim-only"))
	lose("Leave this running")
	c.vote(1)
	c.refused("", c.voting("other", c.mail.Messages()[0].Code(), "--mark rules=against"), "used")
	c.vote(2)
	c.awaitItsPage()
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the close", func() bool { return !strings.Contains(c.get(c.url()+"/status"), `"voting"`) })
	lose("Publish ")
	first := c.run("", "cat club/record/checkpoint")
	lose("Publish ")
	report := c.run("", "hustings verify club/record --seen voter-0/*/*/receipt --seen voter-1/*/*/receipt")
	c.contains(report, "3 of 3 votes")
	if c.read("club/record/checkpoint") != first || strings.Contains(report, "may be missing") || len(c.mail.Messages()) != 3 {
		t.Errorf("the record has changed, tells of a loss, or %d codes were mailed:\n%s", len(c.mail.Messages()), report)
	}
}

func TestAnOldCopyOfAClubCatchesUp(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.keepCopy()
	c.vote(1)
	c.run("", "rm -r stick")
	c.putBackCopy("Leave this running")
	c.vote(2)
	c.wantVotes(3)
}

// A rebuild that dropped a pin would let a mixer decrypt a second list.
func TestARebuildKeepsTheMixersPins(t *testing.T) {
	const pins = "cd club/keys/mixer && ls -i *.pin *.sealing && cat *.pin"
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.finish()
	c.stop()
	before := c.run("", pins)
	c.run("", "rm -r club/data")
	c.restart("Publish ")
	if after := c.run("", pins); after != before {
		t.Errorf("the pins were\n%s\nand are\n%s", before, after)
	}
}

// The two cannot reach each other, and have no backup.
func TestATwinThatLeftNoTraceIsNoticed(t *testing.T) {
	c := startSharedClub(t)
	c.keepCopy()
	c.run("", "rm -r stick")
	c.contains(c.halts(" --dir copy"+c.elsewhere()), "running from another copy of its folder, at "+c.url())
	c.vote(0)
	c.stop()
	c.onMachine("second")
	c.flags = " --dir copy"
	c.restart("Leave this running")
	c.vote(1)
	c.onMachine("state")
	c.flags = ""
	c.restart("Leave this running")
	c.vote(2)
	c.wantVotes(3)
}

func TestAResultThatLeftNoTraceIsNoticed(t *testing.T) {
	c := startSharedClub(t)
	c.vote(0)
	c.keepCopy()
	c.vote(1)
	c.finish()
	first := c.read("club/record/checkpoint")
	c.run("", "rm -rf stick state")
	c.putBackCopy("Publish ")
	if c.read("club/record/checkpoint") != first {
		t.Error("the copy has declared a second result")
	}
}

func TestAWholeFolderNeedsNothingElseOfItsMachine(t *testing.T) {
	c := startSharedClub(t)
	c.vote(0)
	c.stop()
	c.run("", "rm -rf state stick")
	c.restart("Leave this running")
	if strings.Contains(c.wantVotes(1), "may be missing") {
		t.Error("a whole folder declares a loss")
	}
}

// The old machine was taken for dead. It can reach neither the URL nor the backup, and its visit still stands.
func TestACutOffClubDeclaresNoSecondResult(t *testing.T) {
	c := startSharedClub(t)
	c.visit()
	c.vote(0)
	c.stop()
	c.write("cut-off", "")
	old := c.start("", c.command()+" --backup none"+c.elsewhere()+" >cut-off 2>&1 &")
	c.await("the start", func() bool { return strings.Contains(c.read("cut-off"), "Leave this running") })
	c.flags += " --dir new"
	c.restart("Leave this running")
	c.run("club", "! hustings officer stop --keys keys/officer --yes --wait 2s")
	c.wantHalt(old.wait(), c.read("cut-off"))
	c.contains(c.read("cut-off"), "started elsewhere")
	c.run("", "rm -r club; ln -s new club")
	c.vote(1)
	c.wantVotes(2)
}

func TestAnIdleClubStopsOnceAnotherHasStarted(t *testing.T) {
	c := startSharedClub(t)
	c.flags += c.elsewhere()
	c.restart("Vote at")
	c.start("", c.command()+" --dir new --listen "+net.JoinHostPort(c.hosts["club"], "18080")+" >new-said 2>&1 &")
	c.awaitHalt("started elsewhere")
}

func TestAFailingStoreCostsAClubOnlyTime(t *testing.T) {
	c := startSharedClub(t)
	c.vote(0)
	c.run("", "mv share unmounted")
	late := c.start("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for")+" &")
	before := c.get(c.url() + "/checkpoint")
	c.says("since the journal takes nothing")
	c.contains(c.read("said"), c.path("share"))
	signatures, err := filepath.Glob(c.path("voter-1/*/*/signature"))
	c.check(err)
	if signatures != nil || c.get(c.url()+"/checkpoint") != before || c.get(c.url()+"/can-vote") != "" {
		t.Error("the club has confirmed something, or says that members can vote")
	}
	health, err := http.Get(c.url() + "/healthz")
	c.check(err)
	defer health.Body.Close()
	why, err := io.ReadAll(health.Body)
	c.check(err)
	c.contains(string(why), "journal")
	c.run("", "test ! -e share; mv unmounted share")
	c.says("works again")
	c.check(late.wait())

	c.stop()
	c.run("", "mv share elsewhere")
	c.contains(c.refusal(""), c.path("share"), "Attach its storage")
	c.flags = " --journal elsewhere"
	c.restart("Leave this running")
	c.contains(c.run("club", "hustings status"), "2 ballots")
}

func TestALocalJournalMovesByItsCommand(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.contains(c.read("said"), c.path("state"), "if the disk is lost")
	c.vote(0)
	c.refused("club", "hustings journal move ../share", "stop the club")
	c.keepCopy()
	c.flags = " --journal share"
	c.restart("Leave this running")
	c.contains(c.read("said"), "--journal does not move it")
	c.stop()
	c.refused("club", vouching, "not gone")
	c.run("club", "hustings journal move ../share")
	c.flags = " --dir copy" // It knows only the old place.
	c.restart("Leave this running")
	c.vote(1)
	c.stop()
	c.run("", "rm -r club copy state")
	c.flags = ""
	c.restart("Leave this running")
	c.wantVotes(2)
}

// With no home to write to, the journal is beside the folder.
func TestClubWithoutAHome(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("file", "")
	for _, home := range []string{"", c.path("file")} {
		c.env = append(c.env, "XDG_STATE_HOME=", "HOME="+home)
		c.restart("Leave this running")
		c.contains(c.read("said"), c.path("club.journal"))
		c.restart("Leave this running")
		c.stop()
		c.run("", "rm -r club club.journal stick")
	}
	c.contains(c.refusal(" --journal club/here"), "inside club")
	c.contains(c.refusal(" --journal file"), "--journal", "not a directory")
	c.restart("Leave this running")
}

func TestAnEditedFileStartsNoSecondElectionUnasked(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "rm -r club; sed -i 's/meet in May/meet in June/' election.toml")
	c.contains(c.refusal(" </dev/null"), "unfinished election")
	c.run("", "mkdir club; cp stick/*/manifest.json club")
	c.restart("Leave this running")
	c.vote(0)
	if mails := len(c.mail.Messages()); mails != 3 {
		t.Errorf("%d codes were mailed", mails)
	}
}

func TestALostFolderWaitsForItsBackup(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.kill()
	c.run("", "rm -r club; mv stick locked-away")
	c.contains(c.refusal(" --yes"), "attach its backup", "club rerun")
	c.run("", "mv locked-away stick")
	c.restart("Leave this running")
	c.contains(c.run("club", "hustings status"), "1 ballot")
	c.kill()
	c.run("", "rm -r club stick")
	c.rerun()
	c.stop()
	c.run("", "rm -r club stick")
	c.restart("Leave this running") // That election had its result.
}

func TestAFinishedClubNeedsNoJournal(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.finish()
	c.stop()
	c.run("", "rm -r state")
	c.restart("Publish ")
}

// The operator repeats nothing, and only the thief's envelope comes back.
func TestAPaperThatWasCancelledAfterTheCopyIsNotOpened(t *testing.T) {
	c := startPaperClub(t, "")
	stolen := c.returnCodeOf("1")
	c.keepCopy()
	c.roll("reissue 1 --cancel-paper")
	c.enrol("late", "4 Mill Lane")
	posted := c.returnCodeOf("late")
	c.putBackCopy("Leave this running")
	c.contains(c.closeAndMark("1,"+stolen+"\n2,"+posted+"\n"), "1,set aside", "2,open")
}

// The command that took the papers dies with the machine.
func TestHeldPapersOutlastAClubsMachine(t *testing.T) {
	c := closeHeldClub(t, 30*time.Second)
	c.write("club/signing", "")
	c.start("club", "hustings officer papers --keys keys/officer --none --yes >signing 2>&1 & echo $! >pid")
	c.await("the command", func() bool { return strings.Contains(c.read("club/signing"), "Leave this running") })
	c.run("club", "kill -9 $(cat pid)")
	c.kill()
	c.run("", "rm -r club")
	c.restart("Publish ")
}

func TestMovingAClubKeepsItsKeyedPapers(t *testing.T) {
	c := startPaperClub(t, " --journal share")
	c.awaitOpening()
	c.closeAndMark("1," + c.returnCodeOf("1") + "\n")
	c.keyFirstPaper("Pat", "Sam")
	c.kill()
	c.run("", "rm -rf club state")
	c.restart("The result waits")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
}

// The store, or the whole machine, is away from before the closing time until after it.
func TestAClubDoesNotCloseOnAMemberWhoWaitedForItsJournal(t *testing.T) {
	t.Parallel()
	for name, losesMachine := range map[string]bool{"store": false, "machine": true} {
		t.Run(name, func(t *testing.T) {
			c, closes := newPlainClub(t, 3, true), time.Now().Add(45*time.Second)
			times := fmt.Sprintf("closes = %q\ngrace = \"20s\"", closes.UTC().Format(time.DateTime)+" UTC")
			file := regexp.MustCompile(`(?m)^grace = .*$`).ReplaceAllString(c.read("election.toml"), "")
			c.write("election.toml", regexp.MustCompile(`(?m)^closes = .*$`).ReplaceAllString(file, times))
			c.flags = " --journal share"
			c.restart("Leave this running")
			c.vote(0)
			if losesMachine {
				c.kill()
				c.run("", "rm -r club")
			} else {
				c.run("", "mv share unmounted")
			}
			time.Sleep(time.Until(closes.Add(35 * time.Second)))
			if losesMachine {
				c.restart("Leave this running")
			} else {
				c.run("", "mv unmounted share")
			}
			c.vote(1)
			c.says("Publish ")
			c.contains(c.run("", "hustings verify club/record"), "2 of 2 votes")
		})
	}
}
