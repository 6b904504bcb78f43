package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
)

// testdata/released/make-anchored-club.sh says what these clubs of release 6 hold.

// unpackClub6 leaves a stopped club as an upgrade finds it. It takes turns with other tests, since the manifest fixes the port.
func unpackClub6(t *testing.T, kind string) (c *plainClub, codes []string) {
	c = newPlainClub(t, 0, true)
	c.public = map[string]string{"anchored": "http://127.0.0.1:21426", "paused": "http://127.0.0.1:21436"}[kind]
	c.unconfirmed = true
	archive, err := filepath.Abs("testdata/released/club6" + kind + ".tar.gz")
	c.check(err)
	turn := flock.New(archive)
	c.check(turn.Lock())
	t.Cleanup(func() {
		if c.running != nil {
			_ = c.running.wait() // The test's end has killed it.
		}
		c.check(turn.Close())
	})
	c.run("", "tar --touch --no-same-owner -xzf '"+archive+"'")
	// The anchor holds its own file's time of birth.
	c.run("", `a=$(echo state/hustings/clubs/*/anchor.json); born=$(stat -c %w $a)
		if [[ $born != - ]]; then text=$(sed "s/\"born\":\"[^\"]*/\"born\":\"$(date -d "$born" +%FT%T.%N%:z)/" $a); echo "$text" >$a; fi`)
	return c, strings.Fields(c.read("codes.txt"))
}

// finishPaperless ends an election that takes paper, of which none came back.
func (c *plainClub) finishPaperless() string {
	c.closeAndMark("")
	c.run("club", "hustings officer papers --keys keys/officer --none --yes")
	c.says("Publish ")
	return c.run("", "hustings verify club/record --seen voter-1/*/*/receipt")
}

// contents names every file of the club's, its anchor's and its backup's, with a hash.
func (c *plainClub) contents() string {
	return c.run("", "find club state stick -type f ! -name 'lock*' ! -name '*.lock' ! -name '*-shm' ! -name '*-wal' | sort | xargs sha256sum")
}

func TestAClubOfRelease6GoesOnWithAJournal(t *testing.T) {
	c, codes := unpackClub6(t, "anchored")
	c.run("", "cp -a club before; cp -a club unmigrated")
	c.flags = " --journal share"
	c.restart("Leave this running")
	c.awaitOpening()
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	c.refused("", c.voting("voter-3", codes[2], "--mark rules=for"), "already voted")
	c.run("club", "hustings roll desk add Pat --keys keys/registrar")
	c.stop()
	c.contains(c.run("", "cat club/custody.json state/hustings/clubs/*/anchor.json"), `{"version":2}{"version":2}`)

	c.run("", "rm -r club; mv before club")
	c.contains(c.refusal(" --backup none --yes"), "old copy")
	c.restart("Leave this running")
	c.contains(c.run("club", "hustings roll desk clerks --keys keys/registrar"), "Pat")
	c.kill()
	c.run("", "rm -r club state")
	c.restart("Leave this running")
	c.awaitOpening()
	c.awaitItsPage()
	c.run("", c.voting("voter-4", codes[3], "--mark rules=for"))
	report := c.finishPaperless()
	c.contains(report, "3 of 4 votes")
	if strings.Contains(report, "may be missing") || len(c.mail.Messages()) > 0 {
		t.Errorf("the club tells of a loss, or has sent a code again:\n%s", report)
	}
	c.run("club", "hustings roll erase --keys keys/registrar --yes")
	c.run("unmigrated", "hustings roll erase --keys keys/registrar --record ../club/record --yes; test ! -e roll/members.db")
	c.restart("Publish ")
	c.refused("club", "hustings roll list --keys keys/registrar", "erased")
}

// The usual --yes ends no pause. That outlasts the loss of the folder, and meanwhile nobody votes.
func TestAClubThatRelease6PausedWaitsForItsOperator(t *testing.T) {
	c, codes := unpackClub6(t, "paused")
	c.restart("The club is paused")
	c.kill()
	c.run("", "rm -r club")
	c.flags = " --yes"
	c.restart("The club is paused")
	c.run("", "! "+c.voting("voter-4", codes[3], "--claim-only --timeout 1s"))
	c.contains(c.run("club", "hustings status || true"), "2 claims")
	c.refused("club", "hustings club resume --keys keys/officer </dev/null", "Have you repeated")
	c.run("club", "hustings club resume --keys keys/officer --yes")
	c.says("Leave this running")
	c.awaitOpening()
	c.contains(c.run("", c.voting("voter-3", codes[2], "--mark rules=for 2>&1")), "has lost the ballot", "Your ballot is saved")
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	c.restart("Leave this running")
	c.contains(c.finishPaperless(), "2 of 3 votes", "may be missing")
	c.run("", "hustings results club/record --manifest club/manifest.json --out audited")
	c.run("", "hustings results "+c.url()+" --manifest club/manifest.json --export published")
	c.run("", "cp -r published bare && rm bare/index.html && hustings verify bare >verified")
	for _, page := range []string{"club/results/report.html", "club/record/index.html", "audited/report.html", "published/index.html", "verified"} {
		c.contains(c.read(page), "may be missing")
	}
}

func TestAClubOfRelease6WithoutItsAnchorNeedsItsOperatorsWord(t *testing.T) {
	c, codes := unpackClub6(t, "anchored")
	c.run("", "rm -r state/*; cp -a club twin")
	before := c.contents()
	c.contains(c.halts(" --yes"), "its anchor is not", "--store-is-gone")
	if c.contents() != before {
		t.Error("the refusal has changed the folder")
	}
	c.run("club", vouching)
	c.restart("Leave this running")
	c.awaitOpening()
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	if c.get(c.url()+"/entries?kind=restore") == c.get(c.url()+"/entries?kind=result") {
		t.Error("the log has no restore entry")
	}
	c.contains(c.run("club", "hustings status"), "3 ballots")
	c.contains(c.get(c.url()+"/risks/board"), "stated")
	c.refused("twin", vouching, "now has a journal")
}

func TestAnOldCopyOfRelease6IsOfferedARerun(t *testing.T) {
	c, _ := unpackClub6(t, "anchored")
	c.run("", "rm -r club; mv older club")
	before := c.contents()
	c.contains(c.halts(" --yes --backup none"), "is an old copy, since its anchor", "rerun")
	c.refused("club", vouching, "is an old copy")
	c.onMachine("new")
	c.contains(c.halts(" --yes"), "is an old copy, since the backup")
	if c.contents() != before {
		t.Error("a refusal has changed the folder")
	}
	c.run("", "hustings export club/data/board exported")
	c.running = c.start("", strings.Replace(c.command(), "club", "club rerun", 1)+" --yes >said 2>&1 &")
	c.await("the codes", func() bool { return len(c.mail.Messages()) == 4 })
	c.vote(0)
}

// Release 6 took --accept-risk, and stopped before its pause. The lost machine may have given a member's code to an address that the copy lacks.
func TestACopyThatRelease6HadYetToPauseDoubtsItsCodes(t *testing.T) {
	c, _ := unpackClub6(t, "anchored")
	c.write("club/restore.json", `{"version": 1, "new_keys": true, "settlement": true}`)
	c.restart("The club is paused")
	c.write("club/corrected.csv", "id,address\n4,4 Mill Lane\n")
	c.refused("club", "hustings roll correct corrected.csv --yes --keys keys/registrar", "--replace 1")
}

func TestALostFolderOfRelease6StartsNoSecondElection(t *testing.T) {
	c, _ := unpackClub6(t, "anchored")
	c.run("", "mv club elsewhere")
	c.contains(c.refusal(" --yes"), "none of its data", "club rerun")
	c.run("", "rm -r club; mv elsewhere club")
	c.restart("Leave this running")
	if mails := len(c.mail.Messages()); mails != 0 {
		t.Errorf("%d codes were mailed", mails)
	}
}

// The mark is as release 6's 'club move' leaves it, and the new machine has no anchor.
func TestAFolderThatRelease6MovedNeedsOneWord(t *testing.T) {
	c, codes := unpackClub6(t, "anchored")
	c.run("", `rm -r state/*; sed -i 's/"held"/"packed"/' club/custody.json; cp -a club twin`)
	c.contains(c.halts(" </dev/null"), "'hustings club move' wrote it", "Is it the latest?")
	c.flags = " --yes"
	c.restart("Leave this running")
	c.awaitOpening()
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	c.contains(c.get(c.url()+"/risks/board"), "stated")
	c.flags = " --dir twin"
	c.restart("Leave this running")
	c.contains(c.run("twin", "hustings status"), "3 ballots")
}
