package main

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// inviteTwoRegistrars runs an election's nodes by invitation. Both registrars have handed in their cards, and are stopped.
func inviteTwoRegistrars(t *testing.T) *invited {
	t.Parallel()
	v := &invited{running: map[string]*process{}, parties: []string{"north/board", "north/issuer", "north/intake", "north/mixer"}}
	v.guided = &guided{world: newWorld(t, "officer.north", "board.north", "issuer.north", "intake.north", "mixer.north")}
	v.officer("Describe the election")
	v.editElection("officer/election.toml")
	v.write("officer/election.toml", v.read("officer/election.toml")+`
[[group]]
name = "east"
roles = ["registrar"]
[[group]]
name = "north"
roles = ["board", "issuer", "intake", "mixer", "registrar"]
`)
	v.again("officer", "invited")
	all := append([]string{"east/registrar", "north/registrar"}, v.parties...)
	for _, party := range all {
		v.write(party+"/members.csv", memberList(3))
		v.again(party)
	}
	v.says("officer", "Fingerprint")
	v.fingerprint = fingerprint.FindStringSubmatch(v.read("officer/said"))[2]
	v.kill("east/registrar")
	v.kill("north/registrar")
	for _, party := range all {
		v.write(party+"/heard", v.fingerprint+"\n")
	}
	for _, party := range v.parties {
		v.says(party, "This node is set up")
	}
	return v
}

// publishes has both registrars join with a list, and fails if either is told to delete its roll.
func (v *invited) publishes(members int) {
	v.Helper()
	both := []string{"east/registrar", "north/registrar"}
	for _, party := range both {
		v.write(party+"/members.csv", memberList(members))
		v.again(party)
	}
	done := fmt.Sprintf("keys for all %d slots", members)
	for _, party := range both {
		if v.says(party, done+"|delete"); strings.Contains(v.read(party+"/said"), "delete") {
			v.Fatalf("%s does not publish:\n%s", party, v.read(party+"/said"))
		}
		v.ends(party)
	}
}

func TestARegistrarWhoWasRestoredCanAddMembers(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	// The runbook's steps: restore the key, and put back the copy of roll/.
	restore := fmt.Sprintf("hustings restore %s --passphrase-file %s --backup *.backup", v.boardURL(), v.path("passphrase"))
	v.run("east/registrar", "rm -r join keys manifest.json network.json; "+restore)
	v.publishes(4)

	// A roll that is published by hand is also saved beside the backup.
	v.write("east/registrar/members.csv", memberList(5))
	v.run("east/registrar", "hustings roll import members.csv; hustings roll publish; rm -r join keys roll manifest.json network.json")
	v.contains(v.run("east/registrar", restore+" --members members.csv"), "The roll of 5 members is restored")
}

func TestTheFirstRegistrarCanBeginAgainAlthoughAnotherJoinsMeanwhile(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.again("east/registrar", "registrar:2 has yet to find the same members")
	v.kill("east/registrar")
	v.run("east/registrar", "rm -r roll")
	v.again("north/registrar", "keys for all|Waiting, since")
	v.kill("north/registrar")
	v.run("north/registrar", "rm -r roll") // as the first registrar is told to ask
	v.publishes(4)
}

func TestNoLateMemberIsPublishedUntilAllTheListsAgree(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write("east/registrar/members.csv", memberList(5))
	v.again("east/registrar", "keys for all|Waiting, since")
	if said := v.read("east/registrar/said"); strings.Contains(said, "keys for all 5 slots") {
		t.Errorf("the other registrar has not seen the list:\n%s", said)
	}
	// Both find that list to be wrong, and nobody has to delete anything.
	v.kill("east/registrar")
	v.write("north/registrar/members.csv", memberList(5))
	v.again("north/registrar", "has yet to publish these members")
	v.kill("north/registrar")
	v.publishes(4)
}

func TestALateListThatIsDeclinedAddsNobody(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write("east/registrar/wrong.csv", memberList(9))
	invitation := regexp.MustCompile(`\neast\n  (.*)`).FindStringSubmatch(v.read("officer/setup/invitations.txt"))[1]
	// script gives the command a terminal, at which it asks.
	v.refused("east/registrar", fmt.Sprintf(`echo n | script -qec "hustings join %s --backup *.backup --members wrong.csv" /dev/null`, invitation), "the answer was not yes")
	v.write("east/registrar/members.csv", memberList(4))
	v.again("east/registrar", "Members added")
	if said := v.read("east/registrar/said"); !strings.Contains(said, "Members added: 1.") || strings.Contains(said, "not in this file") {
		t.Errorf("the declined members are still there:\n%s", said)
	}
}

func TestTheSlotsAreWrittenToNoHiddenFile(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	watch, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	c.check(err)
	defer syscall.Close(watch)
	c.run("out", "true")
	_, err = syscall.InotifyAddWatch(watch, c.path("out"), syscall.IN_MODIFY)
	c.check(err)
	c.run("club", "hustings roll slots --out ../out/slots.txt --keys keys/registrar")
	events := make([]byte, 1<<16)
	n, err := syscall.Read(watch, events)
	if c.check(err); strings.Contains(string(events[:n]), ".tmp") || !strings.Contains(c.read("out/slots.txt"), "00003") {
		t.Errorf("these were written to: %q", events[:n])
	}
}
