package main

import (
	"strings"
	"testing"
)

// A club is killed just after its opening, started again at once, and stopped by its officer.
// Its issuer has forgotten whom it stamped, so the close cannot come at once.
func TestClubExplainsAShortWait(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("election.toml", strings.Replace(c.read("election.toml"), `grace = "0s"`, `grace = "1m"`, 1))
	c.restart("Leave this running")
	c.awaitOpening()
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the reason", func() bool { return strings.Contains(c.read("said"), "may still finish") })
}
