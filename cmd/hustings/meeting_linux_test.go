package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/setup"
	"hustings/internal/standing/chair"
)

// TestMeeting follows docs/meetings.md from a terminal. Each command is a new process, and so a chair that knows only what the logs hold.
func TestMeeting(t *testing.T) {
	t.Parallel()
	c := newChartered(t)
	c.found("secretary", "# meetings = true", "meetings = true\nomission = true")
	c.writeMeeting("secretary")
	c.refused("secretary", "hustings call national meeting.toml --yes", "may not hold meetings")
	name := filepath.Base(lastLine(c.run("secretary", "hustings call --yes"+strings.TrimPrefix(c.guide("meetings", "Call the meeting", ""), "hustings call"))))
	desk := "secretary/calls/" + name
	for _, file := range []string{"motion", "amendment"} {
		c.write(desk+"/"+file+".toml", fmt.Sprintf("[[contest]]\nid = 'motion'\nrule = 'motion'\ntitle = 'The %s'\n", file))
	}
	put := func(arguments, number string) {
		t.Helper()
		if got := lastLine(c.run(desk, "hustings meeting put "+arguments)); got != number {
			t.Fatalf("%s is vote %s, and not %s", arguments, got, number)
		}
	}

	put("motion.toml", "1")
	put("motion.toml", "1")
	c.refused(desk, "hustings meeting put amendment.toml", "vote 1 is still open")
	c.refused(desk, "hustings meeting adjourn", "vote 1 is still open")
	first := c.voteCommand("Annual meeting", 1, "for") + " --vote 1"
	saved := c.run("voter", first)
	unheard := c.voteUnheard(5)
	lost := c.voteCommand("Annual meeting", 3, "against")
	c.contains(c.mail.Messages()[0].Body, "The meeting begins")
	registrar, mail := "society/elections/"+name+"/registrar", " --from vote@society.example --smtp "+c.mail.URL
	c.run(registrar, "hustings roll reissue --yes 3 && hustings roll send"+mail)
	c.refused(registrar, "hustings roll strike 5 --yes", "a meeting takes no strike")
	c.refused(registrar, "hustings roll remind --yes"+mail, "no reminders")
	c.refused(desk, "hustings officer stop --yes", "meeting adjourn")
	c.contains(c.run(desk, "hustings meeting close 1 --countdown 1s"), "The motion is carried", "Verified")
	c.refused("voter", first, "you have already voted")
	c.refused("voter", lost+" --vote 1", "vote 1 has closed, and has no ballot from this device")
	c.contains(c.run("voter", unheard), "Your ballot is saved")

	put("amendment.toml", "2")
	c.refused("voter", lost+" --vote 2", "replaced this code")
	c.run("voter", c.voteCommand("Annual meeting", 3, "for")+" --vote 2")
	c.run(desk, "hustings meeting void 2 'It was misread.'")
	c.refused(desk, "hustings meeting close 2", "It was misread.")
	c.refused("voter", c.voteCommand("Annual meeting", 3, "for")+" --vote 2", "vote 2 is void")
	c.refused(desk, "hustings meeting void 1 'Too late'", "is verified")

	c.refused(desk, "hustings meeting put amendment.toml --omit 'The Outsider' --omit 'The Society'", "only one mixer")
	put("amendment.toml --omit 'The Outsider'", "3")
	c.run("voter", c.voteCommand("Annual meeting", 3, "against")+" --vote 3")
	c.contains(c.run(desk, "hustings meeting close 3 --countdown 0s"), "The motion is not carried")
	c.refused(desk, "hustings meeting put motion.toml --include Nobody", "has no issuer or mixer")
	put("motion.toml --include 'The Outsider' --omit 'The Society'", "4")
	c.run(desk, "hustings meeting void 4 'It was put before.'")

	c.run(desk, "hustings meeting adjourn && hustings meeting adjourn")
	c.refused(desk, "hustings meeting put motion.toml", "adjourned")
	c.checkErased(name)
	minutes := c.run(desk, "hustings meeting minutes")
	c.contains(minutes, "The motion is carried", "It was misread.", "left out <bdi>The Outsider", "The motion is not carried")
	c.contains(c.run("auditor", regexp.MustCompile(`hustings verify [^<]+`).FindString(minutes)), "The amendment", "It was misread.")

	field := func(name string) string { return regexp.MustCompile(name + `: +(\S+)`).FindStringSubmatch(saved)[1] }
	record := " --manifest manifest.json --board " + c.url("society") + "/board/" + name
	c.refused("voter", "hustings receipt "+field("Receipt")+record, "give the number of the vote")
	c.contains(c.run("voter", "hustings receipt --vote 1 "+field("Receipt")+record), "Your ballot is saved")
	code := regexp.MustCompile(` --code \S+`).FindString(first)
	c.contains(c.run("voter", "hustings check --vote 1 --check-code "+field("Check code")+code+record), "The motion", "For")
}

// voteUnheard casts a member's ballot in vote 1, and leaves the wallet as if no answer had come. It returns the command.
func (c *chartered) voteUnheard(member int) string {
	vote := strings.Replace(c.voteCommand("Annual meeting", member, "for"), "--dir wallets", "--dir unheard", 1) + " --vote 1"
	c.run("voter", strings.Replace(vote, "--mark motion=for", "--claim-only", 1))
	// The receipt cannot be stored where a folder has its name.
	c.run("voter", "for wallet in unheard/*/*; do mkdir -p $wallet/receipt/in-the-way; done; "+vote+"; rm -r unheard/*/*/receipt; ls unheard/*/*/pending")
	return vote
}

func (c *chartered) writeMeeting(folder string) {
	c.write(folder+"/meeting.toml", fmt.Sprintf("version = 6\nmeeting = true\ntitle = 'Annual meeting'\nopens = 2020-01-01T09:00:00Z\ncloses = %s\n",
		time.Now().Add(time.Hour).UTC().Format(time.RFC3339)))
}

// The club's desk follows a meeting that is chaired from a terminal, as a second desk would.
func TestAClubHoldsAMeeting(t *testing.T) {
	t.Parallel()
	c := newStandingClub(t)
	c.startIn("club")
	c.writeMeeting("club")
	name := filepath.Base(lastLine(c.run("club", "hustings call club meeting.toml --yes")))
	folder, pages := "club/calls/"+name, "/desk/meetings/"+name
	c.write(folder+"/motion.toml", "[[contest]]\nid = 'motion'\nrule = 'motion'\ntitle = 'That we meet in May'\n")
	c.run(folder, "hustings meeting put motion.toml")
	c.run("voter", c.voteCommand("Annual meeting", 1, "for")+" --vote 1")
	c.awaitText(pages+"/state", `"ballots":1`)
	answer, err := c.client.Post(c.url("club")+pages+"/close", "application/json", strings.NewReader(`{"number": 1}`))
	c.check(err)
	c.check(answer.Body.Close())
	if answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("an order from someone who has not signed in gets %s", answer.Status)
	}
	c.run(folder, "hustings meeting close 1 --countdown 0s")
	c.putOutOfOrder(folder)
	c.run(folder, "hustings meeting adjourn")
	c.awaitText(pages+"/state", `"adjourned":true`)
	c.awaitText(pages+"/minutes", "Never put.")
	c.awaitText(pages+"/minutes", "The motion is carried")
}

// putOutOfOrder prepares two votes, and puts an amendment from the floor before the first of them.
func (c *chartered) putOutOfOrder(folder string) {
	id, err := setup.FilesIn(c.path(folder)).Load(election.Officer)
	c.check(err)
	meeting, err := chair.New(id)
	c.check(err)
	ctx, stop := context.WithTimeout(c.Context(), patience)
	done := make(chan error, 1)
	go func() { done <- meeting.Run(ctx) }()
	defer func() { stop(); c.check(<-done) }()
	step := func(do func(context.Context, []election.Contest) (int, error), title string, want int) {
		c.Helper()
		if number, err := do(ctx, []election.Contest{{ID: "motion", Rule: count.Motion, Title: title}}); number != want || (err == nil) != (want > 0) {
			c.Fatalf("%s is vote %d, and not %d: %v", title, number, want, err)
		}
	}
	step(meeting.Prepare, "Main", 2)
	step(meeting.Prepare, "Spare", 3)
	step(meeting.Prepare, "One too many", 0)
	step(meeting.Put, "Amendment", 4)
	until := time.Now().Add(time.Hour)
	for range 2 {
		c.check(meeting.CountDown(ctx, 4, time.Until(until)))
		begun := meeting.State.Load().Round(4).ClosesAt
		c.check(meeting.KeepOpen(ctx, 4))
		if ended := meeting.State.Load().Round(4).ClosesAt; begun.IsZero() || !ended.IsZero() {
			c.Errorf("the countdown is to %v, and once it is called off to %v", begun, ended)
		}
	}
	// A desk that returns after a countdown's end finds it so.
	if err := meeting.Close(ctx, 4, -time.Minute); !errors.Is(err, chair.ErrKeptOpen) {
		c.Errorf("a countdown that had run out long before gave %v", err)
	}
	c.check(meeting.Close(ctx, 4, 0))
	step(meeting.Put, "Main", 2)
	c.check(meeting.Close(ctx, 2, 0))
}
