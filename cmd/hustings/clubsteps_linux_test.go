package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// vote casts the ballot of the member who got the nth mail.
func (c *plainClub) vote(n int) {
	c.Helper()
	c.awaitOpening()
	c.run("", fmt.Sprintf("hustings vote --manifest club/manifest.json --network club/network.json --dir voter-%d --yes --gap 0 --mark rules=for --code %s",
		n, c.mail.Messages()[n].Code()))
}

// voting returns the command with which a device votes.
func (c *plainClub) voting(device, code, flags string) string {
	return fmt.Sprintf("hustings vote --manifest club/manifest.json --network club/network.json --yes --gap 0 --dir %s --code %s %s", device, code, flags)
}

func (c *plainClub) awaitOpening() {
	c.await("the opening", func() bool { return c.get(c.url()+"/can-vote") == "ok\n" })
}

// refusal returns what a club says that must not start.
func (c *plainClub) refusal(flags string) string {
	c.Helper()
	said := c.run("", "! timeout 60 "+c.command()+flags+" 2>&1")
	c.contains(said, "error:")
	return said
}

// onMachine gives the commands that follow another machine's state folder.
func (c *plainClub) onMachine(name string) { c.env = append(c.env, "XDG_STATE_HOME="+c.path(name)) }

func (c *plainClub) elsewhere() string {
	return " --listen " + net.JoinHostPort(c.hosts["club"], "18081")
}

func (c *plainClub) keepCopy() {
	c.awaitOpening()
	c.stop()
	c.run("", "cp -a club copy")
	c.restart("Leave this running")
}

func (c *plainClub) finish() {
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
}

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
}

func (c *plainClub) marking() string {
	return fmt.Sprintf("hustings paper mark ../in.csv --out ../out.csv --counted %d --keys keys/registrar --yes", strings.Count(c.read("in.csv"), "\n")-1)
}

func (c *plainClub) mark() string { return c.run("club", c.marking()+"; cat ../out.csv") }

func (c *plainClub) startDesk() (desk *process, address string) {
	address = c.hosts["club"] + ":18082"
	desk = c.start("club", "hustings roll desk --keys keys/registrar --listen "+address+" 2>../desk &")
	c.await("the desk", func() bool { return strings.Contains(c.get("http://"+address), "Sign in") })
	return desk, address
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

// halts returns what a club says that must stop, with the status at which a service leaves it stopped.
func (c *plainClub) halts(flags string) string {
	c.Helper()
	said, err := c.try("", "timeout 60 "+c.command()+flags+" 2>&1")
	c.wantHalt(err, said)
	return said
}

// awaitHalt is halts for the club that is running.
func (c *plainClub) awaitHalt(words string) {
	c.Helper()
	c.says(words)
	c.wantHalt(c.running.wait(), c.read("said"))
	c.running = nil
}

func (c *plainClub) wantHalt(err error, said string) {
	c.Helper()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
		c.Fatalf("the club ended with %v:\n%s", err, said)
	}
}

func (c *plainClub) says(words string) {
	c.Helper()
	c.await(words, func() bool { return strings.Contains(c.read("said"), words) })
}

// awaitItsPage waits for the voting page that the manifest names.
func (c *plainClub) awaitItsPage() {
	c.await("the voting page", func() bool {
		return strings.Contains(c.read("club/manifest.json"), fmt.Sprintf("%x", sha256.Sum256([]byte(c.get(c.url())))))
	})
}

// putBackCopy kills the club, and starts the copy in its place. Nothing may be asked.
func (c *plainClub) putBackCopy(words string) {
	if c.running != nil {
		c.kill()
	}
	c.run("", "rm -r club; cp -a copy club")
	c.unconfirmed = true
	c.restart(words)
}

const vouching = "hustings journal move local --store-is-gone --yes"

// vouchForCopy loses the machine and the backup, and goes on from the copy by its operator's word, which is wrong.
func (c *plainClub) vouchForCopy() {
	c.kill()
	c.run("", "rm -rf club state stick; cp -a copy club")
	c.run("club", vouching)
	c.restart("Leave this running")
	c.awaitOpening()
}

// wantVotes ends the election, whose result must have so many votes for the motion and none against.
func (c *plainClub) wantVotes(n int) (report string) {
	c.Helper()
	c.finish()
	report = c.run("", "hustings verify club/record $(find . -name receipt -printf '--seen %p ')")
	c.contains(report, fmt.Sprintf("%d of %[1]d vote", n))
	return report
}
