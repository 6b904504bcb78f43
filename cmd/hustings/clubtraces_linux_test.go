package main

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
)

// These tests show what a club learns from its backup, its public URL and its members, where its anchor shows nothing.

// starts reports whether the club goes on, if each of its questions gets a yes.
func (c *plainClub) starts() (running bool) {
	c.write("said", "")
	c.start("", c.command()+" --yes >said 2>&1 &")
	c.await("the start", func() bool {
		running = strings.Contains(c.read("said"), "Leave this running") || strings.Contains(c.read("said"), "The club is paused")
		return running || strings.Contains(c.read("said"), "error:")
	})
	return running
}

// startOneOfTwo moves a club and starts it. The next command is for a twin of that folder, on a third machine.
func startOneOfTwo(t *testing.T) *plainClub {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "hustings club move moved; cp -a moved twin")
	c.onMachine("second")
	c.flags = " --dir moved"
	c.restart("Leave this running")
	c.onMachine("third")
	c.flags = " --dir twin"
	return c
}

func (c *plainClub) elsewhere() string {
	return " --backup none --listen " + net.JoinHostPort(c.hosts["club"], "18081")
}

func TestAMovedClubStartsOnOnlyOneMachine(t *testing.T) {
	c := startOneOfTwo(t)
	c.contains(c.refusal(" --yes"+c.elsewhere()), "running from another copy of its folder, at "+c.url())
	c.stop()
	c.contains(c.refusal(" --yes"), "the backup in stick shows", "--accept-risk")
}

// The machine was taken for dead, and the public URL now leads to its successor.
func TestAClubThatHasLostItsURLDoesNotClose(t *testing.T) {
	c := startOneOfTwo(t)
	c.stop()
	c.onMachine("second")
	c.write("moved/visited", c.url())
	c.write("cut-off", "")
	c.start("", c.command()+" --dir moved"+c.elsewhere()+" >cut-off 2>&1 &")
	c.await("the start", func() bool { return strings.Contains(c.read("cut-off"), "Leave this running") })
	c.onMachine("third")
	c.flags += " --backup none"
	c.restart("Leave this running")
	c.await("an outage at the first", func() bool {
		status := c.get("http://" + net.JoinHostPort(c.hosts["club"], "18081") + "/status")
		return strings.Contains(status, "No member can vote now") && strings.Contains(c.read("cut-off"), "running from another copy")
	})
}

func TestARunningClubOutlivesItsAnchor(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.run("", "mv state deleted")
	c.vote(0)
	c.run("", "mv state deleted-again")
	c.restart("Leave this running")
	c.finish()
	if strings.Contains(c.read("club/results/report.html"), "may be missing") {
		t.Error("a whole folder declares a loss")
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
	c.run("", "mv club final; cp -a copy club")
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
	before := c.run("", "rm -r stick; "+anchor)
	c.wantNoSecondCount()
	if c.run("", anchor) != before {
		t.Error("the copy that was refused has changed the anchor")
	}
}

func TestACopyOnANewMachineDecryptsNoSecondList(t *testing.T) {
	c := putBackAfterTheResult(t)
	c.onMachine("new")
	c.wantNoSecondCount()
	c.contains(c.run("", "hustings verify stick/*/record"), "2 of 2 votes")
	c.onMachine("state")
	c.flags = " --dir final"
	c.restart("Publish ")
}

// goBackToASnapshot takes some folders back to before a ballot. An anchor in a chosen place does not show that it was copied.
func goBackToASnapshot(t *testing.T, disk string) *plainClub {
	c := newPlainClub(t, 3, true)
	c.flags = " --anchor state"
	c.restart("Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "tar cf snapshot "+disk)
	c.restart("Leave this running")
	c.vote(1)
	c.stop()
	c.run("", "rm -r "+disk+"; tar xf snapshot")
	return c
}

func TestTheBackupShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state")
	said := c.refusal(" --yes")
	c.contains(said, "the backup in stick shows")
	c.flags += " --accept-risk " + logName.FindStringSubmatch(said)[1]
	c.run("", "mv stick locked-away")
	c.restart("The club is paused")
	c.resume()
	c.stop()
	c.run("", "mv locked-away stick")
	c.restart("Leave this running")
}

// By the time that the backup is attached, the club's new log is longer than the one that it has lost.
func TestABackupThatIsAttachedLateShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state")
	c.run("", "mv stick locked-away")
	c.restart("Leave this running")
	c.vote(2)
	c.run("club", "hustings roll reissue --yes --keys keys/registrar "+c.mail.Messages()[1].To[len("member"):][:5])
	c.run("", "mv locked-away stick")
	c.resume()
	c.contains(c.read("said"), "the backup shows that the club has gone back")
}

// The lost ballot is under a key of which the snapshot has never heard.
func TestAReceiptShowsASnapshotFromBeforeARestore(t *testing.T) {
	const disk = "club state stick"
	c := goBackToASnapshot(t, disk)
	for range 2 {
		c.restart("Leave this running")
		again := c.start("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for")+" &")
		c.resume()
		c.check(again.wait())
		c.stop()
		c.run("", "rm -r "+disk+"; tar xf snapshot")
	}
}

func TestAPausedCopyLeavesTheWholeFolderAbleToStart(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.vote(0)
	c.stop()
	c.onMachine("spare")
	c.flags = " --dir copy --accept-risk " + logName.FindStringSubmatch(c.refusal(" --dir copy"))[1]
	c.restart("The club is paused")
	c.onMachine("state")
	c.flags = ""
	c.restart("Leave this running")
}

// The receipt pauses the club once. A second copy of it tells the club nothing new.
func TestAMembersReceiptShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state stick")
	c.restart("Leave this running")
	c.run("", "cp -a voter-1 second-copy")
	again := c.start("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for")+" &")
	c.resume()
	c.check(again.wait())
	c.refused("", c.voting("second-copy", c.mail.Messages()[1].Code(), "--mark rules=for"), "already voted")
	c.finish()
	c.contains(c.run("", "hustings verify club/record"), "may be missing", "2 of 2 votes")
}

func TestAReceiptAfterTheResultIsDeclaredOnce(t *testing.T) {
	c := goBackToASnapshot(t, "club state stick")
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

func TestNothingButALostBallotsReceiptPausesAClub(t *testing.T) {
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
	c := goBackToASnapshot(t, "club state stick")
	c.restart("Leave this running")
	c.finish()
	c.run("", "rm -r club/keys")
	c.refused("", c.voting("voter-1", c.mail.Messages()[1].Code(), "--mark rules=for --timeout 5s"), "has lost the ballot")
	c.contains(c.read("said"), "the declaration cannot say so")
	c.stop()
}

func TestAStartThatChangesNothingAgesNoCopy(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.flags = " --dir copy"
	c.restart("Leave this running")
}

// Only the registrar has worked since the copy, so the log is the same.
func TestAClubRefusesACopyWithAnOlderBook(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.run("club", "hustings roll export --member 00001 --out merge --keys keys/registrar --yes")
	c.stop()
	c.run("", "rm -r stick club/roll club/keys/registrar; cp -a copy/roll club; cp -a copy/keys/registrar club/keys")
	c.contains(c.refusal(" --yes"), "its registrar's book", "--accept-risk")
}

func TestNoDeskGoesOnInAFolderThatHasMoved(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.refused("", "flock --shared club/roll/lock hustings club move moved", "help desk")
	c.run("", "hustings club move moved")
	c.refused("club", "hustings roll desk add Pat --keys keys/registrar", "has moved away")
}

// showLoss has a member vote again whose ballot was lost, which must pause the club.
func (c *plainClub) showLoss(member int) {
	c.restart("Leave this running")
	again := c.start("", c.voting(fmt.Sprint("voter-", member), c.mail.Messages()[member].Code(), "--mark rules=for")+" &")
	c.resume()
	c.check(again.wait())
	c.stop()
}

// Each club has declared one loss, and then goes back to a snapshot twice. So the second lost ballot is under a key that it lacks.
func TestAReceiptShowsASnapshotAfterADeclaredLoss(t *testing.T) {
	t.Parallel()
	const disk = "club state stick"
	for name, then := range map[string]string{"in place": "true", "moved": "hustings club move --anchor state moved; rm -r club; mv moved club"} {
		t.Run(name, func(t *testing.T) {
			c := goBackToASnapshot(t, disk)
			c.showLoss(1)
			c.run("", "tar cf snapshot "+disk)
			c.restart("Leave this running")
			c.vote(2)
			c.stop()
			for range 2 {
				c.run("", "rm -r "+disk+"; tar xf snapshot; "+then)
				c.showLoss(2)
			}
		})
	}
}

func TestCheckingALostReceiptShowsASnapshot(t *testing.T) {
	c := goBackToASnapshot(t, "club state stick")
	c.restart("Leave this running")
	c.refused("", "hustings receipt voter-1/*/*/receipt --manifest club/manifest.json --board "+c.url(), "has gone on from a copy")
	c.resume()
}
