package main

import (
	"fmt"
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

// The whole folder is put back after a ballot. The club goes on only once it is told to, and the declaration says so.
func TestClubRefusesAnOlderCopy(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "cp -a club older")
	c.restart("Leave this running")
	c.vote(1)
	c.kill()
	c.run("", "rm -r club; cp -a older club")
	c.refusal("")
	said := c.refusal("")
	c.contains(said, "may lack ballots", "does not reach")

	c.flags = " --accept-risk " + logName.FindStringSubmatch(said)[1]
	c.restart("The club is paused")
	c.resume()
	c.vote(2)
	c.stop()
	c.run("", "mv club latest; cp -a older club")
	c.contains(c.refusal(""), "has no effect", "may lack ballots")

	c.run("", "rm -r club; mv latest club")
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	c.contains(c.read("club/results/report.html"), "went on from a copy")
}

// Of a copy of a running club, the folder that was left and the one that was moved, only the last starts.
func TestClubMovesOnlyByItsCommand(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.run("", "cp -a club copy || true") // A file may be replaced meanwhile.
	c.contains(c.refusal(" --dir copy"), "running from another copy")
	c.refused("", "hustings club move moved", "in use")
	c.stop()
	c.run("", "cp -a club stopped")
	c.refused("", "hustings club move club/inside", "outside")
	c.run("", "hustings club move moved")
	c.contains(c.refusal(""), "has moved away")
	c.contains(c.refusal(" --dir stopped"), "has moved away")

	c.onMachine("new")
	c.contains(c.refusal(""), "has moved away")
	c.contains(c.refusal(" --dir copy"), "its anchor is not at")
	c.run("", "rm -r club; cp -a moved club")
	c.restart("Leave this running")
	c.vote(1)
	c.contains(c.run("club", "hustings status"), "2 ballots")
	c.stop()
	c.contains(c.refusal(" --dir moved"), "has gone on since")
}

// A folder of an earlier release has neither a mark nor an anchor. Its first start gives it both.
func TestClubAnchorsAnEarlierFolder(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "rm -r state club/custody.json; cp -a club older")
	c.restart("Leave this running")
	c.vote(0)
	c.stop()
	c.contains(c.refusal(" --dir older"), "does not reach")
}

// With no home to write to, the anchor is beside the folder. A new election can take the same path.
func TestClubWithoutAHome(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("file", "")
	for _, home := range []string{"", c.path("file")} {
		c.env = append(c.env, "XDG_STATE_HOME=", "HOME="+home)
		c.restart("Leave this running")
		c.contains(c.read("said"), c.path("club.anchor"))
		c.restart("Leave this running")
		c.stop()
		c.run("", "rm -r club")
	}
	c.contains(c.refusal(" --anchor file"), "--anchor", "not a directory")
	c.contains(c.refusal(" --anchor club/here"), "outside club")
}

// The same backup is put back twice. The declaration tells of both risks, and the flag does not work for a second loss.
func TestClubRemembersARisk(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "cp -a club older")
	c.restart("Leave this running")
	c.vote(1)
	c.stop()
	c.run("", "rm -r club; cp -a older club")
	flag := " --accept-risk " + logName.FindStringSubmatch(c.refusal(""))[1]
	c.run("", "cp -a club refused")
	c.flags = flag
	c.restart("The club is paused")
	c.resume()
	c.stop()

	c.run("", "rm -r club; cp -a older club")
	c.flags = ""
	c.flags = " --accept-risk " + logName.FindStringSubmatch(c.refusal(""))[1]
	c.restart("The club is paused")
	c.resume()
	c.vote(2)
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	if told := strings.Count(c.read("club/results/report.html"), "went on from a copy"); told != 2 {
		t.Errorf("the declaration tells of %d risks, and two were accepted", told)
	}
	c.stop()
	c.contains(c.refusal(" --dir refused"+flag), "has no effect", "may lack ballots")
}

// A move stops after it has closed the old folder, and before it has opened the new. The same command finishes it.
func TestClubFinishesAMove(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "hustings club move moved; sed -i s/packed/copied/ moved/custody.json")
	c.contains(c.refusal(" --dir moved"), "did not finish")
	c.refused("", "hustings club move another", "has moved away")
	c.run("", "hustings club move moved")
	c.run("", "hustings club move moved")
	c.onMachine("new")
	c.run("", "rm -r club; mv moved club")
	c.restart("Leave this running")
	c.contains(c.run("club", "hustings status"), "1 ballot")
}

// A list that is longer than max_members is refused while the election file can still be put right.
func TestClubChecksTheLimitFirst(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.run("", "sed -i '/^max_members/d; 1i max_members = 2' election.toml")
	c.contains(c.refusal(""), "max_members")
	c.run("", "sed -i 's/^max_members = 2/max_members = 3/' election.toml")
	c.restart("Leave this running")
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	c.refused("club", "hustings roll check ../members.csv", "max_members")
	c.refused("club", "hustings roll import ../members.csv --keys keys/registrar --yes", "max_members")
}
