package main

import (
	"regexp"
	"strings"
	"testing"

	"hustings/internal/testkit/bugtest"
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

func TestAPaperFromAfterTheCopyCounts(t *testing.T) {
	bugtest.Expect(t, "journal/restore-voids-a-posted-paper.md", "never gave out that return code")
	c := newPlainClub(t, 3, true)
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.keepCopy()
	const reissue = "hustings roll reissue 00001 --keys keys/registrar --yes"
	merge := c.run("club", reissue+"; hustings roll export --yes --member 00001 --keys keys/registrar --out ../merge; cat ../merge/*.csv")
	c.write("in.csv", "envelope,code_1\n1,"+regexp.MustCompile(`,(\w{4}(?:-\w{4}){5})[,\r]`).FindStringSubmatch(merge)[1]+"\n")
	c.pauseOnCopy()
	c.run("club", reissue)
	c.resume()
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the close", func() bool { return strings.Contains(c.get(c.url()+"/status"), `"mixing"`) })
	c.run("club", "hustings paper numbered 0 --keys keys/registrar --yes")
	c.contains(c.run("club", "hustings paper mark ../in.csv --out ../out.csv --keys keys/registrar --yes; cat ../out.csv"), "1,open")
}
