package main

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"hustings/internal/testkit/bugtest"
)

// These tests post papers that a club made in a history which it has lost.

func startPaperClub(t *testing.T, flags string) *plainClub {
	c := newPlainClub(t, 0, true)
	c.write("members.csv", "id,name,email,address\n1,Ann Amis,ann@members.example,1 Old Road\n2,Bo Boyd,bo@members.example,2 High Street\n3,Cy Cole,cy@members.example,3 High Street\n")
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.flags = flags
	c.restart("Leave this running")
	return c
}

func (c *plainClub) roll(words string) {
	c.run("club", "hustings roll "+words+" --keys keys/registrar --yes")
}

func (c *plainClub) enrol(id, address string) {
	c.write("members.csv", c.read("members.csv")+fmt.Sprintf("%s,Late %[1]s,%[1]s@members.example,%s\n", id, address))
	c.roll("import ../members.csv")
}

func (c *plainClub) readdress(id, address string) {
	c.write("fix.csv", fmt.Sprintf("id,address\n%s,%s\n", id, address))
	c.roll("correct ../fix.csv --replace 1")
}

func TestASnapshotGivesNoPaperToItsSlotsNextMember(t *testing.T) {
	c := startPaperClub(t, " --anchor state")
	c.stop()
	c.run("", "tar cf snapshot club state stick members.csv")
	c.restart("Leave this running")
	c.enrol("gone", "4 Mill Lane")
	lost := c.returnCodeOf("gone")
	c.stop()
	c.run("", "rm -r club state stick; tar xf snapshot")
	c.restart("Leave this running")
	c.enrol("next", "5 Mill Lane")
	c.awaitOpening()
	c.contains(c.closeAndMark(fmt.Sprintf("1,%s\n2,%s\n", lost, c.returnCodeOf("next"))), "1,set aside,", "2,open")
}

// The bureau's file is given twice, with a change of the member's details in between.
func TestALateMembersPaperOutlivesAChangeOfDetails(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	first := c.read("members.csv")
	c.enrol("late", "4 Mill Lane")
	posted := c.returnCodeOf("late")
	c.write("members.csv", first)
	c.pauseOnCopy()
	c.enrol("other", "5 Mill Lane")
	c.enrol("late", "4 Mill Lane HB1 2CD")
	c.resume()
	c.closeWith("1," + posted + "\n")
	c.decide(map[string]string{"1": "keep"})
	c.contains(c.mark(), "1,open")
	c.write("fix.csv", "id,address\nlate,6 Mill Lane\n")
	c.roll("correct ../fix.csv")
	c.contains(c.mark(), "1,open")
}

// The latest list is the same as the copy's, and the operator repeats nothing.
func TestAStrangersPaperIsNotOpenedAfterARestore(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	c.returnCodeOf("1")
	c.readdress("1", "9 Wrong Road")
	strayed := c.returnCodeOf("1")
	c.readdress("1", "1 Old Road")
	stolen := c.returnCodeOf("2")
	c.roll("reissue 2 --cancel-paper")
	rows := fmt.Sprintf("1,%s\n2,%s\n3,%s\n4,%s\n", strayed, stolen, c.returnCodeOf("2"), c.returnCodeOf("3"))
	c.pauseOnCopy()
	c.resume()
	c.closeWith(rows)
	c.decide(map[string]string{"1": "cancel", "2": "cancel"})
	c.contains(c.mark(), "1,set aside,", "2,set aside,", "3,open", "4,open")
}

func (c *plainClub) startDesk() (desk *process, address string) {
	address = c.hosts["club"] + ":18082"
	desk = c.start("club", "hustings roll desk --keys keys/registrar --listen "+address+" 2>../desk &")
	c.await("the desk", func() bool { return strings.Contains(c.get("http://"+address), "Sign in") })
	return desk, address
}

func TestTheAnchorCoversWorkBesideAStoppedClub(t *testing.T) {
	c := startPaperClub(t, "")
	posted := c.returnCodeOf("1")
	c.run("club", "hustings roll desk add Pat --keys keys/registrar >../password")
	desk, address := c.startDesk()
	c.stop()
	c.run("", "cp -a club copy")
	c.signInAt(address, c.read("password"))("/envelopes", url.Values{"code": {posted}})
	c.check(desk.stop())
	c.flags = " --dir copy"
	if c.starts() {
		t.Fatal("the copy starts unasked")
	}
	c.contains(c.read("said"), "its registrar's book", "--accept-risk")
	c.refused("copy", "hustings roll desk add Sam --keys keys/registrar", "old copy")
	c.flags = ""
	c.restart("Leave this running")
}

const keyedCommand = "hustings paper keyed --out ../papers.csv --keys keys/registrar"

func (c *plainClub) keyFirstPaper(clerks ...string) {
	desk, address := c.startDesk()
	for _, clerk := range clerks {
		c.run("club", "hustings roll desk add "+clerk+" --keys keys/registrar >../password")
		c.keyAt(address, c.read("password"), 1, 1)
	}
	c.check(desk.stop())
}

func TestMovingAPausedClubKeepsItsKeyedPapers(t *testing.T) {
	bugtest.Expect(t, "journal/moving-a-paused-club-erases-keying.md", "the move has erased the keyed paper")
	c := startPaperClub(t, "")
	c.awaitOpening()
	c.closeAndMark("1," + c.returnCodeOf("1") + "\n")
	c.stop()
	c.run("", "cp -a club copy")
	c.restart("The result waits")
	c.pauseOnCopy()
	c.keyFirstPaper("Pat", "Sam")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
	c.stop()
	c.run("", "hustings club move moved")
	c.flags = " --dir moved --yes"
	c.restart("The club is paused")
	if strings.Contains(c.run("moved", keyedCommand), "Papers written: 0") {
		t.Error("the move has erased the keyed paper")
	}
}

// Clerks may have mended the paper since the copy.
func TestAClubsCopyKeepsNoKeyedPaper(t *testing.T) {
	c := startPaperClub(t, "")
	c.awaitOpening()
	c.closeAndMark("1," + c.returnCodeOf("1") + "\n")
	c.keyFirstPaper("Pat", "Sam")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
	c.stop()
	c.run("", "cp -a club copy")
	c.restart("The result waits")
	c.pauseOnCopy()
	c.contains(c.read("said"), "key every paper again")
	c.contains(c.run("club", keyedCommand), "Papers written: 0")
	c.keyFirstPaper("Una", "Val")
	c.restart("The club is paused")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
}

// The copy replaces the code once more than the lost machine did, so the two number their versions differently.
func TestARepeatedCancellationSparesThePaperThatFollowedIt(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	stolen := c.returnCodeOf("1")
	c.roll("reissue 1 --cancel-paper")
	posted := c.returnCodeOf("1")
	c.pauseOnCopy()
	c.roll("reissue 1")
	c.roll("reissue 1 --cancel-paper")
	c.resume()
	c.closeWith(fmt.Sprintf("1,%s\n2,%s\n", stolen, posted))
	c.refused("club", "hustings paper decide keep "+stolen+" --keys keys/registrar --yes", "cannot be kept")
	c.decide(map[string]string{"2": "keep"})
	c.contains(c.mark(), "1,set aside,", "2,open")
}

func TestARestoreCancelsNoPaperThatTheLostMachineKept(t *testing.T) {
	c := startPaperClub(t, "")
	posted := c.returnCodeOf("1")
	c.keepCopy()
	c.write("members.csv", strings.Replace(c.read("members.csv"), "1 Old Road", "1 Old Road HB1 2CD", 1))
	c.roll("import ../members.csv --keep-papers --replace 1")
	c.pauseOnCopy()
	c.flags = " --replace 1"
	c.restart("The club is paused")
	c.resume()
	c.closeWith("1," + posted + "\n")
	c.refused("club", c.marking(), "paper decide keep")
	c.run("club", "hustings paper decide keep 1 --keys keys/registrar --yes")
	c.contains(c.mark(), "1,open")
}

func TestARestoredClubTakesNoStrikeAfterTheStop(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	c.pauseOnCopy()
	c.run("club", "hustings officer stop --keys keys/officer --yes; sed -i /Cole/d ../members.csv")
	c.refused("club", "hustings roll import ../members.csv --strike 1 --keys keys/registrar --yes", "no member can be struck")
}

func TestTheCheckKnowsACodeThatARestoreVoided(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	void := c.replacementFor("00001")
	c.pauseOnCopy()
	good := c.replacementFor("00001")
	c.resume()
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.contains(c.run("", c.voting("voter", good, "--check")), "Nobody has used")
	c.finish()
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.restart("Publish ")
	c.refused("", c.voting("voter", void, "--check"), "no longer works")
	c.contains(c.run("", c.voting("voter", good, "--check")), "Nobody has used")
}
