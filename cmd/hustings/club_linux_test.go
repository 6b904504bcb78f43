package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/util/durable"
)

// plainClub is a club on loopback that can be stopped and started.
type plainClub struct {
	*world
	mail    *smtptest.Server
	running *process
	// answer, if set, is typed at a terminal.
	answer string
	// flags are added to the command.
	flags string
	// unconfirmed leaves out --yes, which a club with no answer has otherwise.
	unconfirmed bool
	// public, if set, takes the place of the world's own URL.
	public string
}

// startPlainClub returns once the club has said some words. Unless open is set, its poll opens in two weeks.
func startPlainClub(t *testing.T, members int, open bool, words string) *plainClub {
	c := newPlainClub(t, members, open)
	c.restart(words)
	return c
}

func newPlainClub(t *testing.T, members int, open bool) *plainClub {
	t.Parallel()
	c := &plainClub{world: newWorld(t, "club"), mail: smtptest.Start(t, smtptest.Options{})}
	c.run("", "hustings init")
	opens := regexp.MustCompile(`(?m)^opens = .*$`)
	later := opens.FindString(c.read("election.toml"))
	c.editElection("election.toml")
	if !open {
		c.write("election.toml", opens.ReplaceAllString(c.read("election.toml"), later))
	}
	c.run("", fmt.Sprintf(`(echo id,name,email; seq -f %%05g %d | sed 's/.*/&,Member &,member&@members.example/') >members.csv`, members))
	return c
}

func (c *plainClub) command() string {
	return "hustings club election.toml members.csv --backup stick --from vote@club.test --smtp " + c.mail.URL + " --public " + c.url() + c.flags
}

func (c *plainClub) url() string {
	return cmp.Or(c.public, "http://"+net.JoinHostPort(c.hosts["club"], "18080"))
}

func (c *plainClub) stop() {
	if c.running != nil {
		c.check(c.running.stop())
	}
	c.running = nil
}

// kill ends the club as a crash would, and waits until its folder is free.
func (c *plainClub) kill() {
	c.check(c.running.cmd.Cancel())
	_ = c.running.wait() // It was killed.
	c.running = nil
	c.run("", "flock club/lock true")
}

func (c *plainClub) restart(words string) {
	c.stop()
	c.write("said", "")
	command := c.command()
	if c.answer != "" {
		command = fmt.Sprintf(`script -qfc "exec %s" /dev/null <<<%s`, command, c.answer)
	} else if !c.unconfirmed {
		command += " --yes"
	}
	c.running = c.start("", command+" >said 2>&1 &")
	c.await(words, func() bool {
		if strings.Contains(c.read("said"), "error:") {
			c.Fatal(c.read("said"))
		}
		return strings.Contains(c.read("said"), words)
	})
}

func TestAClubsRestartKeepsACorrectedAddress(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	c.write("club/corrected.csv", "id,email\n00001,right@members.example\n")
	c.run("club", "hustings roll correct corrected.csv --yes --replace 1 --keys keys/registrar")
	c.restart("Leave this running")
	if mail := c.mail.Messages(); mail[len(mail)-1].To != "right@members.example" {
		t.Errorf("the replacement went to %s:\n%s", mail[len(mail)-1].To, c.run("club", "hustings roll list --member 00001 --keys keys/registrar"))
	}
}

func TestAClubDoesNotGoOnFromItsBackupAlone(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	c.check(c.running.stop())
	c.run("", "rm -r club state && cp -r stick/* club")
	said := c.run("", "! timeout 60 "+c.command()+" 2>&1")
	if sent := len(c.mail.Messages()); sent != 3 {
		t.Errorf("%d codes were mailed to 3 members", sent)
	}
	c.contains(said, "is not there", "club rerun")
}

func TestAClubsResultDoesNotWaitForItsMail(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.run("club", "hustings roll reissue --yes 00001 --keys keys/registrar")
	c.mail = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		return &smtp.SMTPError{Code: 550, Message: "daily sending limit"}
	}})
	c.restart("Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	c.contains(c.read("said"), "not every code has gone out")
}

func TestAClubThatRestartsInItsLastCallMailsCodesAfterAnExtension(t *testing.T) {
	c := newPlainClub(t, 3, true)
	closes := fmt.Sprintf(`closes = "%s UTC"`, time.Now().Add(90*time.Second).UTC().Format(time.DateTime))
	c.write("election.toml", strings.NewReplacer("closes_by_hand = true", "closes_by_hand = false", `grace = "0s"`, `grace = "75s"`).
		Replace(regexp.MustCompile(`(?m)^closes = .*$`).ReplaceAllString(c.read("election.toml"), closes)))
	c.restart("Leave this running")
	c.run("club", "hustings roll reissue --yes 00001 --keys keys/registrar")
	inLastCall := func() bool {
		return strings.Contains(c.get("http://"+net.JoinHostPort(c.hosts["club"], "18080")+"/status"), `"closing"`)
	}
	c.await("the last call", inLastCall)
	c.restart("Fingerprint")
	c.await("the restart", inLastCall)
	time.Sleep(5 * time.Second) // The club says nothing when it has read the status.
	c.run("club", fmt.Sprintf(`hustings officer extend --yes --keys keys/officer --until "%s 18:00 UTC"`, time.Now().AddDate(0, 0, 2).Format(time.DateOnly)))
	c.await("the mail", func() bool { return len(c.mail.Messages()) == 4 })
}

func TestAClubsRestartSaysWhomItAddsAndAsks(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	right := c.read("members.csv") + "00004,Late Comer,late@members.example\n"
	c.write("members.csv", strings.ReplaceAll(right, "\n0000", "\n"))
	c.restart("Leave this running")
	c.contains(c.read("said"), "the roll does not follow", `strike   "00001"`, "--strike 3", "Members  3")

	c.write("members.csv", right)
	c.restart("Leave this running")
	c.contains(c.read("said"), `add      "00004" (Late Comer, late@members.example)`, "Codes mailed: 1.")

	c.write("members.csv", right+"00005,Not Meant,other@members.example\n")
	c.answer = "n"
	c.restart("Leave this running")
	c.contains(c.read("said"), `add      "00005"`, "Change the roll?", "the answer was not yes", "Members  4")
	if sent := len(c.mail.Messages()); sent != 4 {
		t.Errorf("%d codes were mailed", sent)
	}
	c.check(c.running.stop())
}

func TestAnEarlierExtensionIsNotSaidToBeTheClosingTime(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	extend := func(days int) string {
		return fmt.Sprintf(`hustings officer extend --yes --keys keys/officer --until "%s 18:00 UTC"`, time.Now().AddDate(0, 0, days).Format(time.DateOnly))
	}
	c.run("club", extend(20)+"; "+extend(25))
	if out, err := c.try("club", extend(20)); err == nil {
		t.Errorf("the poll closes five days later than this says:\n%s", out)
	}
}

func TestAStrikeOnALargeApprovedRollSaysThatTheMemberCanStillVote(t *testing.T) {
	c := startPlainClub(t, 100_001, true, "Vote at")
	c.run("club", "mv keys/officer keys/elsewhere")
	c.contains(c.run("club", "hustings roll strike --yes 00001 --keys keys/registrar"), "officer amend")
}

// These are the states that a club leaves if it is killed while it adds a member.
func TestAClubFinishesAddingAMemberAfterTheOpening(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	for i, left := range []string{"true", "hustings roll publish --keys keys/registrar"} {
		c.write("members.csv", c.read("members.csv")+fmt.Sprintf("late%d,Late %[1]d,late%[1]d@members.example\n", i))
		c.run("club", "mv keys/officer keys/elsewhere")
		c.run("club", "hustings roll import ../members.csv --yes --keys keys/registrar; "+left)
		c.run("club", "mv keys/elsewhere keys/officer")
		c.restart("Leave this running")
		c.contains(c.read("said"), fmt.Sprintf("Members  %d", 4+i), "Codes mailed: 1.")
	}
}

// An export syncs only its last file, the checkpoint.
func TestAClubWritesItsRecordAgainAfterAPowerCut(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
	c.run("club", "find record/tile -type f -exec truncate -s 0 {} +")
	c.restart("Publish ")
	c.run("club", "hustings verify record")
}

func TestACopyOfTheThirdReleaseBringsBackNoClerk(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	c.check(c.running.stop())
	db, err := sqlite3.Open("file:" + c.path("club/roll/members.db") + "?vfs=hustings")
	c.check(err)
	c.check(errors.Join(db.Exec("INSERT INTO clerks VALUES ('Pat', x'00')"), db.Close()))
	if clerks := c.run("club", "hustings roll desk clerks --keys keys/registrar"); clerks != "" {
		t.Errorf("these clerks are back: %s", clerks)
	}
}

func TestAClubCatchesUpFromAnOlderCopyOfItsData(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "cp -a club/data older")
	c.restart("Leave this running")
	c.run("club", "hustings roll reissue --yes 00001 --keys keys/registrar")
	c.await("the issuer to note the whole log", func() bool {
		tree, _, signed := strings.Cut(c.get("http://"+net.JoinHostPort(c.hosts["club"], "18080")+"/checkpoint"), "\n\n")
		return signed && strings.Contains(c.run("club", "cat keys/issuer/*.checkpoint || true"), tree)
	})
	c.stop()
	c.run("", "rm -r club/data && mv older club/data")
	c.restart("Leave this running")
	c.contains(c.read("said"), "up to date from the journal")
	c.vote(3)
}

func TestAClubRebuildsALogThatIsLostOrDamaged(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	for _, harm := range []string{"rm log", "truncate -s -100 log"} {
		c.stop()
		c.run("club/data/board", harm)
		c.restart("Leave this running")
		c.contains(c.read("said"), "Members  3")
	}
}

// During the poll, one member leaves, one joins, and one has a new address. The list has no ids.
func TestAClubFollowsItsList(t *testing.T) {
	c := newPlainClub(t, 0, true)
	c.flags = " --skip-problems"
	c.write("members.csv", "Name,Email\nAnn,ann@members.example\nBo,bo@members.example\nCy,cy@members.example\nDi,N/A\n")
	c.restart("Leave this running")
	c.contains(c.read("said"), "Members  4", "Codes mailed: 3.", "Letters to print and hand out: 1")

	c.write("members.csv", "Name,Email\nEve,eve@members.example\nBob Wed,bo@members.example\nCy,cy@members.example\nDi,\n")
	c.restart("Leave this running")
	c.contains(c.read("said"), "give --strike 1 --replace 1", "Members  4")
	if sent := len(c.mail.Messages()); sent != 3 {
		t.Errorf("%d codes were mailed", sent)
	}
	c.flags += " --strike 1 --replace 1"
	c.restart("Leave this running")
	c.contains(c.read("said"), "gains 1 member and loses 1", "Codes mailed: 2.")

	c.write("listing.csv", c.run("club", "hustings roll list --keys keys/registrar"))
	c.contains(c.read("listing.csv"), "ann@members.example,,struck")
	c.contains(c.run("club", "! hustings roll import ../listing.csv --yes --keys keys/registrar 2>&1"), "listing of a roll")
	c.contains(c.run("club", "hustings roll correct ../listing.csv --keys keys/registrar 2>&1"), "Members corrected: 0.")
}

// A list that is longer than max_members is refused while the election file can still be put right.
func TestClubChecksTheLimitFirst(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.run("", "sed -i '/^max_members/d; 1i max_members = 2' election.toml")
	c.contains(c.refusal(""), "max_members")
	c.run("", "sed -i 's/^max_members = 2/max_members = 3/' election.toml")
	c.restart("Leave this running")
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	c.refused("club", "hustings roll check ../members.csv", "max_members")
	c.refused("club", "hustings roll import ../members.csv --keys keys/registrar --yes", "max_members")
}

// If the comparison took the turn, it could take it from the operator's own import of that list.
func TestAClubComparesItsListBesideAnImport(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	turn, err := durable.LockJob(c.path("club/roll"), "importing-or-publishing")
	c.check(err)
	defer turn.Close()
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	c.await("the comparison", func() bool { return strings.Contains(c.read("said"), "warning: members.csv") })
	c.contains(c.read("said"), "differs from the roll")
}
