package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"hustings/internal/util/journal/journaltest"
)

func inviteTwoRegistrars(t *testing.T) *invited { return inviteRegistrars(t, "east") }

// inviteRegistrars runs an election's nodes by invitation. The registrars are those of some groups, and last
// that of north. They have handed in their cards, and are stopped.
func inviteRegistrars(t *testing.T, groups ...string) *invited {
	t.Parallel()
	return inviteAfter(t, func(*invited) {}, groups...)
}

// inviteAfter first lets prepare change the election file, the flags or the environment.
func inviteAfter(t *testing.T, prepare func(*invited), groups ...string) *invited {
	v := &invited{running: map[string]*process{}, parties: []string{"north/board", "north/issuer", "north/intake", "north/mixer"}}
	v.guided = &guided{world: newWorld(t, "officer.north", "board.north", "issuer.north", "intake.north", "mixer.north")}
	v.officer("Describe the election")
	v.editElection("officer/election.toml")
	v.declineCustodians("officer/election.toml")
	prepare(v)
	file, registrars := v.read("officer/election.toml"), []string{"north/registrar"}
	for _, group := range groups {
		file += fmt.Sprintf("\n[[group]]\nname = %q\nroles = [\"registrar\"]\n", group)
		registrars = append(registrars, group+"/registrar")
	}
	v.write("officer/election.toml", file+`
[[group]]
name = "north"
roles = ["board", "issuer", "intake", "mixer", "registrar"]
`)
	v.again("officer", "invited")
	all := slices.Concat(registrars, v.parties)
	for _, party := range all {
		v.write(party+"/members.csv", memberList(3))
		v.again(party)
	}
	v.says("officer", "Fingerprint")
	v.fingerprint = fingerprint.FindStringSubmatch(v.read("officer/said"))[2]
	v.env = append(v.env, "FINGERPRINT="+v.fingerprint)
	for _, party := range registrars {
		v.kill(party)
	}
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
		v.says(party, done+"|delete")
		if strings.Contains(v.read(party+"/said"), "delete") {
			v.Fatalf("%s does not publish:\n%s", party, v.read(party+"/said"))
		}
		v.ends(party)
	}
}

func TestARegistrarWhoWasRestoredCanAddMembers(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	restore := v.restoreCommand("*.backup")
	v.run("east/registrar", "rm -r join keys roll manifest.json network.json; "+restore)
	v.publishes(4)

	// A roll that is published by hand is in the journal too. A script for an earlier release still gives a list.
	v.write("east/registrar/members.csv", memberList(5))
	v.run("east/registrar", "hustings roll import members.csv --yes; hustings roll publish; rm -r join keys roll manifest.json network.json")
	v.run("east/registrar", "sed 's/^Member 1;/Fay New;/' members.csv >reused.csv")
	v.contains(v.run("east/registrar", restore+" --members reused.csv"), "was not imported", "The roll of 5 slots is restored")
	v.contains(v.run("east/registrar", "hustings roll list"), "Member 1,", "Member 4,")
}

func (v *invited) restoreCommand(backup string) string {
	return fmt.Sprintf("hustings restore --yes --fingerprint $FINGERPRINT %s --passphrase-file %s --backup %s", v.boardURL(), v.path("passphrase"), backup)
}

// onNewMachine keeps a script from finding any local journal.
const onNewMachine = "export XDG_STATE_HOME=$PWD/state; "

func TestARegistrarsLostMachineComesBackFromItsBucket(t *testing.T) {
	const first = "east/registrar"
	v, bucket := inviteTwoRegistrars(t), journaltest.NewBucket(t)
	v.env = append(v.env, bucket.Env...)
	v.flags = map[string]string{first: " --journal '" + bucket.URL + "'"}
	v.publishes(3)
	v.contains(v.read("north/registrar/said"), "journal is on this machine")
	if said := v.read(first + "/said"); strings.Contains(said, "on this machine") {
		t.Errorf("a bucket is called local:\n%s", said)
	}
	v.write(first+"/fix.csv", "id,email\n00001,right@members.example\n")
	v.run(first, "hustings roll export --out merge; hustings roll correct fix.csv --yes --replace 1; hustings roll desk add Ann")
	v.refused(first, "hustings roll import members.csv --yes --journal local", "hustings journal move")

	restore := onNewMachine + "unset ${!AWS_*}; " + v.restoreCommand(v.path(first+"/registrar.backup"))
	bucket.Cut(true)
	v.refused("spare", restore, "s3://")
	bucket.Cut(false)
	v.contains(v.run("spare", restore+"; hustings roll desk clerks; hustings roll export --out merge; cat merge/*"), "Ann\n", "Codes written: 1.", "right@members.example")
}

// The share is only unmounted when the operator gives it up, and then comes back under another path.
func TestAJournalThatWasWronglyGivenUpIsFoundAgain(t *testing.T) {
	const first = "east/registrar"
	v := inviteTwoRegistrars(t)
	v.flags = map[string]string{first: " --journal " + v.path("share")}
	v.publishes(3)
	restore := v.restoreCommand(v.path(first + "/registrar.backup"))
	v.run("", "mv share mounted")
	v.refused("spare", restore, "as --journal")
	v.contains(v.run("spare", "hustings journal move local --store-is-gone --yes; "+restore), "roll is empty", ".journal.earlier")
	v.run(first, "earlier=$(echo *.earlier); mv $earlier ${earlier%.earlier}")
	v.contains(v.run("again", restore+" --journal "+v.path("mounted")), "The roll of 3 slots is restored")
}

// The share is given up while it is unmounted, so the new journal lies under the mount point.
func TestAJournalThatWasReplacedInItsOwnPlaceIsFoundAgain(t *testing.T) {
	const first = "east/registrar"
	v := inviteTwoRegistrars(t)
	v.flags = map[string]string{first: " --journal " + v.path("share")}
	v.publishes(3)
	restore := v.restoreCommand(v.path(first + "/registrar.backup"))
	v.run("", "mv share unmounted")
	v.refused("spare", restore+" --members ../east/registrar/members.csv", "attach its disk")
	v.run("spare", "hustings journal move ../share --store-is-gone --yes; rm -r ../share; mv ../unmounted ../share")
	v.run(first, "earlier=$(echo *.earlier); mv $earlier ${earlier%.earlier}")
	v.contains(v.run("again", restore), "The roll of 3 slots is restored")
}

func TestALostMachineWithALocalJournalComesBackFromTheList(t *testing.T) {
	const first, codes = "east/registrar", " >/dev/null 2>&1; cat merge/*"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.publishes(5)
	want := v.run(first, "hustings roll export --out merge"+codes)
	v.run("", "rm -r state/hustings/journals/*-registrar-1*")
	restore := onNewMachine + v.restoreCommand(v.path(first+"/registrar.backup"))
	v.refused("spare", restore, "--members")
	v.write("spare/early.csv", memberList(3)+"Fay New;99999;fay@example.org\r\n")
	v.refused("spare", restore+" --members early.csv", "last imported")
	v.write("spare/members.csv", strings.Replace(memberList(5), "member2@", "stranger@", 1))
	v.contains(v.run("spare", restore+" --members members.csv"), `doubt    "00002"`, "The roll of 5 slots is rebuilt")
	v.refused("spare", "hustings roll export --out merge", "--vouch")
	if got := v.run("spare", "hustings roll export --out early --vouch >/dev/null 2>&1 || true; cat early/*"); strings.Contains(got, "stranger@") || !strings.Contains(got, "member3@") {
		t.Errorf("while one address is in doubt, the export is\n%s", got)
	}
	v.write("spare/fix.csv", "id,email\n00002,member2@members.example\n")
	got := v.run("spare", "hustings roll correct fix.csv --yes; hustings roll export --out merge --member 00002"+codes+" early/*")
	v.contains(got, strings.Split(strings.TrimSpace(want), "\n")...)
}

// The second registrar's local journal goes with its machine, and it has no copy of its folder.
func TestARegistrarWithNoJournalGoesOnFromASlotFile(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	want := v.run("north/registrar", "hustings roll export --out merge >/dev/null 2>&1; cat merge/*")
	v.run("east/registrar", "hustings roll slots --out ../../slots")
	v.refused("spare", onNewMachine+"mkdir -p stick; cp ../north/registrar/registrar.backup{,.*.journal} stick; rm -r ../state/hustings/journals/*-registrar-2; "+v.restoreCommand("stick/*.backup"), "--store-is-gone")
	v.run("spare", onNewMachine+"hustings journal move local --store-is-gone --yes; hustings roll import ../north/registrar/members.csv --slots ../slots --yes")
	v.refused("spare", onNewMachine+"hustings roll export --out merge", "--vouch")
	if got := v.run("spare", onNewMachine+"hustings roll export --out merge --vouch >/dev/null 2>&1; cat merge/*"); got != want {
		t.Errorf("the codes were\n%s\nand are\n%s", want, got)
	}
}

func TestTheFirstRegistrarCanBeginAgainAlthoughAnotherJoinsMeanwhile(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.again("east/registrar", "registrar:2 has yet to find the same members")
	v.kill("east/registrar")
	v.run("east/registrar", "rm -r roll")
	v.again("north/registrar", "keys for all|Waiting, since")
	v.kill("north/registrar")
	v.run("north/registrar", "rm -r roll")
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
	v.flags = map[string]string{"east/registrar": " --strike 1", "north/registrar": " --strike 1"}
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

func TestACheckUsesTheAnswersOfEarlierImports(t *testing.T) {
	c := startPlainClub(t, 3, false, "Leave this running")
	c.write("club/later.csv", "id,name,email,Austritt\n00001,Al Ng,a@x.example,\n00002,Bo Ng,b@x.example,\n00003,Cy Ng,c@x.example,\n4,Di Ng,d@x.example,1.2.2020\n")
	c.refused("club", "hustings roll check later.csv --keys keys/registrar", "Austritt")
	c.run("club", "hustings roll import later.csv --keys keys/registrar --leave-out Austritt --replace 3 --yes")
	c.contains(c.run("club", "hustings roll check later.csv --keys keys/registrar"), "Members: 3 ", "Questions: 0.")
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
	c.check(err)
	if strings.Contains(string(events[:n]), ".tmp") || !strings.Contains(c.read("out/slots.txt"), "00003") {
		t.Errorf("these were written to: %q", events[:n])
	}
}

func TestNobodyPublishesAListThatARegistrarHasLeftBehind(t *testing.T) {
	v := inviteRegistrars(t, "east", "south")
	v.again("east/registrar", "has yet to find the same members")
	v.again("south/registrar", "has yet to publish these members")
	v.write("south/registrar/members.csv", memberList(2))
	v.again("south/registrar", "has yet to send its slot file")
	v.again("north/registrar", "has yet to publish these members")
	time.Sleep(5 * time.Second) // The first registrar looks once a second.
	if said := v.read("east/registrar/said"); strings.Contains(said, "keys for all") {
		t.Fatalf("the second registrar has another list now:\n%s", said)
	}
	v.contains(v.read("south/registrar/said"), `"00002" is on the first registrar's list, and not on yours`)

	v.write("south/registrar/members.csv", memberList(3))
	v.again("south/registrar")
	for _, group := range []string{"east", "south", "north"} {
		v.says(group+"/registrar", "keys for all 3 slots")
	}
}

func TestAWaitingRegistrarDoesNotPublishADrawThatTheFirstHasGivenUp(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.again("east/registrar", "has yet to find the same members", "Members added")
	v.await("the slot file", func() bool { return v.run("", "find officer/setup -name 'slots*'") != "" })
	v.kill("east/registrar")
	v.again("north/registrar", "has yet to publish these members")
	right := strings.Replace(memberList(4), "Member 0;00000;member0@members.example\r\n", "", 1)
	v.write("east/registrar/members.csv", right)
	v.run("east/registrar", "hustings roll import members.csv --yes --strike 1; hustings roll publish; test -e registrar.backup.*.journal")
	time.Sleep(5 * time.Second) // The second registrar looks once a second.
	if said := v.read("north/registrar/said"); strings.Contains(said, "keys for all") {
		t.Fatalf("the first registrar has published other slots:\n%s", said)
	}

	v.kill("north/registrar")
	v.again("east/registrar", "keys for all 3 slots")
	v.write("north/registrar/members.csv", right)
	v.flags = map[string]string{"north/registrar": " --strike 1"}
	v.again("north/registrar", "keys for all 3 slots")
	slots := "hustings roll slots --out slots 2>/dev/null; cat slots"
	if first, second := v.run("east/registrar", slots), v.run("north/registrar", slots); first != second {
		t.Errorf("the slots differ:\n%s\n%s", first, second)
	}
}

func TestTheLocatorIsKeptBesideEachBackupThatExists(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	const first = "east/registrar"
	secret := " --passphrase-file " + v.path("passphrase")
	restore := func(machine, backup string) {
		v.contains(v.run(machine, onNewMachine+v.restoreCommand(v.path(first+"/"+backup))), "The roll of 3 slots is restored")
	}
	v.run(first, "hustings keys backup second"+secret)
	restore("spare1", "second")
	v.run(first, "hustings keys backup third"+secret+"; rm registrar.backup*")
	v.refused(first, "hustings journal move ../share --store-is-gone --yes", "the journal is whole")
	v.contains(v.run(first, "hustings journal move ../share; rm -r ../../state/hustings/journals/*-registrar-1"), "registrar.backup may lack the journal's place")
	restore("spare2", "second")
	restore("spare3", "third")
	v.run(first, "test -z $(find . -name 'registrar.backup*')")
}

func TestAnIntakeNodesNewURLReachesTheNextManifest(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.kill("north/intake")
	v.kill("officer")
	v.hosts["intake.north"] = v.hosts["officer.north"]
	v.again("north/intake", "the manifest fixes the URL")
	v.again("officer")
	if v.running["north/intake"].wait() == nil {
		t.Error("the node ran at a URL that is not in the manifest")
	}
	v.kill("officer")
	v.run("officer", "rm manifest.json")
	v.again("officer", "Read it out")
	v.contains(v.read("officer/manifest.json"), "https://"+v.hosts["intake.north"]+publicPort)
}

func TestNoSlotFileStaysAtTheSetUpServer(t *testing.T) {
	v := inviteTwoRegistrars(t)
	left := func() string { return v.run("", "find officer/setup -name 'slots*'") }
	v.again("east/registrar", "Members added")
	v.await("the slot file", func() bool { return left() != "" })
	v.kill("east/registrar")
	v.again("north/registrar", "has yet to publish these members")
	// The first registrar sends the file again, although the second has taken it.
	v.again("east/registrar")
	for _, party := range []string{"east/registrar", "north/registrar"} {
		v.says(party, "keys for all 3 slots")
		v.ends(party)
	}
	if files := left(); files != "" {
		t.Errorf("the officer still has %s", files)
	}
}

func TestARegistrarWhoTrustedADrawThatWasNeverPublishedTakesTheNext(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.again("east/registrar", "has yet to find the same members")
	v.kill("east/registrar")
	v.again("north/registrar", "has yet to publish these members")
	v.kill("north/registrar")
	v.run("east/registrar", "hustings roll slots --out ../../slots")
	v.run("north/registrar", "hustings roll import members.csv --slots ../../slots --trust-slots --yes")
	right := "id,name\na,Ann\nb,Bo\n"
	v.flags = map[string]string{"east/registrar": " --strike 3", "north/registrar": " --strike 3"}
	v.write("east/registrar/members.csv", right)
	v.write("north/registrar/members.csv", right)
	v.again("east/registrar", "has yet to find the same members")
	v.again("north/registrar", "keys for all 2 slots")
}

// The registrars have handed in their cards, and have yet to compare the fingerprint.
func TestAnInvitationStillWorksOnceTheOfficerIsRestored(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.kill("officer")
	invitations := v.read("officer/setup/invitations.txt")
	v.run("officer", fmt.Sprintf("find . -mindepth 1 -maxdepth 1 ! -name '*.backup*' -exec rm -r {} +; "+
		"hustings restore --yes --fingerprint $FINGERPRINT %s --passphrase-file %s --backup *.backup", v.boardURL(), v.path("passphrase")))
	v.again("officer", `board:1 +north`)
	v.write("officer/setup/invitations.txt", invitations)
	v.again("east/registrar", "You are registrar:1")
}

func TestARegistrarWhoWasSetUpByHandCanBackUpItsLocator(t *testing.T) {
	g := openByHand(t)
	passphrase := " --passphrase-file " + g.path("passphrase")
	g.write("registrar/members.csv", g.read("registrar/members.csv")+"Fay New;99999;fay@example.org\n")
	g.run("registrar", "hustings keys backup ../new.backup"+passphrase+"; hustings roll import members.csv --yes; hustings roll publish")
	restore := "hustings restore --yes --fingerprint $FINGERPRINT " + g.boardURL() + " --backup ../new.backup" + passphrase
	g.contains(g.run("restored", onNewMachine+restore+"; hustings roll list"), "slots is restored", "Fay New")
}

// The first registrar publishes a stranger by hand. The right list adds nobody at the second, who needs that slot all the same.
func TestJoinFollowsAWrongListThatWasPublished(t *testing.T) {
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write("east/registrar/wrong.csv", memberList(4))
	v.run("east/registrar", "hustings roll import wrong.csv --yes; hustings roll publish")
	v.flags = map[string]string{"east/registrar": " --strike 1", "north/registrar": " --strike 1"}
	v.again("east/registrar")
	v.again("north/registrar", "keys for all")
	v.contains(v.read("north/registrar/said"), "keys for all 4 slots")
}

func TestLaterListsThatAddNobodyAreCompared(t *testing.T) {
	const first, second = "east/registrar", "north/registrar"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write(first+"/members.csv", memberList(2))
	v.write(second+"/members.csv", strings.Replace(memberList(3), "Member 1;", "Robin Other;", 1))
	v.flags = map[string]string{first: " --strike 1"}
	v.again(first, "keys for all|has yet to find the same members")
	v.again(second)
	if v.running[second].wait() == nil {
		t.Fatal("the second registrar was not stopped")
	}
	v.contains(v.read(second+"/said"), `differs  "00001"`, `differs  "00002"`, "--differ 2")
	v.contains(v.run(second, "hustings roll status --json"), `"struck":0`)

	v.write(second+"/members.csv", strings.Replace(memberList(2), "Member 1;", "Robin Other;", 1))
	v.flags[second] = " --strike 1 --differ 1"
	v.again(second)
	v.ends(second)
	v.ends(first)
	// Neither needs the other to repeat its own run.
	v.flags = nil
	v.again(first, "keys for all")
	v.again(second, "keys for all")
	if files := v.run("", "find officer/setup -name 'slots*'"); files != "" {
		t.Errorf("the officer still has %s", files)
	}
}

func TestARefusedListLeavesNothingBehind(t *testing.T) {
	const first, second = "east/registrar", "north/registrar"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write(second+"/members.csv", strings.Replace(memberList(3), "Member 1;", "Robin Other;", 1))
	v.again(second, "must be running")
	v.again(first)
	if v.running[second].wait() == nil {
		t.Fatal("the second registrar was not stopped")
	}
	v.contains(v.read(second+"/said"), "--differ 1")
	v.write(second+"/members.csv", memberList(3))
	v.again(second)
	v.ends(second)
	v.ends(first)
	v.contains(v.read(second+"/said"), "Updated: 0. Already there: 3.")
	if strings.Contains(v.read(second+"/said"), "from (Robin Other") {
		t.Error("the refused list was stored")
	}
}

func TestANameIsCorrectedWhileTheFirstRegistrarWaits(t *testing.T) {
	const first, second = "east/registrar", "north/registrar"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	for _, dir := range []string{first, second} {
		v.write(dir+"/members.csv", strings.Replace(memberList(3), "Member 1;", "Robin Other;", 1))
		v.write(dir+"/fix.csv", "id,name\n00002,Sam Boyd\n")
	}
	v.again(first, "has yet to find the same members")
	for _, dir := range []string{first, second} {
		v.run(dir, "hustings roll correct fix.csv --yes")
	}
	v.again(second, "keys for all")
	v.ends(first)
}

func TestTheFirstRegistrarsListWaitsForTheOthers(t *testing.T) {
	const first = "east/registrar"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.write(first+"/members.csv", strings.Replace(memberList(3), "Member 1;", "Robin Other;", 1))
	v.again(first, "has yet to find the same members")
	v.kill(first)
	if strings.Contains(v.run(first, "hustings roll export --yes --out merge; cat merge/*.csv"), "Robin Other") {
		t.Error("a code goes to another person before any other registrar has seen the list")
	}
}

// Two lists add a member and give an id to another person. The third only adds the member.
func TestNoRegistrarStoresAListThatAThirdRefuses(t *testing.T) {
	all := []string{"east/registrar", "west/registrar", "north/registrar"}
	v := inviteRegistrars(t, "east", "west")
	joinAll := func(lists ...string) {
		for i, party := range all {
			v.write(party+"/members.csv", lists[i])
			v.again(party)
		}
	}
	joinAll(memberList(3), memberList(3), memberList(3))
	for _, party := range all {
		v.ends(party)
	}
	renamed := strings.Replace(memberList(4), "Member 1;", "Robin Other;", 1)
	joinAll(renamed, renamed, memberList(4))
	v.says(all[1], "Waiting for every registrar|Members added")
	if v.running[all[2]].wait() == nil {
		t.Fatal("the third registrar was not stopped")
	}
	for _, party := range all {
		if strings.Contains(v.run(party, "hustings roll list"), "Robin Other") {
			t.Fatalf("%s has stored the list", party)
		}
	}
	v.write(all[2]+"/members.csv", renamed)
	v.again(all[2])
	for _, party := range all {
		v.ends(party)
		v.contains(v.run(party, "hustings roll list"), "Robin Other", "Member 3")
	}
}

// The snapshot lacks the fourth member, and both corrections.
func TestASnapshotOfARegistrarCatchesUp(t *testing.T) {
	const first = "east/registrar"
	v := inviteTwoRegistrars(t)
	v.publishes(3)
	v.run(first, "tar cf snapshot.tar keys roll join")
	v.publishes(4)
	v.write(first+"/fix.csv", "id,email\n00001,one@right.example\n00003,three@right.example\n")
	v.run(first, "hustings roll correct fix.csv --yes; rm -r keys roll join; tar xf snapshot.tar")
	v.contains(v.run(first, "hustings roll export --out merge; cat merge/*.csv"), "one@right.example", "three@right.example")
}
