package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"hustings/internal/party/registrar/smtptest"
)

const siteHeading = "A whole site is lost"

var threeParties = []string{"society", "scrutineer", "outsider"}

// systemctl stands in for systemd on the machine whose root is $MACHINE. It starts a unit as hustings@.service does, or as its own file says.
const systemctl = `#!/bin/bash
role=${2#hustings@}; pid=$MACHINE/run/$role.pid
active() { test -s $pid && grep -qs '^State:.[^Z]' /proc/$(cat $pid)/status; }
case $1 in
stop | restart) while active; do kill -9 $(cat $pid); sleep 0.05; done; rm -f $pid ;;&
start | restart)
	active && exit
	unit=$MACHINE/etc/systemd/system/$role.service
	if [ -f $unit ]; then
		cd "$(sed -n s/^WorkingDirectory=//p $unit)" || exit
		eval "set -- $(sed -n s/^ExecStart=//p $unit)"; shift
	else
		cd $MACHINE/var/lib/hustings/$role || exit
		set -- $role $(sed s/^OPTIONS=// $MACHINE/etc/hustings/$role.env)
	fi
	hustings "$@" >>$MACHINE/$role.log 2>&1 </dev/null &
	echo $! >$pid ;;
is-active) active ;;
esac
`

// trio is an election of three parties. A machine is known by its host, such as vote.society, which also names its folder.
type trio struct {
	*invited
	// commands counts those that people have typed.
	commands int
	// joins holds each party's first command.
	joins map[string]string
	mail  *smtptest.Server
	cast  int
}

// TestThreeParties follows the guide from nothing to an open poll, with each mixer on a machine of its own and every node a service.
// The scrutineer then adds two fronts, loses all three machines during the poll, and restores each with the runbook's one command.
// Its form for lost codes first has a machine of its own, and comes back beside its server.
func TestThreeParties(t *testing.T) {
	t.Parallel()
	e := newTrio(t)
	e.join("# [[resend]]\n", fmt.Sprintf("[[resend]]\nregistrar = 'The Scrutineer'\naddress = '%s'\n", e.codePage()))
	e.open()
	if e.commands > 12 {
		t.Errorf("it took %d commands", e.commands)
	}
	for heading := range e.sections("three-parties") {
		if !e.followed["three-parties: "+heading] {
			t.Errorf("the commands under %q were not run", heading)
		}
	}
	e.vote("for")
	e.serveLostCodes()
	e.loseSite()
	e.vote("for")
	e.addMember()
	e.restoreFromSeveralBackups()
	e.vote("against")
	e.run("officer.society", "hustings officer stop --yes")
	e.contains(e.run("officer.society", "hustings results --follow "+e.replica()), "Ballots      3", "The motion is carried", "Verified")
}

func newTrio(t *testing.T) *trio {
	hosts := []string{"officer.society", "cast.outsider", "front.scrutineer", "spare.scrutineer"}
	for _, party := range threeParties {
		hosts = append(hosts, "vote."+party, "mixer."+party)
	}
	e := &trio{invited: &invited{guided: &guided{world: newWorld(t, hosts...)}, running: map[string]*process{}}}
	e.joins = map[string]string{}
	e.mail = smtptest.Start(t, smtptest.Options{})
	for name, script := range map[string]string{"systemctl": systemctl, "systemd-sysusers": "#!/bin/sh\n", "chown": "#!/bin/sh\n"} {
		e.write("bin/"+name, script)
	}
	e.run("", "chmod +x bin/*; mkdir society scrutineer outsider")
	e.env = append(e.env, "PATH="+e.path("bin")+":"+os.Getenv("PATH"))
	for _, host := range hosts {
		e.wipe(host)
		t.Cleanup(func() { e.powerOff(host) })
	}
	return e
}

func (e *trio) replica() string { return "https://" + e.hosts["vote.society"] + ":8443" }

// powerOff kills the services that the test has started on a machine.
func (e *trio) powerOff(machine string) {
	files, err := filepath.Glob(e.path(machine + ".root/run/*.pid"))
	e.check(err)
	for _, file := range files {
		stop := exec.Command(e.path("bin/systemctl"), "stop", strings.TrimSuffix(filepath.Base(file), ".pid"))
		stop.Env = append(os.Environ(), "MACHINE="+e.path(machine+".root"))
		e.check(stop.Run())
	}
}

// wipe leaves a machine with nothing but its system and the certificate.
func (e *trio) wipe(machine string) {
	e.powerOff(machine)
	e.run("", fmt.Sprintf("rm -rf %s %[1]s.root; mkdir -p %[1]s.root/run/systemd/system", machine))
	e.send(machine, "cert.pem", "key.pem")
}

// typed returns a guide's commands as they are given on a machine, and counts them.
func (e *trio) typed(machine, script string) string {
	_, party, _ := strings.Cut(machine, ".")
	e.commands += len(regexp.MustCompile(`(?m)^\S`).FindAllString(script, -1))
	script = strings.NewReplacer("--acme", "--tls-cert cert.pem --tls-key key.pem", "/media/stick", e.path(party),
		"https://vote.society.example:8443", e.replica(), "https://board.south.example", e.replica(),
		"smtps://vote@mail.society.example", e.mail.URL, "officer.society.example", e.hosts["officer.society"]).Replace(script)
	script = regexp.MustCompile(`(vote|cast|mixer)\.\w+\.example`).ReplaceAllStringFunc(script, func(host string) string {
		name, _, _ := strings.Cut(host, ".")
		if name == "mixer" {
			return e.hosts[name+"."+party]
		}
		return e.hosts[name+"."+party] + publicPort // Only root could have 443.
	})
	return "export MACHINE=" + e.path(machine+".root") + "\n" + strings.TrimSpace(script)
}

func (e *trio) step(machine, heading string) string {
	return e.typed(machine, e.guide("three-parties", heading, ""))
}

func (e *trio) begin(machine, script string) {
	e.write(machine+"/said", "")
	e.running[machine] = e.start(machine, script+" >said 2>&1 & echo $! >pid")
}

// join takes pairs of old and new text for the election file.
func (e *trio) join(edits ...string) {
	const officer = "officer.society"
	e.run(officer, e.step(officer, "The officer writes the election"))
	e.editElection(officer + "/election.toml")
	e.write(officer+"/election.toml", strings.NewReplacer(append(edits, `"Your `, `"The `)...).Replace(e.read(officer+"/election.toml")))
	e.begin(officer, e.step(officer, "The officer invites the parties"))
	e.says(officer, "setup/groups.txt")
	for _, party := range threeParties {
		machine, heading := "vote."+party, "The society and the scrutineer join"
		if party == "outsider" {
			heading = "The outsider joins"
		}
		e.write(machine+"/members.csv", memberList(2))
		invitation := regexp.MustCompile(`(?i)` + party + `\n  (.*)`).FindStringSubmatch(e.read(officer + "/setup/groups.txt"))[1]
		e.joins[party] = strings.Replace(e.step(machine, heading), "INVITATION", invitation, 1)
		e.begin(machine, e.joins[party]+" < <(until [ -s heard ] && cat heard || [ ! -d $PWD ]; do sleep 0.2; done)")
	}
	e.says(officer, "Fingerprint")
	e.fingerprint = fingerprint.FindStringSubmatch(e.read(officer + "/said"))[2]
	e.env = append(e.env, "FINGERPRINT="+e.fingerprint)
	for _, party := range threeParties {
		machine := "vote." + party
		e.says(machine, "Fingerprint "+e.fingerprint, "Who would have to collude", "The fingerprint that they read out")
		held, err := strconv.Atoi(strings.TrimSpace(e.run(machine, "awk '/^RssAnon/ { print $2 }' /proc/$(cat pid)/status")))
		e.check(err)
		e.Logf("%s holds %d KiB at its prompt", party, held)
		if held > 100<<10 {
			e.Error("that is too much")
		}
		e.write(machine+"/heard", e.fingerprint+"\n")
	}
	for _, party := range threeParties {
		e.ends("vote." + party)
		e.run("vote."+party, "test $(grep -c 'that they read out' said) = 1; test -z $(find mixer board issuer -name party.key)")
		e.contains(e.read("vote."+party+"/said"), "hustings restore "+e.replica()+" --fingerprint "+e.fingerprint)
		e.begin("mixer."+party, e.step("mixer."+party, "Each party starts its mixer"))
	}
}

func (e *trio) sendCodes() {
	for _, party := range threeParties[:2] {
		e.run("vote."+party, e.step("vote."+party, "The society and the scrutineer send the codes"))
	}
}

func (e *trio) open() {
	for _, party := range threeParties {
		e.ends("mixer." + party)
	}
	e.sendCodes()
	e.contains(e.run("officer.society", e.step("officer.society", "The officer opens the poll")+" --wait 2m"), "with 2 members")
	e.await("the opening", func() bool { return strings.Contains(e.run("vote.outsider", "hustings status"), "Members may vote") })
}

// vote has the next member vote on the motion.
func (e *trio) vote(answer string) {
	command := fmt.Sprintf("hustings vote --board %s --election $FINGERPRINT --dir . --yes --gap 0 --mark rules=%s", e.replica(), answer)
	codes := map[string]bool{}
	for _, message := range e.mail.Messages() {
		if message.To == fmt.Sprintf("member%d@members.example", e.cast) && !codes[message.Code()] {
			codes[message.Code()] = true
			command += " --code " + message.Code()
		}
	}
	e.run(fmt.Sprint("voter", e.cast), command)
	e.cast++
}

func (e *trio) codePage() string { return "https://" + e.hosts["vote.scrutineer"] + ":8446" }

func (e *trio) mailFlags() string {
	return " --smtp " + e.mail.URL + " --from 'The Desk <vote@scrutineer.test>'"
}

func (e *trio) serveLostCodes() {
	const server, page = "vote.scrutineer", "spare.scrutineer"
	e.contains(e.read(server+"/said"), "need 'roll serve'")
	nodes := "cat " + server + ".root/run/{board,issuer}.pid"
	before := e.run("", nodes)
	e.run(server, e.typed(server, "hustings service"+e.mailFlags()))
	e.run(page, e.typed(page, "hustings restore "+e.replica()+" --fingerprint $FINGERPRINT --acme --service --code-page "+e.codePage()))
	e.await("the form", func() bool { return e.get(e.codePage()+"/healthz") == "ok\n" })
	if e.run("", nodes) != before {
		e.Error("a node was restarted")
	}
}

func (e *trio) loseSite() {
	e.run("vote.scrutineer.root/var/lib/hustings/issuer", "hustings front add front1 "+e.path("front.scrutineer/first"))
	e.run("vote.scrutineer.root/var/lib/hustings/issuer", "hustings front add beside "+e.path("vote.scrutineer/beside"))
	key := e.read("front.scrutineer/first/keys/front.key")
	machines := []string{"vote.scrutineer", "spare.scrutineer", "front.scrutineer"}
	for _, machine := range append(machines, "mixer.scrutineer") {
		e.wipe(machine)
	}
	e.await("the halt that the guide warns of", func() bool { return e.get(e.replica()+"/can-vote") == "" })
	e.write("vote.scrutineer/members.csv", memberList(2))
	front := e.hosts["front.scrutineer"] + publicPort
	script := strings.NewReplacer("\\\n", "", "spare.north.example", e.hosts["spare.scrutineer"], " :8443", " "+front,
		"10.0.0.10:8443", e.hosts["vote.scrutineer"]+publicPort).Replace(e.guide("runbook", siteHeading, ""))
	commands := strings.Split(strings.TrimSpace(script), "\n")
	e.refused("vote.scrutineer", e.typed(machines[0], regexp.MustCompile(`--roles \S+`).ReplaceAllString(commands[0], "")), "name those of this machine with --roles")
	beside := e.hosts["vote.scrutineer"] + ":8445"
	commands[0] += " --front beside --listen front=" + beside + " --code-page " + e.codePage() + e.mailFlags()
	for i, command := range commands {
		e.begin(machines[i], e.typed(machines[i], command))
	}
	for _, machine := range machines {
		e.ends(machine)
	}
	e.contains(e.read("vote.scrutineer/said"), "The roll of 2 slots is restored")
	e.run("", "test -z $(find front.scrutineer* vote.scrutineer.root/var/lib/hustings/code-page -name party.key); test $(find spare.scrutineer* -name party.key | wc -l) = 1")
	if e.read("front.scrutineer.root/var/lib/hustings/front/keys/front.key") != key {
		e.Error("the front has another key")
	}
	for _, url := range []string{e.codePage(), "https://" + front, "https://" + beside, "https://" + e.hosts["vote.scrutineer"] + publicPort, "https://" + e.hosts["vote.scrutineer"] + ":8443"} {
		e.await(url, func() bool { return e.get(url+"/healthz") == "ok\n" })
	}
}

// addMember has both registrars give their first command again, which must leave their services alone.
func (e *trio) addMember() {
	const services = "cat *.root/run/*.pid"
	before := e.run("", services)
	for _, party := range threeParties[:2] {
		e.write("vote."+party+"/members.csv", memberList(3))
		e.begin("vote."+party, e.joins[party])
	}
	for _, party := range threeParties[:2] {
		e.ends("vote." + party)
	}
	if e.run("", services) != before {
		e.Error("a service was restarted")
	}
	e.run("officer.society", "hustings officer amend --yes --add 1")
	e.sendCodes()
}

// restoreFromSeveralBackups does as a group would that has joined role by role, and has no systemd.
func (e *trio) restoreFromSeveralBackups() {
	const machine = "vote.outsider"
	command := "hustings restore https://board.south.example --fingerprint $FINGERPRINT --acme --roles board,issuer,intake --host vote.outsider.example"
	for _, role := range []string{"board", "issuer", "intake"} {
		e.send("outsider/"+role, machine+".root/var/lib/hustings/"+role+"/keys/party.key")
		command += " --backup /media/stick/" + role
	}
	e.wipe(machine)
	e.begin(machine, e.typed(machine, command))
	e.says(machine, "These nodes are set up")
}
