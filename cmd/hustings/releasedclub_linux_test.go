package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"

	"github.com/gofrs/flock"
)

// Each older release's club refuses to go on with its open poll, and counts it when told to.
// testdata/released/make-club.sh says what the files are.
func TestAnOlderClubIsCountedAsItStands(t *testing.T) {
	t.Parallel()
	for version := 1; !election.RulesOf(version).TakesVotes; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			withReleasedClub(t, version, (*plainClub).countAsItStands)
		})
	}
}

// withReleasedClub takes turns with other processes, since a released club's manifest fixes its port.
func withReleasedClub(t *testing.T, version int, use func(c *plainClub, codes []string)) {
	c := newPlainClub(t, 0, true)
	c.public = fmt.Sprint("http://127.0.0.1:2140", version)
	archive, err := filepath.Abs(fmt.Sprintf("testdata/released/club%d.tar.gz", version))
	c.check(err)
	turn := flock.New(archive)
	c.check(turn.Lock())
	defer turn.Close()
	defer c.stop()
	c.run("", "tar --touch --no-same-owner -xzf '"+archive+"'")
	c.unconfirmed = version >= 5 // With --touch the anchor is as an upgrade finds it, which leaves nothing to ask.
	use(c, strings.Fields(c.read("codes.txt")))
}

func (c *plainClub) countAsItStands(codes []string) {
	before := c.fingerprintOf("club")
	c.refused("", c.command()+" --yes", "--count-as-it-stands")
	if c.fingerprintOf("club") != before {
		c.Error("a club that refused to start has changed its folder")
	}
	c.flags += " --count-as-it-stands"
	c.restart("Leave this running")
	c.refused("", c.voting("voter-1", codes[0], "--mark rules=for"), "already voted")
	for _, member := range []int{2, 3} { // The first of them holds a credential.
		c.refused("", c.voting(fmt.Sprint("voter-", member), codes[member-1], "--mark rules=for"), "takes no votes")
	}
	c.stop()
	c.run("", "rm -r club/data club/roll")
	c.restart("Leave this running")
	c.finish()
	c.run("", "hustings verify club/record --seen voter-1/*/*/receipt")
	c.contains(c.run("", "hustings results club/record --manifest club/manifest.json"), "Credentials  2 (1 unused)", "0 of 1 votes were for")
	if sent := len(c.mail.Messages()); sent != 0 {
		c.Errorf("%d mails were sent", sent)
	}
}

// replacementFor replaces a member's code, and returns the new one.
func (c *plainClub) replacementFor(id string) string {
	c.run("club", "hustings roll reissue --yes --keys keys/registrar "+id)
	c.run("club", "hustings roll export --yes --keys keys/registrar --out replaced --member "+id)
	return strings.Fields(c.run("club", "grep -ohE '0000(-[0-9A-Z]{4}){7}' replaced/*"))[0]
}
