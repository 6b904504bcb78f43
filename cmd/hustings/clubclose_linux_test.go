package main

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

// A club is killed just after its opening, started again at once, and stopped by its officer.
func TestClubExplainsAShortWait(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.await("the chart", func() bool {
		_, err := c.try("", "grep -rqs --include=turnout.json claims club")
		return err == nil
	})
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	said := regexp.MustCompile(`time to try again before the poll closes: about (\w+) more`).FindStringSubmatch(c.read("said"))
	if said == nil {
		t.Fatalf("the club does not say why it waits:\n%s", c.read("said"))
	}
	if wait, err := time.ParseDuration(said[1]); err != nil || wait >= time.Minute {
		t.Errorf("the club waits for %s: %v", said[1], err)
	}
}
