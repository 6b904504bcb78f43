package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/record"
	"hustings/internal/setup"
	"hustings/internal/transport/boardapi"
)

// standingClub is a club with a desk. Each machine is a folder, and its journal and backup lie beside those.
type standingClub struct {
	*chartered
	server *process
}

func newStandingClub(t *testing.T) *standingClub {
	c := &standingClub{chartered: &chartered{world: newWorld(t, "vote.club"), mail: smtptest.Start(t, smtptest.Options{}), codes: 1}}
	t.Cleanup(func() {
		if log, err := os.ReadFile(c.path("club.log")); t.Failed() && err == nil {
			t.Logf("the end of the club's log:\n%s", log[max(0, len(log)-8000):])
		}
	})
	c.run("", "mkdir share stick")
	jar, err := cookiejar.New(nil)
	c.check(err)
	c.client.Jar = jar
	return c
}

func (c *standingClub) command(folder string) string {
	list := "id,name,email\n6,Member 6,\n"
	for i := 1; i <= 5; i++ {
		list += fmt.Sprintf("%d,Member %[1]d,member%[1]d@members.example\n", i)
	}
	c.write(folder+"/members.csv", list)
	return strings.NewReplacer("--acme", "--tls-cert ../cert.pem --tls-key ../key.pem", "/media/stick", "../stick", "/mnt/share/journals", c.path("share"),
		"smtps://me@mail.club.example", c.mail.URL, "https://vote.club.example", c.url("club"),
	).Replace(strings.TrimSpace(c.sections("club")["Hold many elections from a desk"])) + " --rate 100 --peer-listen " + c.hosts["vote.club"] + peerPort
}

// startIn returns once members can vote in some elections.
func (c *standingClub) startIn(folder string, open ...string) {
	c.server = c.start(folder, c.command(folder)+" >said 2>>../club.log & echo $! >../pid")
	c.await("the club", func() bool { return c.get(c.url("club")+"/calls") != "" })
	for _, name := range open {
		c.awaitText("/board/"+name+"/can-vote", "ok")
	}
}

// crash kills the server, and waits for its processes, which end with it.
func (c *standingClub) crash() {
	c.run("", `kill -STOP $(cat pid); children=$(cat /proc/$(cat pid)/task/*/children || true); kill -9 $(cat pid)
		for child in $children; do while grep -qs '^State:.[^Z]' /proc/$child/status; do sleep 0.05; done; done`)
	_ = c.server.wait()
}

// call returns the name of a new election.
func (c *standingClub) call(folder, title string) string {
	c.writeElection(folder, title)
	c.write(folder+"/election.toml", c.read(folder+"/election.toml")+
		"[[contest]]\nid = 'chair'\nrule = 'approval'\ntitle = 'Chair'\nseats = 1\ncandidate = [{ name = 'Ada' }, { name = 'Ben' }, { name = 'Cleo' }]\n")
	return filepath.Base(lastLine(c.run(folder, "hustings call club --yes")))
}

// atDesk makes a request of the desk's page. It returns nothing if that is refused.
func (c *standingClub) atDesk(path string, request any) string {
	body, err := json.Marshal(request)
	c.check(err)
	answer, err := c.client.Post(c.url("club")+"/desk"+path, "application/json", bytes.NewReader(body))
	c.check(err)
	said, err := io.ReadAll(answer.Body)
	c.check(errors.Join(err, answer.Body.Close()))
	if answer.StatusCode != http.StatusOK {
		return ""
	}
	return string(said)
}

// order has the desk make a change, once it knows the election.
func (c *standingClub) order(name string, order map[string]any) {
	var reply struct{ Effect string }
	c.await("the desk's question", func() bool { return json.Unmarshal([]byte(c.atDesk("/calls/"+name+"/change", order)), &reply) == nil })
	order["agreed"] = reply.Effect
	c.contains(c.atDesk("/calls/"+name+"/change", order), reply.Effect[:20])
}

func (c *standingClub) awaitText(path, text string) {
	c.await(text, func() bool { return strings.Contains(c.get(c.url("club")+path), text) })
}

// An election goes on from an old copy of the folder and from none, and its record outlasts the machine.
func TestAStandingClubOutlastsItsMachine(t *testing.T) {
	t.Parallel()
	c := newStandingClub(t)
	c.startIn("first")
	name := c.call("first", "Spring Motion")
	c.vote("Spring Motion", 1, "for")
	c.await("a letter for the member without email", func() bool { return c.run("first", "ls elections/*/registrar/letters 2>/dev/null || true") != "" })
	c.run("", "until cp -a first copy; do rm -rf copy; done")
	c.vote("Spring Motion", 2, "for")
	c.refused("copy", c.command("copy"), "another copy of this server is running")

	c.crash()
	c.startIn("copy", name)
	c.vote("Spring Motion", 3, "against")
	c.crash()
	c.startIn("second", name)
	receipt := c.vote("Spring Motion", 4, "for")
	_, key, _ := strings.Cut(strings.TrimSpace(c.read("first/said")), "#key=")
	c.contains(c.atDesk("/sign-in", key), "{}")
	_, revoked, _ := strings.Cut(strings.Trim(c.atDesk("/people/add", map[string]any{"name": "Bo", "secretary": true}), `"`), "#key=")
	c.contains(c.atDesk("/sign-in", revoked)+c.atDesk("/sign-in", key), "{}{}")
	c.await("the desk's notes", func() bool { return c.atDesk("/calls/"+name+"/state", nil) != "" })
	// The new machine does not call the same election twice.
	c.contains(lastLine(c.run("second", "hustings call club ../first/election.toml --yes")), name)
	c.run("second/desk", "mv calls away; touch calls") // A change that is made must not seem to have failed because its note has.
	c.order(name, map[string]any{"do": "withdraw", "contest": "chair", "candidate": 3})
	c.run("second/desk", "rm calls; mv away calls")
	c.order(name, map[string]any{"do": "stop"})
	c.awaitText("/board/"+name+"/", "The motion is carried")
	c.await("the erasure of the log's journal", func() bool { return c.run("share", "ls *-log-*/*segment* 2>/dev/null || true") == "" })
	c.run("", "cp -a second/desk/people.json people")
	c.contains(c.atDesk("/people/remove", "Bo"), "{}")
	c.crash()
	c.refused("second", "cp -a ../people desk/people.json; hustings desk link Secretary --url "+c.url("club")+"/desk", "an old copy")
	c.refused("first", c.command("first"), "restored in another folder")

	c.write("later.csv", "id,name,email\n1,Member 1,member1@members.example\n7,Member 7,member7@members.example\n8,Member 8,member8@members.example\n")
	c.run("second", "hustings group import ../later.csv")
	c.startIn("third")
	c.awaitText("/board/"+name+"/", "The motion is carried")
	c.awaitText("/", "The motion is carried")
	if c.atDesk("/sign-in", revoked) != "" {
		t.Error("a link that was revoked just before the machine was lost works again")
	}
	c.checkReceipt(c.url("club"), name, receipt)
	c.contains(c.run("voter", "hustings verify --seen "+receipt+" "+c.url("club")+"/board/"+name), "Ballots      4", "withdrew", "Verified")
	if sent := len(c.mail.Messages()); sent != 5 {
		t.Errorf("%d mails went to 5 members", sent)
	}
	// The file that the command names is older than the list that was imported.
	c.contains(c.read("club.log"), "members.csv is an earlier list")
	c.call("third", "Autumn Motion")
	c.vote("Autumn Motion", 7, "for")
}

// The journal goes back with the machine. The backup proves that of one election, and a member's receipt of another.
func TestAStandingClubCallsOffWhatASnapshotHasLost(t *testing.T) {
	t.Parallel()
	c := newStandingClub(t)
	c.startIn("club")
	noted, shown := c.call("club", "Noted Motion"), c.call("club", "Shown Motion")
	c.await("the codes", func() bool { return len(c.mail.Messages()) == 2*5 })
	c.crash()
	c.run("", "mkdir snapshot; cp -a club share snapshot")

	c.startIn("club", noted, shown)
	c.vote("Noted Motion", 1, "for")
	receipt := c.vote("Shown Motion", 1, "for")
	c.crash()
	c.startIn("club", noted) // A replica writes its note before it serves.
	c.crash()
	e, err := setup.FilesIn(c.path("club/calls/" + shown)).Election()
	c.check(err)
	c.run("", "rm -r club share stick/*/"+e.Fingerprint()+".json; mv snapshot/* .")

	c.startIn("club", shown)
	c.awaitText("/calls", "the backup shows that the election had gone further")
	c.vote("Shown Motion", 2, "for")
	answer, err := c.client.Post(c.url("club")+"/cast/"+shown+boardapi.LostReceiptPath, "text/plain", bytes.NewReader(record.FindReceipt([]byte(c.read("voter/"+receipt)))))
	c.check(err)
	said, err := io.ReadAll(answer.Body)
	c.check(errors.Join(err, answer.Body.Close()))
	c.contains(string(said), "the election has ended")
	c.awaitText("/calls", "receipt shows that the club has lost a ballot")
	c.awaitText("/vote/"+noted+"/", "the backup shows that the election had gone further")
}

// The machine is lost once between two votes, and an old copy takes over during one.
func TestAStandingClubsMeetingOutlastsItsMachine(t *testing.T) {
	t.Parallel()
	c := newStandingClub(t)
	c.startIn("first")
	c.write("first/meeting.toml", fmt.Sprintf("version = 6\nmeeting = true\ntitle = 'Annual meeting'\nopens = 2020-01-01T09:00:00Z\ncloses = %s\n",
		time.Now().Add(time.Hour).UTC().Format(time.RFC3339)))
	name := filepath.Base(lastLine(c.run("first", "hustings call club meeting.toml --yes")))
	chair := "first/calls/" + name
	put := func(title string) {
		c.write(chair+"/motion.toml", "[[contest]]\nid = 'motion'\nrule = 'motion'\ntitle = '"+title+"'\n")
		c.run(chair, "hustings meeting put motion.toml")
	}
	put("The motion")
	c.run("voter", c.voteCommand("Annual meeting", 1, "for")+" --vote 1")
	c.contains(c.run(chair, "hustings meeting close 1 --countdown 0s"), "The motion is carried")
	c.awaitText("/board/"+name+"/entries?kind=filed", "tlog-proof")
	c.crash()

	c.startIn("second")
	c.awaitText("/board/"+name+"/r/1/entries?kind=result", "tlog-proof")
	c.awaitText("/desk/meetings/"+name+"/state", "The motion")
	chair = "second/calls/" + name // The desk has made it again.
	put("The amendment")
	c.run("voter", c.voteCommand("Annual meeting", 1, "against")+" --vote 2")
	c.run("", "until cp -a second copy; do rm -rf copy; done")
	c.run("voter", c.voteCommand("Annual meeting", 2, "against")+" --vote 2")
	c.crash()
	c.startIn("copy")
	c.awaitText("/board/"+name+"/r/2/can-vote", "ok")
	c.contains(c.run(chair, "hustings meeting close 2 --countdown 0s"), "The motion is not carried")
	c.run(chair, "hustings meeting adjourn")
	c.await("the erasure of the logs' journals", func() bool { return c.run("share", "ls *-log-*/*segment* 2>/dev/null || true") == "" })
	c.contains(c.run("auditor", "hustings charter export "+c.url("club")+" all; hustings verify all"), "The amendment", "Ballots in all: 3")
}
