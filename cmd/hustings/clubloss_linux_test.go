package main

import (
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/transport/boardapi"
)

// These tests lose a club's journal, or take it back with its machine.

const wholeDisk = "club state stick"

// goBackToASnapshot takes some folders back to before the second member's ballot.
func goBackToASnapshot(t *testing.T, disk string) *plainClub {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "tar cf snapshot "+disk)
	c.restart("Leave this running")
	c.vote(1)
	c.stop()
	c.run("", "rm -r "+disk+"; tar xf snapshot")
	return c
}

// Every input is that of an honest start, so no design can pass.
func TestASnapshotThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/club/a-club-is-a-cache.md", "starts unasked")
	c := goBackToASnapshot(t, wholeDisk)
	c.restart("Leave this running")
	t.Error("a snapshot starts unasked")
}

func TestASnapshotOfTheMachineLosesNothingFromAJournalElsewhere(t *testing.T) {
	c := startSharedClub(t)
	c.stop()
	c.run("", "mkdir -p state; tar cf snapshot "+wholeDisk)
	c.restart("Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "rm -r "+wholeDisk+"; tar xf snapshot")
	c.restart("Leave this running")
	c.wantVotes(1)
}

// rerun holds the election again, in which no earlier code works.
func (c *plainClub) rerun() {
	mails := len(c.mail.Messages())
	rerun := strings.Replace(c.command(), "club", "club rerun", 1)
	c.refused("", rerun+" </dev/null", "Call it off")
	c.write("said", "")
	c.running = c.start("", rerun+" --yes >said 2>&1 &")
	c.says("Leave this running")
	c.awaitOpening()
	c.run("", "rm -rf voter-*; ! "+c.voting("earlier", c.mail.Messages()[0].Code(), "--claim-only"))
	c.vote(mails)
	c.stop()
	c.refused("", rerun+" --yes", "has lost nothing")
	c.restart("Leave this running")
	c.wantVotes(1)
}

func TestTheBackupShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state")
	c.contains(c.halts(" --yes"), "the backup shows", "rerun")
	c.contains(c.halts(" --yes --backup none"), "the backup shows")
	c.refused("club", vouching, "cannot go on")
	c.rerun()
}

func TestARerunGoesByTheBackup(t *testing.T) {
	goBackToASnapshot(t, "club state").rerun()
}

// Only the registrar has worked since the snapshot, so the log is the same.
func TestTheBackupShowsASnapshotWithAnOlderBook(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.awaitOpening()
	c.stop()
	c.run("", "tar cf snapshot club state")
	c.restart("Leave this running")
	c.roll("export --member 00001 --out merge")
	c.stop()
	c.run("", "rm -r club state; tar xf snapshot")
	c.contains(c.halts(""), "the registrar's work had gone further")
}

// By the time that the backup is attached, the club's new log is longer than the one that it has lost.
func TestABackupThatIsAttachedLateShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state")
	c.run("", "mv stick locked-away")
	c.restart("Leave this running")
	c.vote(2)
	c.roll("reissue " + c.mail.Messages()[1].To[len("member"):][:5])
	c.run("", "mv locked-away stick")
	c.awaitHalt("the backup shows")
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

func TestAJournalThatHasGoneBackIsRefused(t *testing.T) {
	c := goBackToASnapshot(t, "state")
	c.contains(c.halts(" --yes --backup none"), "has lost data", "--store-is-gone")
	c.run("club", vouching)
	c.restart("Leave this running")
	c.wantVotes(2)
}

// Each history that is lost ends the election, however often the machine goes back.
func TestEveryLostHistoryEndsAClub(t *testing.T) {
	c := goBackToASnapshot(t, wholeDisk)
	for _, handIn := range []string{
		c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for --timeout 5s"),
		"hustings receipt voter-1/*/*/receipt --manifest club/manifest.json --board " + c.url(),
	} {
		c.run("", "rm -r "+wholeDisk+"; tar xf snapshot")
		c.restart("Leave this running")
		c.refused("", handIn, "has ended")
		c.awaitHalt("error: this election cannot go on")
		c.contains(c.halts(" --yes"), "a member's receipt shows", "rerun")
	}
	c.rerun()
}

func TestALostDiskMeansARerun(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.kill()
	c.run("", "mv club old-club; mv state old-state")
	c.contains(c.refusal(" --yes"), "is not there", "club rerun")
	c.refused("club", vouching, "holds no log")
	c.rerun()
	c.stop()
	c.run("", "rm -r state; mv old-state state")
	c.contains(c.halts(" --dir old-club"), "has been called off")
}

// Neither the journal nor the backup was attached when the election was called off.
func TestABackupLearnsOfARerunThatItMissed(t *testing.T) {
	c := startSharedClub(t)
	c.keepCopy()
	c.stop()
	c.run("", "mv share unmounted; mv stick locked-away")
	c.rerun()
	c.stop()
	c.run("", "cp -a unmounted/* share; rm -r stick; mv locked-away stick")
	c.restart("Publish ")
	c.stop()
	c.contains(c.halts(" --dir copy"), "has been called off")
}

// The share was taken for lost, and has come back. The copy knows only that share.
func TestAnOldCopyFollowsTheJournalThatReplacedItsOwn(t *testing.T) {
	c := startSharedClub(t)
	c.keepCopy()
	c.stop()
	c.run("", "mv share unmounted; "+vouching+" --backup stick")
	c.flags = ""
	c.restart("Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "mv unmounted share")
	c.refused("", strings.Replace(c.command(), "club", "club rerun", 1)+" --dir copy </dev/null", "has lost nothing")
	c.putBackCopy("Leave this running")
	c.wantVotes(1)
}

// The damage lies before the head that each folder has noted, so only a rebuild meets it.
func TestAJournalWithAnOldDamagedSegmentCanBeGivenUp(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.vote(0)
	c.stop()
	c.run("", "truncate -s -1 state/hustings/journals/*-log/0-segment-000000000002")
	c.contains(c.halts(" --dir copy"), "has lost data")
	c.refused("copy", vouching, "is an old copy")
	c.refused("", strings.Replace(c.command(), "club", "club rerun", 1)+" --dir copy </dev/null", "Call it off")
	c.run("club", vouching+" --backup ../stick")
	c.run("", "rm -r club")
	c.restart("Leave this running")
	c.wantVotes(1)
}

// The old machine was taken for dead with its local journal, and its visit still stands. The public URL leads to its successor.
func TestAClubThatHasLostItsURLDoesNotClose(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.visit()
	c.stop()
	c.write("cut-off", "")
	c.run("", "cp -a club copy; mv state cut; XDG_STATE_HOME=$PWD/new "+vouching+" --dir copy; mv cut state")
	c.start("", c.command()+" --backup none"+c.elsewhere()+" >cut-off 2>&1 &")
	c.await("the start", func() bool { return strings.Contains(c.read("cut-off"), "Leave this running") })
	c.onMachine("new")
	c.flags = " --dir copy"
	c.restart("Leave this running")
	c.await("an outage at the first", func() bool {
		isShut := c.get("http://"+net.JoinHostPort(c.hosts["club"], "18081")+"/can-vote") == ""
		return isShut && strings.Contains(c.read("cut-off"), "running from another copy")
	})
}

func TestAReceiptAfterTheResultIsDeclaredOnce(t *testing.T) {
	c := goBackToASnapshot(t, wholeDisk)
	c.restart("Leave this running")
	c.finish()
	c.run("", "cp -a voter-1 second-copy")
	for _, device := range []string{"voter-1", "second-copy"} {
		c.refused("", c.voting(device, c.mail.Messages()[1].Code(), "--mark rules=for"), "has lost the ballot")
	}
	c.restart("Publish ")
	if told := strings.Count(c.read("club/results/report.html"), "went on from a copy"); told != 1 {
		t.Errorf("the declaration tells of %d losses", told)
	}
}

func TestNothingButALostBallotsReceiptEndsAClub(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	receipt := string(record.FindReceipt([]byte(c.run("", "cat voter-0/*/*/receipt"))))
	handIn := func() {
		for text, want := range map[string]int{receipt: http.StatusOK, receipt[:len(receipt)/2]: http.StatusForbidden, "": http.StatusForbidden} {
			answer, err := http.Post(c.url()+boardapi.LostReceiptPath, "text/plain", strings.NewReader(text))
			c.check(err)
			c.check(answer.Body.Close())
			if answer.StatusCode != want {
				t.Errorf("%q got the status %d", text, answer.StatusCode)
			}
		}
	}
	handIn()
	c.finish()
	c.restart("Publish ")
	handIn()
}

func TestAReceiptDoesNotStopAClubWhoseKeysAreDeleted(t *testing.T) {
	c := goBackToASnapshot(t, wholeDisk)
	c.restart("Leave this running")
	c.finish()
	c.run("", "rm -r club/keys")
	c.refused("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for --timeout 5s"), "has lost the ballot")
	c.contains(c.read("said"), "the declaration cannot say so")
	c.stop()
}

// The operator vouches for a copy that lacks a member's claim, and the member tries both credentials.
func TestAWrongWordGivesNobodyTwoVotes(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.awaitOpening()
	c.run("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--claim-only"))
	c.keepCopy()
	code := c.mail.Messages()[0].Code()
	c.run("", c.voting("first", code, "--claim-only"))
	c.vouchForCopy()
	c.run("", c.voting("second", code, "--mark rules=for"))
	c.run("", "! "+c.voting("first", code, "--mark rules=against"))
	c.vote(1)
	c.contains(c.wantVotes(2), "word")
}

func TestAReceiptEndsAClubThatWentOnByAWrongWord(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.vote(0)
	c.vouchForCopy()
	c.refused("", c.voting("voter-0", c.mail.Messages()[0].Code(), "--mark rules=for --timeout 5s"), "has ended")
	c.run("", "! "+c.voting("voter-1", c.mail.Messages()[1].Code(), "--claim-only --timeout 3s"))
	c.awaitHalt("rerun")
}

func TestNoWordGivesASecondResult(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.keepCopy()
	c.vote(1)
	c.finish()
	c.stop()
	c.run("", "rm -r club state; cp -a copy club")
	c.refused("club", vouching+" --backup ../stick", "already has a result")
	c.run("club", vouching)
	c.contains(c.halts(""), "already has a result")
	c.contains(c.run("", "hustings verify stick/*/record"), "2 of 2 votes")
}

// One copy is vouched for twice. The credential and the code that the first gave out are void after the second.
func TestTwoRestoresOfOneCopyShareNothing(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	var seen [2][2]string
	for round := range seen {
		c.vouchForCopy()
		c.run("", c.voting("phone", c.mail.Messages()[0].Code(), "--claim-only"))
		seen[round] = [2]string{c.run("", "cat phone/*/*/signature"), c.mail.Messages()[3+round].Code()}
	}
	if seen[0][0] == seen[1][0] || seen[0][1] == seen[1][1] {
		t.Errorf("a signature or a code was given out twice: %q", seen)
	}
}

// A late member's slot goes to another after the restore. The two share a device, on which the first tries their old code.
func TestAWalletShowsNoOtherMembersReceipt(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	first := c.read("members.csv")
	c.write("members.csv", first+"4,Late Comer,late@members.example\n")
	c.restart("Leave this running")
	c.write("members.csv", first+"5,Later Comer,later@members.example\n")
	c.vouchForCopy()
	if before, after := c.mail.Messages()[3], c.mail.Messages()[4]; strings.Contains(before.Body, "failed") || !strings.Contains(after.Body, "failed") {
		t.Errorf("only the second mail should tell of the loss:\n%s\n%s", before.Body, after.Body)
	}
	c.run("", c.voting("shared", c.mail.Messages()[4].Code(), "--mark rules=for"))
	said := c.run("", "! "+c.voting("shared", c.mail.Messages()[3].Code(), "--mark rules=for 2>&1"))
	if strings.Contains(said, "already voted") {
		t.Errorf("the first member is shown the receipt of the second:\n%s", said)
	}
}

func TestTheCheckKnowsACodeThatARestoreVoided(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	void := c.replacementFor("00001")
	c.vouchForCopy()
	good := c.replacementFor("00001")
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.contains(c.run("", c.voting("voter", good, "--check")), "Nobody has used")
	c.finish()
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.restart("Publish ")
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.contains(c.run("", c.voting("voter", good, "--check")), "Nobody has used")
}
