package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"hustings/internal/util/durable"
)

// The copy cannot know whether the lost machine printed a letter for the old address, or gave the member another paper.
func TestAClubsCopyDoubtsWhereItsLettersWent(t *testing.T) {
	c := newPlainClub(t, 0, true)
	c.write("members.csv", "id,name,email,address\n1,Ann Amis,ann@members.example,1 Old Road\n2,Bo Boyd,bo@members.example,2 High Street\n3,Cy Cole,cy@members.example,3 High Street\n")
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.keepCopy()
	c.pauseOnCopy()
	c.write("fix.csv", "id,address\n1,9 New Road\n")
	c.contains(c.run("club", "hustings roll correct ../fix.csv --keys keys/registrar --yes --replace 1 2>&1"), `replace  "1"`, `decide   "1"`)
	c.contains(c.run("club", "hustings roll reissue 2 --keys keys/registrar --yes 2>&1"), "after the copy")
	c.contains(c.run("club", "hustings roll letters --member 2 --keys keys/registrar --yes --out ../post; cat ../post/*.html"), "may not count")
	c.resume()
	c.await("the corrected member's new code", func() bool { return len(c.mail.Messages()) == 4 })
}

// After the copy, members get new codes or are added, and each envelope holds a paper from then. The restore deals the slots anew.
func TestAPaperFromAfterTheCopyCounts(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.keepCopy()
	roll := func(words string) { c.run("club", "hustings roll "+words+" --keys keys/registrar --yes") }
	first := c.read("members.csv")
	enrol := func(ids ...string) {
		for _, id := range ids {
			c.write("members.csv", c.read("members.csv")+fmt.Sprintf("%s,Late %[1]s,%[1]s@members.example\n", id))
			roll("import ../members.csv")
		}
	}
	envelopes, posted := "", 0
	post := func(id string) {
		posted++
		envelopes += fmt.Sprintf("%d,%s\n", posted, c.returnCodeOf(id))
	}
	roll("reissue 00001 00002")
	enrol("twice", "online", "strayed", "once")
	for _, id := range []string{"00001", "00002", "twice", "online", "strayed", "once"} {
		post(id)
	}

	c.write("members.csv", first+"strayed,Late strayed,right@members.example\n")
	c.pauseOnCopy()
	roll("reissue 00001")
	roll("reissue 00002 --cancel-paper")
	enrol("once", "online", "twice")
	post("twice")
	c.resume()
	c.run("", c.voting("phone", c.replacementFor("online"), "--mark rules=for"))
	c.closeWith(envelopes)
	c.decide(map[string]string{"2": "cancel", "5": "cancel"})
	marked := c.mark()
	for _, want := range []string{"1,open", "2,set aside.*cancelled", "3,open", "4,set aside.*online", "5,set aside.*cancelled", "6,open", "7,set aside: second"} {
		if !regexp.MustCompile("(?m)^" + want).MatchString(marked) {
			t.Errorf("no row is %q:\n%s", want, marked)
		}
	}
}

func TestAPaperFromBetweenTwoRestoresCounts(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.keepCopy()
	c.pauseOnCopy()
	c.run("club", "hustings roll reissue 00001 --keys keys/registrar --yes")
	posted := c.returnCodeOf("00001")
	c.pauseOnCopy()
	c.resume()
	c.contains(c.closeAndMark("1,"+posted+"\n"), "1,open")
}

func (c *plainClub) returnCodeOf(id string) string {
	merge := c.run("club", "rm -rf merge; hustings roll export --out merge --keys keys/registrar --yes --member "+id+"; cat merge/*.csv")
	return regexp.MustCompile(`,(\w{4}(?:-\w{4}){5})[,\r]`).FindStringSubmatch(merge)[1]
}

// closeAndMark returns the checked envelope file for some rows.
func (c *plainClub) closeAndMark(rows string) string {
	c.closeWith(rows)
	return c.mark()
}

func (c *plainClub) closeWith(rows string) {
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the close", func() bool { return strings.Contains(c.get(c.url()+"/status"), `"mixing"`) })
	c.write("in.csv", "envelope,code_1\n"+rows)
	c.run("club", "hustings paper numbered 0 --keys keys/registrar --yes")
}

func (c *plainClub) marking() string {
	return fmt.Sprintf("hustings paper mark ../in.csv --out ../out.csv --counted %d --keys keys/registrar --yes", strings.Count(c.read("in.csv"), "\n")-1)
}

func (c *plainClub) mark() string { return c.run("club", c.marking()+"; cat ../out.csv") }

// decide fails unless the marking asks about just these envelopes.
func (c *plainClub) decide(decisions map[string]string) {
	said := c.run("club", "! "+c.marking()+" 2>&1")
	asked := regexp.MustCompile(`(\S+) in envelope "(\d+)"`).FindAllStringSubmatch(said, -1)
	if len(asked) != len(decisions) {
		c.Fatalf("the marking does not ask about %v:\n%s", decisions, said)
	}
	for _, line := range asked {
		c.run("club", fmt.Sprintf("hustings paper decide '%s' %s --keys keys/registrar --yes", decisions[line[2]], line[1]))
	}
}

// If the comparison took the turn, it could take it from the operator's own import of that list.
func TestAClubComparesItsListBesideAnImport(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	turn, err := durable.LockJob(c.path("club/roll"), "importing-or-publishing")
	c.check(err)
	defer turn.Close()
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	c.await("the comparison", func() bool { return strings.Contains(c.read("said"), "warning: members.csv") })
	c.contains(c.read("said"), "differs from the roll")
}

// Nothing shows the snapshot, after which two late members are added in the other order.
func TestASnapshotGivesNoLateMemberAnothersCode(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.flags = " --anchor state"
	c.restart("Leave this running")
	c.stop()
	c.run("", "tar cf snapshot club state stick members.csv")
	enrol := func(ids ...string) {
		for _, id := range ids {
			c.write("members.csv", c.read("members.csv")+fmt.Sprintf("%s,Late %[1]s,%[1]s@members.example\n", id))
			c.restart("Leave this running")
		}
	}
	enrol("ann", "bo")
	lostCode, lostPaper := c.mail.Messages()[3].Code(), c.returnCodeOf("ann")
	c.stop()
	c.run("", "rm -r club state stick; tar xf snapshot")
	enrol("bo", "ann")
	c.awaitOpening()
	c.refused("", c.voting("phone", lostCode, "--claim-only"), "not signed under")
	rows := fmt.Sprintf("1,%s\n2,%s\n3,%s\n", lostPaper, c.returnCodeOf("bo"), c.returnCodeOf("ann"))
	c.contains(c.closeAndMark(rows), "1,open", "2,open", "3,set aside: second")
}
