package main

import "testing"

// A chair's direction that is lost to a short outage can come too late to be given again.
func TestAChangeWaitsForTheBoard(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.refused("club", "hustings officer correct --title Rules --yes --keys keys/officer --wait 1s", "this command can be repeated")
}
