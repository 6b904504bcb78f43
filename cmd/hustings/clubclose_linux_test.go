package main

import (
	"strings"
	"testing"
	"time"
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

// On a very slow machine the copy is from after the opening, and the same must hold.
func TestACopyFromBeforeTheOpeningCanBeStopped(t *testing.T) {
	c := newPlainClub(t, 3, true)
	opens := time.Now().Add(10*time.Second).UTC().Format(time.DateTime) + " UTC"
	c.write("election.toml", strings.Replace(c.read("election.toml"), "2020-01-01 09:00 Europe/Paris", opens, 1))
	c.restart("Leave this running")
	c.stop()
	c.run("", "cp -a club copy")
	c.restart("Leave this running")
	c.awaitOpening()
	c.pauseOnCopy()
	c.await("the opening", func() bool { return strings.Contains(c.get(c.url()+"/status"), `"voting"`) })
	c.run("", "! "+c.voting("early", c.mail.Messages()[0].Code(), "--claim-only --timeout 1s"))
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.run("club", "hustings club resume --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
}
