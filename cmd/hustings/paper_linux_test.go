package main

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
)

// TestABureausPapers has two registrars take a scanning bureau's files, and a chair who joins with their group.
// Both members post an envelope, and the first also votes online.
func TestABureausPapers(t *testing.T) {
	t.Parallel()
	const officer, first, second = "officer.society", "vote.society", "vote.scrutineer"
	e := newTrio(t)
	e.join("# chair_decides", "chair_decides", "# [paper]\n# ", "[paper]\n", "Society\"\nroles = [", "Society\"\nroles = [\"chair\", ")
	e.open()
	envelopes := "Envelope;Code 1;Code 2\r\n"
	for member := range 2 {
		envelopes += fmt.Sprintf("%d;%s;%s\r\n", member+1, e.printed(first, member, "return_code"), e.printed(second, member, "return_code"))
	}
	e.write(first+"/bureau.csv", envelopes)
	for _, machine := range []string{officer, first, second} {
		e.write(machine+"/papers.csv", "paper number,rules\n1,chair\n")
		e.write(machine+"/stuffed.csv", "paper number,rules\n1,chair\n2,against\n")
		e.write(machine+"/board.blt", "3 2\n1 3 1 0\n0\n\"First Nominee\"\n\"Second Nominee\"\n\"Third Nominee\"\n\"Board\"\n")
	}

	check := fmt.Sprintf("hustings vote --check --board %s --election $FINGERPRINT --dir . --code %s --code %s", e.replica(), e.printed(first, 1, "code"), e.printed(second, 1, "code"))
	e.contains(e.run("voter1", check), "no paper ballot in your name")

	e.vote("'the chair decides'")
	e.run(officer, "hustings officer stop --yes")
	e.await("the close", func() bool {
		_, err := e.try(first, "hustings paper mark --yes bureau.csv --out ../"+second+"/envelopes.csv")
		return err == nil
	})
	e.contains(e.run(second, "hustings paper mark --yes envelopes.csv --out checked.csv"), "Envelopes to open: 1.")
	e.run(first+"/chair", "hustings chair direct --yes rules for")
	e.refused(first+"/chair", "hustings chair direct --yes rules against", "already count as For")
	e.await("the shuffles", func() bool { return strings.Contains(e.run(officer, "hustings status "+e.replica()), "stay sealed") })
	e.refused(officer, "hustings verify "+e.replica(), "still sealed")

	const files = " --yes papers.csv board=board.blt"
	e.refused(first, "hustings paper attest --yes stuffed.csv board=board.blt", "more papers")
	e.run(first, "hustings paper attest"+files)
	e.refused(officer, "hustings officer papers"+files, "registrar:2")
	e.contains(e.run(second, "hustings paper attest"+files), "The papers are on the record")
	e.run(officer, "hustings officer papers"+files)
	e.contains(e.run("voter1", check), "A paper ballot came back in your name")
	e.contains(e.run(officer, "hustings results --follow "+e.replica()), "Elected: Third Nominee", "The motion is carried", "Verified", "Members left 2 votes to the chair")
}

// One registrar never attests, as if its key were lost, and the officer does nothing after the stop.
func TestALostRegistrarLeavesAnIncompleteResult(t *testing.T) {
	t.Parallel()
	const officer = "officer.society"
	e := newTrio(t)
	// The whole set-up must fit before this, also on a busy machine.
	closes := time.Now().Add(150 * time.Second).UTC()
	e.join("\ncloses = ", fmt.Sprintf("\ncloses = %q\n# ", closes.Format(time.RFC3339)), "# [paper]\n# ", "[paper]\npapers_by = \"15s\"\n")
	e.open()
	e.vote("for")
	e.run(officer, "hustings officer stop --yes")
	e.await("the warning", func() bool {
		return strings.Contains(e.run(officer, "hustings status "+e.replica()), "they are given up")
	})
	e.contains(e.run(officer, "hustings checklist "+e.replica()+" || true"), "must be on the record by")
	e.contains(e.run("vote.society", "hustings paper attest --none --yes"), "when the last registrar attests")
	time.Sleep(time.Until(closes))
	e.refused(officer, "hustings verify "+e.replica(), "still sealed")
	said := e.run(officer, "hustings results --follow "+e.replica())
	e.contains(said, "INCOMPLETE RESULT", "1  For", "Verified")
	if strings.Contains(said, "Elected") || strings.Contains(said, "carried") {
		t.Errorf("it declares an outcome:\n%s", said)
	}
	e.refused("vote.scrutineer", "hustings paper attest --none --yes", "have been given up")
	e.refused(officer, "hustings recount "+e.replica()+" board --without 1", "incomplete")
}

// closeHeldClub stops a club that takes paper. Its result is held for some time from its start.
func closeHeldClub(t *testing.T, hold time.Duration) *plainClub {
	c := newPlainClub(t, 3, true)
	meeting := time.Now().Add(hold).UTC()
	times := fmt.Sprintf("closes = %q\nhold_result_until = %q", meeting.Add(-time.Second).Format(time.RFC3339), meeting.Format(time.RFC3339))
	file := regexp.MustCompile(`(?m)^closes = .*$`).ReplaceAllString(c.read("election.toml"), times)
	c.write("election.toml", file+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the close", func() bool { return strings.Contains(c.read("said"), "waits for the paper ballots") })
	return c
}

func TestHeldPapersOutlastAClubsRestart(t *testing.T) {
	c := closeHeldClub(t, 30*time.Second)
	c.write("club/signing", "")
	c.start("club", "hustings officer papers --keys keys/officer --none --yes --wait 30s >signing 2>&1 &")
	c.await("the command", func() bool { return strings.Contains(c.read("club/signing"), "fingerprint") })
	c.restart("")
	c.await("the papers", func() bool { return strings.Contains(c.read("club/signing"), "The papers are on the record") })
}

func TestAClubSignsForAKilledCommandsPapers(t *testing.T) {
	c := closeHeldClub(t, 30*time.Second)
	c.write("club/signing", "")
	// The lock keeps the command from signing, however late it comes.
	turn := flock.New(c.path("club/roll/lock-paper"))
	c.check(turn.Lock())
	c.start("club", "hustings officer papers --keys keys/officer --none --yes >signing 2>&1 & echo $! >pid")
	c.await("the command", func() bool {
		return c.run("club", "grep -l held-papers roll/members.db* || true") != "" && strings.Contains(c.read("club/signing"), "Leave this running")
	})
	c.run("club", "kill -9 $(cat pid)")
	c.restart("")
	c.check(turn.Close())
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Verified") })
}

// The officer agrees to the papers, and their machine goes off before the registrars have attested. Every node runs on.
func TestHeldPapersOutlastTheirSignersMachine(t *testing.T) {
	t.Parallel()
	const officer = "officer.society"
	registrars := []string{"vote.society", "vote.scrutineer"}
	e := newTrio(t)
	meeting := time.Now().Add(2 * time.Minute).UTC()
	times := fmt.Sprintf("\ncloses = %q\nhold_result_until = %q\n# ", meeting.Add(-time.Second).Format(time.RFC3339), meeting.Format(time.RFC3339))
	e.join("\ncloses = ", times, "# [paper]\n# ", "[paper]\n")
	e.open()
	e.vote("for")
	e.run(officer, "hustings officer stop --yes")
	e.await("the shuffles", func() bool { return strings.Contains(e.run(officer, "hustings status "+e.replica()), "stay sealed") })
	e.run(officer, "kill -9 $(cat pid)")
	e.begin(officer, "hustings officer papers --none --yes")
	e.says(officer, "Leave this running")
	e.run(officer, "kill -9 $(cat pid)")
	time.Sleep(time.Until(meeting))
	for _, machine := range registrars {
		e.run(machine, "hustings paper attest --none --yes")
	}
	if _, err := e.try(officer, "timeout 10 hustings results --follow "+e.replica()); err != nil {
		e.run(officer, "hustings officer papers --none --yes")
		t.Error("the papers do not appear until the officer's command is given again")
	}
}

// Neither the papers nor their hash may reach the log before the meeting.
func TestPapersWaitForTheMeeting(t *testing.T) {
	c := closeHeldClub(t, 48*time.Hour)
	for _, command := range []string{"paper attest --keys keys/registrar", "officer papers --keys keys/officer"} {
		c.write("club/signing", "")
		c.start("club", "hustings "+command+" --none --yes >signing 2>&1; echo ended >>signing")
		c.await(command, func() bool { return regexp.MustCompile("ended|Leave this running").MatchString(c.read("club/signing")) })
		c.contains(c.read("club/signing"), "nothing is signed before")
	}
	c.await("the shuffle", func() bool { return strings.Contains(c.run("club", "hustings status "+c.url()), "stay sealed") })
	c.refused("club", "hustings verify "+c.url(), "still sealed")
}

// printed reads a cell from the file that a registrar would give a printer.
func (e *trio) printed(machine string, member int, column string) string {
	e.run(machine, fmt.Sprintf("hustings roll export --yes --member %05d --out %[2]s%[1]d; cp %[2]s%[1]d/*.csv printer.csv", member, column))
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(e.read(machine+"/printer.csv"), "\ufeff"))).ReadAll()
	e.check(err)
	return rows[1][slices.Index(rows[0], column)]
}
