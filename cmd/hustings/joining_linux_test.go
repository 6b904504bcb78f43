package main

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/server/checklist"
)

const inviteHeading, joinHeading = "Invite the groups", "Join"

// invitedRoles are those of each group.
var invitedRoles = map[string][]string{
	"east":  {"board", "mixer", "registrar"},
	"north": {"board", "issuer", "mixer", "registrar"},
	"south": {"board", "intake"},
}

// custodians take the places of the template's examples.
var custodians = []string{"first", "second", "third"}

// invited is an election whose parties join by invitation. A party is known by its folder, such as east/mixer.
type invited struct {
	// flags holds what is added to some parties' commands.
	flags map[string]string
	*guided
	parties []string
	running map[string]*process
}

// TestGuidesJoining follows the guides from the invitations to the erasure. No file passes between folders.
// A mixer, both registrars and the officer are killed at each step at which they wait. The file has the template's
// custodians, so the result verifies although a mixer gives no shuffle and no shares.
func TestGuidesJoining(t *testing.T) {
	t.Parallel()
	v, hosts, file := &invited{running: map[string]*process{}}, []string{"officer.north"}, ""
	for _, group := range groups {
		roles, _ := json.Marshal(invitedRoles[group])
		file += fmt.Sprintf("\n[[group]]\nname = %q\nroles = %s\n", group, roles)
		for _, role := range invitedRoles[group] {
			v.parties = append(v.parties, group+"/"+role)
			hosts = append(hosts, role+"."+group)
		}
	}
	v.guided = &guided{world: newWorld(t, hosts...)}
	v.officer("Describe the election")
	v.editElection("officer/election.toml")
	file = "ballots_only = [\"south\"]\n" + v.read("officer/election.toml") + file
	for i, example := range []string{"First Custodian", "Second Custodian", "Third Custodian"} {
		file = strings.Replace(file, example, custodians[i], 1)
		v.parties = append(v.parties, custodians[i]+"/custodian")
	}
	v.write("officer/election.toml", file)
	v.contains(v.run("officer", "hustings preview"), "(to be invited)   south", "2 of 3 replicas", "any 1 of those mixers", `"first", "second", "third"`)
	v.write("east/registrar/members.csv", memberList(3))
	v.write("north/registrar/members.csv", memberList(3))

	v.gatherCards()
	v.compareFingerprints()
	mail := v.openPoll()
	v.restoreOfficerAndRegistrar(mail)
	v.voteAndFinish(mail)
}

// restoreOfficerAndRegistrar leaves the officer and the second registrar nothing but what is on their sticks, and the journal.
func (v *invited) restoreOfficerAndRegistrar(mail *smtptest.Server) {
	restore := fmt.Sprintf("find . -mindepth 1 -maxdepth 1 ! -name '*.backup*' ! -name members.csv -exec rm -r {} +; "+
		"hustings restore --yes --fingerprint $FINGERPRINT %s --passphrase-file %s --backup *.backup", v.boardURL(), v.path("passphrase"))
	v.refused("north/registrar", restore+" --fingerprint "+strings.Repeat("0", 64), "not that of the election named")
	v.contains(v.run("north/registrar", restore), "You are registrar:2", "The roll of 4 slots is restored")
	v.run("north/registrar", "hustings roll export --out codes --again")
	exported, found := v.run("north/registrar", "cat codes/*.csv"), 0
	for _, message := range mail.Messages() {
		found += min(1, strings.Count(exported, message.Code()))
	}
	if found != 4 {
		v.Errorf("the restored registrar has %d of the codes that it sent", found)
	}

	v.contains(v.run("officer", restore), "You are officer:1")
	v.again("officer", "Fingerprint "+v.fingerprint, `board:3 +south +ready`)
	v.again("south/intake", "This node is set up") // with its old invitation
	v.await("the officer to know a party by its key", func() bool { return strings.Contains(v.read("officer/setup/invited.json"), `"confirmed"`) })
	v.check(v.running["officer"].stop())
}

// again kills a party's command if it is running, gives it as the guide does, and waits until it has said some words.
func (v *invited) again(party string, words ...string) {
	v.Helper()
	v.kill(party)
	command := strings.TrimSpace(v.guide("officer", inviteHeading, "north"))
	if group, role, found := strings.Cut(party, "/"); found {
		guide := map[bool]string{true: "registrar", false: "operator"}[role == "registrar"]
		invitation := regexp.MustCompile(`\n` + group + `\n(?:  .*\n)*?  (hustings-1/` + role + `/.*)`).FindStringSubmatch(v.read("officer/setup/invitations.txt"))[1]
		command = strings.NewReplacer("INVITATION", invitation, "--acme", "--tls-cert ../../cert.pem --tls-key ../../key.pem").
			Replace(strings.TrimSpace(v.guideAs(role, guide, joinHeading, group)))
		command += v.flags[party]
		// The operator types what they hear, once they hear it. The file is empty for a moment while it is written.
		command += " < <(until [ -s heard ] && cat heard || [ ! -d $PWD ]; do sleep 0.2; done)"
	}
	v.write(party+"/said", "")
	v.running[party] = v.start(party, strings.ReplaceAll(command, "/media/stick/", "")+" >said 2>&1 &")
	v.says(party, words...)
}

func (v *invited) kill(party string) {
	if p := v.running[party]; p != nil {
		_ = p.cmd.Cancel() // It may have ended.
		_ = p.wait()
		v.await("the end of "+party, func() bool {
			_, err := v.try(party, "for lock in join/lock setup/lock data/lock roll/lock; do ! test -e $lock || flock -n $lock true || exit 1; done")
			return err == nil
		})
		delete(v.running, party)
	}
}

// says waits until a party's output matches each pattern.
func (v *invited) says(party string, patterns ...string) {
	v.Helper()
	for _, pattern := range patterns {
		v.await(party+" to say "+pattern, func() bool {
			said := v.read(party + "/said")
			if strings.Contains(said, "error:") {
				v.Fatalf("%s said:\n%s", party, said)
			}
			return regexp.MustCompile(pattern).MatchString(said)
		})
	}
}

func (v *invited) ends(party string) {
	v.Helper()
	if err := v.running[party].wait(); err != nil {
		v.Fatalf("%s: %v:\n%s", party, err, v.read(party+"/said"))
	}
}

func (v *invited) gatherCards() {
	v.again("officer", `mixer:1 +east +invited +run 'hustings join'`)
	invitations := v.read("officer/setup/invitations.txt")
	v.kill("officer")
	v.again("east/mixer", "set-up server does not answer")
	v.again("officer", `mixer:1 +east +invited`)
	v.says("east/mixer", "The officer has your card")
	key := v.read("east/mixer/keys/party.key")
	v.again("officer", `mixer:1 +east +card handed in`)
	v.again("east/mixer", "has yet to make the manifest")
	if v.read("east/mixer/keys/party.key") != key || v.read("officer/setup/invitations.txt") != invitations {
		v.Fatal("a restart changed the key or the invitations")
	}
	for _, party := range v.parties {
		if party != "east/mixer" {
			v.again(party)
		}
	}
	v.says("officer", "Fingerprint")
	v.fingerprint = fingerprint.FindStringSubmatch(v.read("officer/said"))[2]
	v.env = append(v.env, "FINGERPRINT="+v.fingerprint)
	v.again("officer", "Fingerprint "+v.fingerprint, `board:3 +south +card handed in .*compare the fingerprint`)
}

func (v *invited) compareFingerprints() {
	const asks = "The fingerprint that they read out"
	hear := func(party string) {
		v.write(party+"/hearing", "\ny\n"+strings.Repeat("0", 32)+"\n"+strings.ToLower(v.fingerprint)+"\n")
		v.check(os.Rename(v.path(party+"/hearing"), v.path(party+"/heard")))
		v.says(party, `(?s)(does not match.*){3}You are`)
		v.check(os.Remove(v.path(party + "/heard"))) // Nobody is asked twice.
	}
	for _, party := range v.parties {
		v.says(party, "First Nominee", "Fingerprint "+v.fingerprint, asks)
	}
	v.again("east/mixer", asks)
	hear("east/mixer")
	v.again("east/mixer", "You are mixer:1", "Waiting for the replicas")
	hear("north/registrar")
	v.again("north/registrar", "registrar:1 has yet to send its slot file")
	v.kill("north/registrar")
	hear("east/registrar")
	v.says("east/registrar", "Waiting for the replicas")
	v.again("officer", `mixer:1 +east +fingerprint confirmed`)
	v.again("east/registrar", "Waiting for the replicas")
	for _, party := range v.parties {
		if !slices.Contains([]string{"east/mixer", "east/registrar", "north/registrar", "north/mixer"}, party) {
			hear(party)
		}
	}
	// One mixer comes late, and the custodians wait for it.
	v.says("third/custodian", "Waiting, since not every mixer")
	hear("north/mixer")
	v.says("officer", `registrar:2 +north +preparing .*publish the roll`)
	v.again("officer", `registrar:2 +north +preparing .*publish the roll`)
	v.comparesListsBeforePublishing()
	for _, party := range v.parties {
		if _, role, _ := strings.Cut(party, "/"); slices.Contains(nodeRoles, role) {
			v.says(party, "This node is set up")
		} else {
			v.ends(party)
		}
	}
	v.keepsItsSlotsWithoutItsFolder("east/registrar")
	// A mixer that has shown its backup needs it no more.
	v.check(os.Remove(v.path("east/mixer/mixer.backup")))
	v.again("east/mixer", "This node is set up")
	if left := v.run("", "find officer/setup east/registrar/join north/registrar/join -name 'slots*'; find east/mixer -name '*.backup'"); left != "" {
		v.Errorf("these files are left: %s", left)
	}
}

// comparesListsBeforePublishing gives the first registrar two members too many, which it can then still put right.
func (v *invited) comparesListsBeforePublishing() {
	beginAgain := func(members int) {
		v.kill("east/registrar")
		v.write("east/registrar/members.csv", memberList(members))
		v.again("east/registrar", "registrar:2 has yet to find the same members")
	}
	beginAgain(5)
	v.again("north/registrar")
	if v.running["north/registrar"].wait() == nil {
		v.Fatal("a registrar took slots for members that its list lacks")
	}
	v.contains(v.read("north/registrar/said"), "these differences were found (2)")
	v.flags = map[string]string{"east/registrar": " --strike 2"}
	beginAgain(3)
	v.flags = nil
	v.again("north/registrar")
}

func (v *invited) keepsItsSlotsWithoutItsFolder(party string) {
	v.kill(party)
	const slots = "hustings roll slots --out slots.txt 2>/dev/null; cat slots.txt"
	want := v.run(party, slots+"; rm -r roll")
	v.again(party, "keys for all 3 slots")
	v.ends(party)
	if got := v.run(party, slots); got != want {
		v.Fatalf("the slots were\n%s\nand are\n%s", want, got)
	}
}

// awaitRow waits until the list on the board says something of a party.
func (v *invited) awaitRow(party string, state checklist.State, next checklist.Step) (found checklist.Row) {
	v.Helper()
	v.await(fmt.Sprintf("%s to be %s, before %q", party, state, next), func() bool {
		var list checklist.List
		_ = json.Unmarshal([]byte(v.get(v.boardURL()+checklist.Path)), &list) // No answer has no rows.
		return slices.ContainsFunc(list.Rows, func(row checklist.Row) bool {
			found = row
			return row.Party.String() == party && row.State == state && row.Next == next
		})
	})
	return found
}

func (v *invited) openPoll() *smtptest.Server {
	mail := smtptest.Start(v, smtptest.Options{})
	v.sendCodes("east/registrar", mail)
	v.says("officer", `registrar:1 +east +ready +3 sent, 0 unsent`, `intake:1 +south +ready +(good certificate|certificate ENDS BEFORE THE CLOSE) +right`)
	v.kill("south/intake")
	if row := v.awaitRow("intake:1", checklist.Down, checklist.StartNode); row.Address != checklist.Silent {
		v.Errorf("a node that is down has the row %+v", row)
	}
	v.again("south/intake", "This node is set up")
	v.kill("north/mixer")
	v.says("officer", "mixer:2: its peer address does not answer")
	v.again("north/mixer", "This node is set up")
	v.awaitRow("registrar:2", checklist.Preparing, checklist.SendCodes)
	v.contains(v.officer("Open the poll"), "registrar:2 (north) has sent 0 codes, and 3 are unsent", "with 3 members")

	for _, party := range []string{"east/registrar", "north/registrar"} {
		v.write(party+"/members.csv", memberList(4))
		v.again(party)
	}
	for _, party := range []string{"east/registrar", "north/registrar"} {
		v.says(party, "keys for all 4 slots")
		v.ends(party)
	}
	v.await("the opening", func() bool { return strings.Contains(v.operator("south", "board", "Watch"), "Members may vote") })
	v.run("officer", "hustings officer amend --yes --add 1")
	v.check(v.running["officer"].stop())
	v.sendCodes("east/registrar", mail)
	v.sendCodes("north/registrar", mail)
	return mail
}

func (v *invited) voteAndFinish(mail *smtptest.Server) {
	vote := fmt.Sprintf("hustings vote --board %s --election %s --dir . --yes --gap 0 --mark board=3,1 --mark rules=for", v.boardURL(), v.fingerprint)
	for _, message := range mail.Messages() {
		if message.To == "member3@members.example" {
			vote += " --code " + message.Code()
		}
	}
	v.run("voter", vote)
	const correction = " correct --title 'The board election'"
	v.refused("officer", "hustings officer --yes"+correction, "the consent of registrar:1 and registrar:2")
	v.run("east/registrar", "hustings roll agree --yes"+correction)
	v.refused("officer", "hustings officer --yes"+correction, "'roll agree' in place of 'officer'")
	v.run("north/registrar", "hustings roll agree --yes"+correction)
	v.run("officer", "hustings officer --yes"+correction)
	v.kill("north/mixer")
	v.run("officer", "hustings officer stop --yes")
	v.standIn()
	v.contains(v.officer("Declare the result"), "Members      4", "The motion is carried", "Verified")
	v.contains(v.read("officer/record/index.html"), "The motion is carried", "hustings verify")

	v.awaitRow("mixer:1", checklist.Finished, checklist.EraseKey)
	v.check(v.running["east/mixer"].stop())
	v.operator("east", "mixer", "After the result")
	v.awaitRow("mixer:1", checklist.Erased, checklist.DestroyBackup)
	v.awaitRow("registrar:2", checklist.Finished, checklist.EraseRoll)
	v.run("north/registrar", "hustings roll erase --yes")
	v.awaitRow("registrar:2", checklist.Erased, checklist.DestroyBackup)
	v.start("north/mixer", "hustings mixer &")
	v.awaitRow("mixer:2", checklist.Finished, checklist.EraseKey)
}

// standIn has two custodians take the place of the second mixer.
func (v *invited) standIn() {
	v.await("the close", func() bool { return strings.Contains(v.get(v.boardURL()+"/status"), `"phase":"mixing"`) })
	for _, name := range custodians[:2] {
		v.running[name+"/custodian"] = v.start(name+"/custodian", "hustings custodian stand-in --mixer 2 --yes >said 2>&1 &")
	}
	for _, name := range custodians[:2] {
		v.ends(name + "/custodian")
	}
}
