package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/standing/caller"
	"hustings/web"
)

// chartered is three groups' standing servers. A group is known by its word, such as society, which also names its folder.
type chartered struct {
	*world
	mail        *smtptest.Server
	servers     map[string]*process
	fingerprint string
	// codes is the number of registrars.
	codes int
}

func newChartered(t *testing.T) *chartered {
	c := &chartered{world: newWorld(t, "secretary.society", "cast.outsider", "vote.society", "vote.scrutineer", "vote.outsider"), servers: map[string]*process{}, codes: 2}
	c.mail = smtptest.Start(t, smtptest.Options{})
	t.Cleanup(func() {
		for _, group := range threeParties {
			if log, err := os.ReadFile(c.path(group + ".log")); t.Failed() && err == nil {
				t.Logf("the end of the log of %s:\n%s", group, log[max(0, len(log)-6000):])
			}
		}
	})
	return c
}

// TestCharter follows docs/charter.md, over TLS and real SMTP. Two elections overlap, and outlast a lost machine and a new charter.
func TestCharter(t *testing.T) {
	t.Parallel()
	c := newChartered(t)
	c.found("secretary")
	c.run("north", "hustings keys create --role officer --name 'Northern Officer'; cp *.card ../secretary/officer.card")
	c.run("secretary", c.step("secretary", "The secretary appoints an officer")+"; cp north.office ../north")

	c.writeElection("secretary", "Too Soon")
	c.refused("secretary", "hustings call slow --yes", "the office's least_notice is 24h0m0s, and the poll would open sooner than that (the charter's rule H7)")
	refused, refusing := c.callAndRefuse()
	c.writeElection("north", "Northern Motion")
	c.importList("scrutineer", "3,Member 3,", "33,Member 33,")
	c.refused("north", "hustings call north --yes", "The Scrutineer refuses the call: the registrars' lists differ")
	c.importList("scrutineer")
	north := filepath.Base(lastLine(c.run("north", c.step("north", "The officer calls an election"))))
	c.contains(c.run("north", "hustings call north --yes"), north, "The roll has 3 members")
	national := c.callWithConfirmation()
	c.run("outsider", "kill -9 $(grep -laP 'process.'"+north+".intake $(printf '/proc/%s/cmdline ' $(cat /proc/$(cat pid)/task/*/children)) | cut -d/ -f3)")
	receipt := c.vote("Northern Motion", 1, "for")
	c.vote("National Motion", 1, "against")

	c.checkMetrics()
	c.write("society/alerts", "")
	c.start("society", "hustings group watch --after 0s >alerts 2>&1 &")
	c.run("scrutineer", "kill -9 $(cat pid); cd ..; mv scrutineer lost")
	c.await("the alerts", func() bool {
		alerts := c.read("society/alerts")
		return strings.Contains(alerts, "server The Scrutineer began") && strings.Contains(alerts, north+" began") && strings.Contains(alerts, national+" began")
	})
	c.run("scrutineer", c.step("scrutineer", "A group's machine is lost"))
	c.refused("lost", "hustings group calls", "restored in another folder")
	c.serve("scrutineer")
	c.vote("Northern Motion", 3, "for")
	c.run("north/calls/"+north, "hustings officer stop --yes")

	first := c.fingerprint
	c.run("outsider", "hustings group revoke $(sed -n \"s/^signing_key = '\\(.*\\)'/\\1/p\" ../north/*.card) 'The key was stolen.'")
	c.writeElection("north", "Stolen Motion")
	c.refused("north", "hustings call north --yes", "The Outsider refuses the call: this group has revoked the officer")
	c.contains(c.get(c.url("outsider")+"/calls"), "The key was stolen.", "lists differ")
	c.await("the northern record", func() bool {
		return strings.Contains(c.get(c.url("society")+"/board/"+north+"/"), "The motion is carried")
	})
	c.env = append(c.env, "FINGERPRINT="+first)
	c.contains(c.run("auditor", c.step("auditor", "Anyone checks the results")), "Northern Motion", "Ballots in all: 2")

	c.found("later")
	c.refused("secretary", "sed -i s/National/Late/ election.toml; hustings call north --yes", "this group has joined a later charter")
	c.vote("National Motion", 2, "against")
	c.run("secretary/calls/"+national, "hustings officer stop --yes")
	c.contains(c.run("auditor", "hustings verify --follow "+c.url("society")+"/board/"+national), "Ballots      2", "Verified")
	c.checkErased(north)
	c.checkReceipt(c.url("society"), north, receipt)
	c.contains(c.run("voter", "hustings verify --seen "+receipt+" "+c.url("scrutineer")+"/board/"+north), "Ballots      2", "Verified")
	c.await("the end of the refused call", func() bool {
		return strings.Contains(c.run("society", "hustings group calls"), "The Outsider refuses the call: Not this year")
	})
	c.check(refusing.wait())
	c.checkErased(refused)
	codes := map[string]bool{}
	for _, m := range c.mail.Messages() {
		codes[m.Code()] = true
	}
	if len(codes) != 2*(3+6+6) {
		t.Errorf("%d codes went out, and not one from each registrar to each member of the three approved rolls", len(codes))
	}
	c.callTooLate()
	c.openDesk(north)
	for heading := range c.sections("charter") {
		if !c.followed["charter: "+heading] {
			t.Errorf("the commands under %q were not run", heading)
		}
	}
}

// openDesk starts the secretary's, which must find and declare an election that an officer has held from a terminal.
func (c *chartered) openDesk(held string) {
	url := "https://" + c.hosts["secretary.society"] + publicPort
	c.start("secretary", strings.ReplaceAll(c.step("secretary", "The secretary opens the desk"), "https://desk.society.example", url)+" >desk.log 2>&1 &")
	c.await("the desk's declaration", func() bool {
		return strings.Contains(c.run("secretary", "cat desk/results/"+held+"/report.html 2>/dev/null || true"), "The motion is carried")
	})
	c.contains(c.get(url+"/"), "<html")
}

// groupRules begins the alert rules that are for a group's server.
const groupRules = "# The rest are for a group's standing server"

func (c *chartered) checkMetrics() {
	rules, err := os.ReadFile("../../packaging/prometheus/alerts.yml")
	c.check(err)
	_, own, _ := strings.Cut(string(rules), groupRules)
	c.await("an open poll's metrics", func() bool { return strings.Contains(c.metrics(), "hustings_call_cannot_vote") })
	c.contains(c.metrics(), append(regexp.MustCompile(`hustings_\w+`).FindAllString(own, -1), "hustings_healthy 1", "hustings_disk_free_bytes")...)
}

func (c *chartered) metrics() string {
	return c.get("http://" + c.hosts["vote.society"] + metricsPort + "/metrics")
}

func lastLine(text string) string {
	lines := strings.Fields(text)
	return lines[len(lines)-1]
}

func (c *chartered) url(group string) string { return "https://" + c.hosts["vote."+group] + publicPort }

// step returns the guide's commands as they are given in a folder.
func (c *chartered) step(folder, heading string) string {
	secret := " --passphrase-file " + c.path("passphrase")
	return strings.NewReplacer("--acme", "--tls-cert ../cert.pem --tls-key ../key.pem", "/media/stick/", c.path(folder)+"-", "/mnt/share/journals", c.path("share"),
		"smtps://vote@mail.society.example", c.mail.URL, "secretary.society.example", c.hosts["secretary.society"], "https://vote.society.example", c.url("society"),
		"charter setup", "charter setup --yes"+secret, "group join", "group join"+secret, "group restore", "group restore"+secret, "hustings call", "hustings call --yes",
	).Replace(strings.TrimSpace(c.guide("charter", heading, "")))
}

// found makes a charter in a folder. Servers that are running stay so. It takes pairs of old and new text.
func (c *chartered) found(secretary string, edits ...string) {
	c.run(secretary, "mkdir -p ../share; "+c.step(secretary, "The secretary makes the charter"))
	terms := strings.NewReplacer(append(edits, `"7d"`, `"0s"`, `"1d"`, `"0s"`, `"30d"`, `"0s"`)...).Replace(c.read(secretary + "/charter.toml"))
	for host, address := range c.hosts {
		terms = strings.NewReplacer(host+".example:7443", address+peerPort, host+".example:8444", address+publicPort, host+".example", address+publicPort).Replace(terms)
	}
	c.write(secretary+"/charter.toml", terms+"\n[[office]]\nid = 'slow'\ntitle = 'An office with the usual notice'\nclasses = true\n")
	c.write(secretary+"/said", "")
	setup := c.start(secretary, c.step(secretary, "The secretary invites the groups")+" >said 2>&1 &")
	c.await("the invitations", func() bool { return strings.Contains(c.read(secretary+"/said"), "Waiting for their cards") })
	joins := map[string]*process{}
	for i, invitation := range regexp.MustCompile(`hustings-2/\S+`).FindAllString(c.read(secretary+"/setup/groups.txt"), -1) {
		group := threeParties[i]
		hear := " < <(until [ -s ../" + secretary + "/heard ] && cat ../" + secretary + "/heard || [ ! -d $PWD ]; do sleep 0.2; done)"
		joins[group] = c.start(group, strings.Replace(c.step(group, "Each group joins"), "INVITATION", invitation, 1)+hear+" >said 2>&1 &")
	}
	c.await("the fingerprint", func() bool { return fingerprint.MatchString(c.read(secretary + "/said")) })
	c.fingerprint = fingerprint.FindStringSubmatch(c.read(secretary + "/said"))[2]
	c.write(secretary+"/heard", c.fingerprint+"\n")
	for _, group := range threeParties {
		if err := joins[group].wait(); err != nil {
			c.Fatalf("%s: %v:\n%s", group, err, c.read(group+"/said"))
		}
		if c.servers[group] == nil {
			if group != "outsider" {
				c.importList(group)
			}
			c.serve(group)
		}
	}
	c.check(setup.wait())
}

// importList takes pairs of old and new text. The members with odd numbers are in the north.
func (c *chartered) importList(group string, edits ...string) {
	list := "id,name,email,Branch\n"
	for i := 1; i <= 6; i++ {
		list += fmt.Sprintf("%d,Member %[1]d,member%[1]d@members.example,%s\n", i, []string{"South", "North"}[i%2])
	}
	c.write(group+"/members.csv", strings.NewReplacer(edits...).Replace(list))
	c.contains(c.run(group, c.step(group, "Each registrar imports the list")), "The standing list has 6 members")
}

func (c *chartered) restart(group string, edits ...string) {
	c.run(group, "kill $(cat pid)")
	c.check(c.servers[group].wait())
	c.serve(group, edits...)
}

// serve takes pairs of old and new text for the guide's command.
func (c *chartered) serve(group string, edits ...string) {
	c.servers[group] = c.start(group, strings.NewReplacer(edits...).Replace(c.step(group, "Each group runs its server"))+" --rate 100 --metrics-listen "+c.hosts["vote."+group]+metricsPort+" 2>>../"+group+".log & echo $! >pid")
	c.await("the server of "+group, func() bool { return c.get(c.url(group)+"/healthz") == "ok\n" })
}

func (c *chartered) writeElection(folder, title string) {
	c.write(folder+"/election.toml", fmt.Sprintf("version = 6\ntitle = %q\nopens = 2020-01-01T09:00:00Z\ncloses = %s\ncloses_by_hand = true\ngrace = '0s'\n"+
		"[[contest]]\nid = 'motion'\nrule = 'motion'\ntitle = 'That we meet in May'\n", title, time.Now().Add(48*time.Hour).UTC().Format(time.RFC3339)))
}

// callAndRefuse returns the name of an election of two constituencies, which a group refuses during its notice, and that command.
func (c *chartered) callAndRefuse() (string, *process) {
	c.write("secretary/wards.csv", "constituency,rule,seats,name,open_votes\nNorth,approval,1,Ada,yes\nNorth,,,Ben,\nSouth,approval,1,Cleo,yes\nSouth,,,Dan,\n")
	c.send("secretary", "society/members.csv")
	day := func(n time.Duration) string { return time.Now().Add(n * 24 * time.Hour).UTC().Format(time.RFC3339) }
	c.write("secretary/wards.toml", "version = 6\ntitle = 'Wards'\nopens = "+day(2)+"\ncloses = "+day(4)+"\n[constituencies]\nfile = 'wards.csv'\nmembers = 'members.csv'\ncolumns = ['branch']\n")
	c.restart("society", c.mail.URL, "smtp://127.0.0.1:1")
	name := filepath.Base(lastLine(c.run("secretary", "hustings call slow wards.toml --yes")))
	c.await("word that the codes cannot be mailed", func() bool {
		return strings.Contains(c.read("society.log"), "it cannot be reached") && strings.Contains(c.metrics(), "hustings_healthy 0")
	})
	c.restart("society")
	c.await("the wards' codes", func() bool { return len(c.mail.Messages()) == 2*6 })
	c.contains(c.run("society/elections/"+name+"/registrar", "hustings roll list"), "member6@members.example")
	return name, c.start("outsider", "hustings group refuse "+name+" 'Not this year' 2>refusing &")
}

// callWithConfirmation returns the name of an election that every operator has had to confirm.
func (c *chartered) callWithConfirmation() string {
	c.writeElection("secretary", "National Motion")
	c.write("secretary/said", "")
	call := c.start("secretary", "hustings call national --yes >said 2>&1 &")
	c.await("the operators' turn", func() bool { return strings.Count(c.read("secretary/said"), "has yet to confirm") >= 3 })
	named := regexp.MustCompile(`The call is (\S+), and its election's fingerprint is (\S+)\.`).FindStringSubmatch(c.read("secretary/said"))
	c.refused("society", "hustings group confirm "+named[1]+" "+c.fingerprint, "not that of the election named")
	for _, group := range threeParties {
		c.contains(c.run(group, "test ! -e elections/"+named[1]+"; hustings group calls "+named[1]), "That we meet in May")
		c.run(group, "hustings group confirm "+named[1]+" "+named[2])
	}
	if err := call.wait(); err != nil {
		c.Fatalf("%v:\n%s", err, c.read("secretary/said"))
	}
	c.refused("society", "hustings group abandon --yes "+named[1]+" 'Too soon'", "past its closing time")
	c.refused("society", "hustings group refuse "+named[1]+" 'Too late'", "can no longer be refused")
	return named[1]
}

// callTooLate takes up a call whose closing time has passed since it was signed. Its poll would have a result, and no voter.
func (c *chartered) callTooLate() {
	o, err := caller.Load(c.path("later"), "north")
	c.check(err)
	m, now := o.Charter.Sample(), time.Now()
	m.Page, m.Closes = web.Hash(), now.Unix()
	called, err := o.Sign(c.Context(), m, now.Add(-time.Second))
	c.check(err)
	if _, err := o.Hold(c.Context(), called); err == nil || !strings.Contains(err.Error(), "nobody could vote") {
		c.Errorf("a call that is past its closing time: %v", err)
	}
}

// vote casts a member's ballot with nothing but their two mails, and returns the path of its receipt.
func (c *chartered) vote(title string, member int, choice string) string {
	return regexp.MustCompile(`Receipt: +(\S+)`).FindStringSubmatch(c.run("voter", c.voteCommand(title, member, choice)))[1]
}

// voteCommand uses each registrar's latest code.
func (c *chartered) voteCommand(title string, member int, choice string) string {
	var link, manifest string
	codes := map[string]string{} // by the registrar who signs the mail
	c.await("the codes, and the host of their link", func() bool {
		for _, m := range c.mail.Messages() {
			if m.To == fmt.Sprintf("member%d@members.example", member) && strings.Contains(m.Body, title) {
				codes[lastLine(m.Body)] = " --code " + m.Code()
				link = regexp.MustCompile(`(https://\S+)/#`).FindStringSubmatch(m.Body)[1]
			}
		}
		manifest = c.get(link + "/manifest")
		return len(codes) == c.codes && manifest != ""
	})
	c.write("voter/manifest.json", manifest)
	return "hustings vote --yes --gap 0s --dir wallets --timeout 4m --manifest manifest.json --board " + link + strings.Join(slices.Collect(maps.Values(codes)), "") + " --mark motion=" + choice
}

// checkReceipt asks what the board page does, to which a member's link leads once the nodes have stopped.
func (c *chartered) checkReceipt(url, name, receipt string) {
	page, err := web.BoardPage()
	c.check(err)
	c.await("the board page at the member's link", func() bool { return c.get(url+"/vote/"+name+"/") == string(page) })
	c.await("the finished election's status", func() bool { return strings.Contains(c.get(url+"/board/"+name+"/status"), "The election is over.") })
	c.write("voter/manifest.json", c.get(url+"/board/"+name+"/manifest"))
	c.contains(c.run("voter", "hustings receipt --manifest manifest.json --board "+url+"/board/"+name+" "+receipt), "is saved")
	c.contains(c.get(url+"/board/"+name+"/result/1"), `"path"`)
}

// checkErased waits until no group has anything of an election but its record, in its folder or in its journals' place.
func (c *chartered) checkErased(name string) {
	c.await("the erasure", func() bool {
		return c.run("", fmt.Sprintf("ls -d {society,scrutineer,outsider}/elections/%s share/*-%[1]s-*/*segment* 2>/dev/null || true", name)) == ""
	})
	if kept := c.run("", "ls -d share/*-"+name+"-*"); len(strings.Fields(kept)) != 3 {
		c.Errorf("the mixers' secrets were not in journals of their own: %s", kept)
	}
}
