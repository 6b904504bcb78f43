package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
)

// Each release's club is upgraded, takes an old wallet's ballot, and then goes on from a copy that lacks a ballot.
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

func (c *plainClub) finishOldClub(codes []string) {
	c.refused("", c.voting("voter-1", codes[0], "--mark rules=for"), "already voted")
	c.run("", c.voting("voter-2", codes[1], "--mark rules=for"))
	c.keepCopy()
	c.run("", c.voting("voter-3", codes[2], "--mark rules=for"))
	c.putBackCopy("Leave this running")
	c.finish()
	c.run("", "hustings verify club/record --seen voter-1/*/*/receipt")
	said := c.run("", "hustings results club/record --manifest club/manifest.json")
	c.contains(said, "2 of 3 votes were for", "The motion is carried")
}

// replacementFor replaces a member's code, and returns the new one.
func (c *plainClub) replacementFor(id string) string {
	c.run("club", "hustings roll reissue --yes --keys keys/registrar "+id)
	c.run("club", "hustings roll export --yes --keys keys/registrar --out replaced --member "+id)
	return strings.Fields(c.run("club", "grep -ohE '0000(-[0-9A-Z]{4}){7}' replaced/*"))[0]
}
