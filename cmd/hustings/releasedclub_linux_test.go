package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"hustings/internal/testkit/bugtest"
)

// Each release's club is upgraded, takes an old wallet's ballot, and then goes on from a copy that lacks a member's claim.
// testdata/released/make-club.sh says what the files are.
func TestReleasedClubFinishes(t *testing.T) {
	t.Parallel()
	for version := 1; version <= lastReleased; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			withReleasedClub(t, version, "", (*plainClub).finishOldClub)
		})
	}
}

// withReleasedClub takes turns with other processes, since a released club's manifest fixes its port.
func withReleasedClub(t *testing.T, version int, kind string, use func(c *plainClub, codes []string)) {
	c := newPlainClub(t, 0, true)
	c.public = fmt.Sprint("http://127.0.0.1:2140", version)
	if kind == "paper" {
		c.public = fmt.Sprint("http://127.0.0.1:2141", version)
	}
	archive, err := filepath.Abs(fmt.Sprintf("testdata/released/club%d%s.tar.gz", version, kind))
	c.check(err)
	turn := flock.New(archive)
	c.check(turn.Lock())
	defer turn.Close()
	defer c.stop()
	c.run("", "tar --touch --no-same-owner -xzf '"+archive+"'")
	c.unconfirmed = version >= 5 // With --touch the anchor is as an upgrade finds it, which leaves nothing to ask.
	c.restart("Leave this running")
	use(c, strings.Fields(c.read("codes.txt")))
}

// The copy holds the second member's unused claim, and the third member's lost credential takes its place.
func TestReleasedClubCountsNobodyTwice(t *testing.T) {
	bugtest.Expect(t, "journal/credential-outlives-its-claim.md", "has two ballots")
	withReleasedClub(t, 5, "", func(c *plainClub, codes []string) {
		c.keepCopy()
		c.run("", c.voting("voter-3", codes[2], "--claim-only"))
		c.pauseOnCopy()
		c.resume()
		c.run("", c.voting("voter-3", codes[2], "--mark rules=for"))
		if _, err := c.try("", c.voting("other-device", codes[2], "--mark rules=for")); err != nil {
			return
		}
		c.refused("", c.voting("voter-2", codes[1], "--mark rules=for"), "no claim left")
		t.Error("one member has two ballots")
	})
}

func TestReleasedClubCountsALateMembersPaper(t *testing.T) {
	bugtest.Expect(t, "journal/a-paper-followed-its-slot.md", "paper is set aside")
	withReleasedClub(t, 5, "paper", func(c *plainClub, _ []string) {
		c.keepCopy()
		c.run("", "echo 5,Late Comer,late@members.example >>members.csv")
		c.roll("import ../members.csv")
		posted := c.returnCodeOf("5")
		c.pauseOnCopy()
		c.resume()
		if marked := c.closeAndMark("1," + posted + "\n"); !strings.Contains(marked, "1,open") {
			t.Errorf("the late member's paper is set aside:\n%s", marked)
		}
	})
}

func (c *plainClub) finishOldClub(codes []string) {
	c.refused("", c.voting("voter-1", codes[0], "--mark rules=for"), "already voted")
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	c.keepCopy()
	c.run("", c.voting("voter-3", codes[2], "--claim-only"))
	c.run("club", "hustings roll export --again --yes --keys keys/registrar --out unused")
	idle := regexp.MustCompile(`member(\d)@`).FindStringSubmatch(c.run("club", "cat unused/*"))[1]
	first := c.replacementFor(idle)
	c.pauseOnCopy()
	second := c.replacementFor(idle)
	c.contains(c.read("said"), "may be able to vote twice", "hold a new election")
	c.resume()
	c.run("", c.voting("voter-3", codes[2], "--mark rules=for"))
	c.refused("", c.voting("stranger", first, "--claim-only"), "not signed under")
	c.run("", c.voting("voter-4", second, "--claim-only"))
	c.finish()
	c.run("", "hustings verify club/record --seen voter-1/*/*/receipt")
	said := c.run("", "hustings results club/record --manifest club/manifest.json")
	c.contains(said, "Credentials  4 (1 unused)", "2 of 3 votes were for", "The motion is carried", "may be missing")
	c.run("", "hustings results "+c.url()+" --manifest club/manifest.json --export published")
	c.contains(c.read("published/index.html"), "may be missing")
}

// replacementFor replaces a member's code, and returns the new one.
func (c *plainClub) replacementFor(id string) string {
	c.run("club", "hustings roll reissue --yes --keys keys/registrar "+id)
	c.run("club", "hustings roll export --yes --keys keys/registrar --out replaced --member "+id)
	return strings.Fields(c.run("club", "grep -ohE '0000(-[0-9A-Z]{4}){7}' replaced/*"))[0]
}
