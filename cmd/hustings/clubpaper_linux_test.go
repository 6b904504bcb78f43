package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// These tests post papers that a club made in a history which it has lost, by a snapshot or by its operator's wrong word.

func (c *plainClub) readdress(id, address string) {
	c.write("fix.csv", fmt.Sprintf("id,address\n%s,%s\n", id, address))
	c.roll("correct ../fix.csv --replace 1")
}

// decide fails unless the marking asks about just these envelopes. It returns the checked envelope file.
func (c *plainClub) decide(decisions map[string]string) string {
	command := c.marking()
	said := c.run("club", "! "+command+" 2>&1")
	asked := regexp.MustCompile(`(\S+) in envelope "(\d+)"`).FindAllStringSubmatch(said, -1)
	if len(asked) != len(decisions) {
		c.Fatalf("the marking does not ask about %v:\n%s", decisions, said)
	}
	for _, line := range asked {
		command += fmt.Sprintf(" --%s %s", decisions[line[2]], line[1])
	}
	return c.run("club", command+"; cat ../out.csv")
}

// Nothing shows the snapshot, after which two late members are added in the other order, and a third not at all.
func TestASnapshotGivesNoLateMemberAnothersCodeOrPaper(t *testing.T) {
	c := startPaperClub(t, "")
	c.stop()
	c.run("", "tar cf snapshot members.csv "+wholeDisk)
	enrol := func(ids ...string) {
		for _, id := range ids {
			c.write("members.csv", c.read("members.csv")+fmt.Sprintf("%s,Late %[1]s,%[1]s@members.example,4 Mill Lane\n", id))
			c.restart("Leave this running")
		}
	}
	enrol("di", "ed", "gone")
	lostCode, lostPaper, strangers := c.mail.Messages()[3].Code(), c.returnCodeOf("di"), c.returnCodeOf("gone")
	c.stop()
	c.run("", "rm -r "+wholeDisk+"; tar xf snapshot")
	enrol("ed", "di", "next")
	c.awaitOpening()
	c.refused("", c.voting("phone", lostCode, "--claim-only"), "not signed under")
	rows := fmt.Sprintf("1,%s\n2,%s\n3,%s\n4,%s\n5,%s\n", lostPaper, c.returnCodeOf("ed"), c.returnCodeOf("di"), strangers, c.returnCodeOf("next"))
	c.contains(c.closeAndMark(rows), "1,open", "2,open", "3,set aside: second", "4,set aside,", "5,open")
}

// The bureau's file is given twice, with a change of the member's details in between.
func TestALateMembersPaperOutlivesAChangeOfDetails(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	first := c.read("members.csv")
	c.enrol("late", "4 Mill Lane")
	posted := c.returnCodeOf("late")
	c.write("members.csv", first)
	c.vouchForCopy()
	c.enrol("other", "5 Mill Lane")
	c.enrol("late", "4 Mill Lane HB1 2CD")
	c.closeWith("1," + posted + "\n")
	c.contains(c.decide(map[string]string{"1": "keep"}), "1,open")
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
	c.vouchForCopy()
	c.closeWith(rows)
	c.contains(c.decide(map[string]string{"1": "cancel", "2": "cancel"}), "1,set aside,", "2,set aside,", "3,open", "4,open")
}

// The copy replaces the code once more than the lost machine did, so the two number their versions differently.
func TestARepeatedCancellationSparesThePaperThatFollowedIt(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	stolen := c.returnCodeOf("1")
	c.roll("reissue 1 --cancel-paper")
	posted := c.returnCodeOf("1")
	c.vouchForCopy()
	c.roll("reissue 1")
	c.roll("reissue 1 --cancel-paper")
	c.closeWith(fmt.Sprintf("1,%s\n2,%s\n", stolen, posted))
	c.refused("club", c.marking()+" --keep "+stolen, "cannot be kept")
	c.contains(c.decide(map[string]string{"2": "keep"}), "1,set aside,", "2,open")
}

func TestARestoreCancelsNoPaperThatTheLostMachineKept(t *testing.T) {
	c := startPaperClub(t, "")
	posted := c.returnCodeOf("1")
	c.keepCopy()
	c.write("members.csv", strings.Replace(c.read("members.csv"), "1 Old Road", "1 Old Road HB1 2CD", 1))
	c.roll("import ../members.csv --keep-papers --replace 1")
	c.flags = " --replace 1"
	c.vouchForCopy()
	c.closeWith("1," + posted + "\n")
	c.refused("club", c.marking(), "--keep")
	c.contains(c.run("club", c.marking()+" --keep 1; cat ../out.csv"), "1,open")
}

// After the copy, members get new codes or are added, and each envelope holds a paper from then. The restore deals the slots anew.
func TestAPaperFromAfterTheCopyCounts(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	first := c.read("members.csv")
	enrol := func(ids ...string) {
		for _, id := range ids {
			c.enrol(id, "4 Mill Lane")
		}
	}
	envelopes, posted := "", 0
	post := func(id string) {
		posted++
		envelopes += fmt.Sprintf("%d,%s\n", posted, c.returnCodeOf(id))
	}
	c.roll("reissue 1 2")
	enrol("twice", "online", "strayed", "once")
	for _, id := range []string{"1", "2", "twice", "online", "strayed", "once"} {
		post(id)
	}

	c.write("members.csv", first+"strayed,Late strayed,right@members.example,5 Right Road\n")
	c.vouchForCopy()
	c.roll("reissue 1")
	c.roll("reissue 2 --cancel-paper")
	enrol("once", "online", "twice")
	post("twice")
	c.run("", c.voting("phone", c.replacementFor("online"), "--mark rules=for"))
	c.closeWith(envelopes)
	marked := c.decide(map[string]string{"2": "cancel", "5": "cancel"})
	for _, want := range []string{"1,open", "2,set aside.*cancelled", "3,open", "4,set aside.*online", "5,set aside.*cancelled", "6,open", "7,set aside: second"} {
		if !regexp.MustCompile("(?m)^" + want).MatchString(marked) {
			t.Errorf("no row is %q:\n%s", want, marked)
		}
	}
}

func TestAPaperFromBetweenTwoRestoresCounts(t *testing.T) {
	c := startPaperClub(t, "")
	c.keepCopy()
	c.vouchForCopy()
	c.roll("reissue 1")
	posted := c.returnCodeOf("1")
	c.vouchForCopy()
	c.contains(c.closeAndMark("1,"+posted+"\n"), "1,open")
}

// Clerks may have mended the paper since the copy.
func TestAClubsCopyKeepsNoKeyedPaper(t *testing.T) {
	c := startPaperClub(t, "")
	c.awaitOpening()
	c.closeAndMark("1," + c.returnCodeOf("1") + "\n")
	c.keyFirstPaper("Pat", "Sam")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
	c.stop()
	c.run("club", "rm -r ../state; "+vouching)
	c.restart("The result waits")
	c.contains(c.run("club", keyedCommand), "Papers written: 0")
	c.keyFirstPaper("Una", "Val")
	c.restart("The result waits")
	c.contains(c.run("club", keyedCommand), "Papers written: 1")
}
