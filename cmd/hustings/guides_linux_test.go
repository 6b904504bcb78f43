package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/transport/addressbook"
	"hustings/voter"
)

var (
	groups      = []string{"east", "north", "south"}
	nodeRoles   = []string{"board", "issuer", "intake", "mixer"}
	fingerprint = regexp.MustCompile(`(?m)^(Fingerprint )?(([0-9A-Z]{4}-){7}[0-9A-Z]{4})$`)
)

// votersPerRestart is the most who vote while one node restarts.
const votersPerRestart = 40

// guided is an election among rival groups, held by the guides' own commands.
type guided struct {
	*world
	fingerprint string
	nodes       map[string]*process
	codes       []string
	ballots     int
}

// TestGuides goes from a CSV file, through a set-up by hand and mailed codes, to a verified result.
// Only cards, the manifest, the address book and a receipt pass between folders.
func TestGuides(t *testing.T) {
	g := openByHand(t)
	following := g.start("auditor", strings.TrimSpace(g.guide("auditor", "Follow the poll", "east"))+" >followed.txt 2>&1 &")
	g.openDesk()
	g.voteFromCommandLine()
	g.restartEachNodeUnderLoad()
	g.declare()
	g.check(following.wait())
	g.audit()
	g.finish()
	g.checkLogs()
	for _, guide := range []string{"officer", "operator", "registrar", "by-hand", "auditor", "runbook"} {
		for heading := range g.sections(guide) {
			if section := guide + ": " + heading; !g.followed[section] && !slices.Contains([]string{inviteHeading, joinHeading, restoreHeading, siteHeading, watchHeading}, heading) {
				t.Errorf("no test runs the commands in %s", section)
			}
		}
	}
}

// openByHand returns an open poll. Each role also has a spare machine.
func openByHand(t *testing.T) *guided {
	t.Parallel()
	var hosts []string
	for _, group := range append([]string{"spare"}, groups...) {
		for _, role := range nodeRoles {
			hosts = append(hosts, role+"."+group)
		}
	}
	g := &guided{world: newWorld(t, hosts...), nodes: map[string]*process{}}
	g.makeManifest()
	g.open()
	return g
}

func (g *guided) officer(heading string) string {
	g.Helper()
	return g.run("officer", g.guide("officer", heading, "north"))
}

func (g *guided) operator(group, role, heading string) string {
	g.Helper()
	return g.run(filepath.Join(group, role), g.guide("operator", heading, group))
}

func (g *guided) byHand(group, role, heading string) string {
	g.Helper()
	return g.run(filepath.Join(group, role), g.guideAs(role, "by-hand", heading, group))
}

func (g *guided) makeManifest() {
	g.run("officer", g.guideAs("officer", "by-hand", "Make a key", "Returning Officer"))
	g.officer("Describe the election")
	g.editElection("officer/election.toml")
	g.declineCustodians("officer/election.toml")
	g.run("registrar", g.guideAs("registrar", "by-hand", "Make a key", "Office"))
	g.run("officer", "mkdir cards; mv *.card ../registrar/registrar-office.card cards")
	for _, group := range groups {
		g.contains(g.run(group, "hustings version"), "arithmetic")
		for _, role := range nodeRoles {
			g.byHand(group, role, "Make a key")
			g.run("officer", fmt.Sprintf("cp ../%s/%s/%[2]s-%[1]s*.card cards", group, role))
		}
	}
	out := g.run("officer", "hustings preview") + g.byHand("", "officer", "Make the manifest")
	g.contains(out, "Opens   Wed 1 Jan 2020 08:00 UTC", "2 of 3 replicas", "There are no custodians")
	g.fingerprint = fingerprint.FindStringSubmatch(out)[2]
	g.env = append(g.env, "FINGERPRINT="+g.fingerprint)
	g.send("registrar", "officer/manifest.json", "officer/network.json")
	for i, group := range groups {
		for _, role := range nodeRoles {
			g.send(filepath.Join(group, role), "officer/manifest.json", "officer/network.json", "cert.pem", "key.pem")
			g.contains(g.byHand(group, role, "Check the manifest"), g.fingerprint, fmt.Sprintf("Your key is %s:%d", role, i+1))
		}
	}
}

func (g *guided) startNode(group, role string) {
	host, command := role+"."+group, strings.TrimSpace(g.guideAs(role, "by-hand", "Start the nodes", group))
	g.nodes[host] = g.start(filepath.Join(group, role), fmt.Sprintf("%s --metrics-listen %s 2>>../%s.log &", command, g.hosts[host]+metricsPort, role))
}

func (g *guided) awaitHealth(group, role string) {
	host := role + "." + group
	g.await(host, func() bool { return g.get("http://"+g.hosts[host]+metricsPort+"/healthz") == "ok\n" })
}

func (g *guided) open() {
	for _, group := range groups {
		for _, role := range nodeRoles {
			g.startNode(group, role)
		}
	}
	g.byHand("", "officer", "Start the election")
	for _, group := range groups[1:] {
		g.byHand(group, "mixer", "Show the mixer's backup")
	}
	for _, group := range groups {
		g.awaitHealth(group, "issuer")
	}
	out, err := g.try("officer", strings.TrimSpace(g.guide("officer", "Open the poll", "north"))+" --wait 3s")
	g.contains(out, "mixer:1 (east) has yet to", "registrar:1 (Office) has yet to publish the roll")
	if err == nil {
		g.Fatal("the poll opened before it was ready")
	}
	g.byHand("east", "mixer", "Show the mixer's backup")

	members := 10 + len(g.nodes)*votersPerRestart
	mail := smtptest.Start(g, smtptest.Options{})
	g.write("registrar/members.csv", memberList(members))
	g.byHand("", "registrar", "Publish the roll")
	g.sendCodes("registrar", mail)
	for _, message := range mail.Messages() {
		g.codes = append(g.codes, message.Code())
	}
	out, _ = g.try("officer", "hustings officer open --yes --members 7")
	g.contains(out, "not the 7 that you expect")
	g.contains(g.officer("Open the poll"), fmt.Sprintf("with %d members", members))
	g.await("the opening", func() bool { return strings.Contains(g.operator("south", "intake", "Watch"), "Members may vote") })
	g.contains(g.run("officer", `hustings officer extend --until "2040-05-04 18:00 Europe/London" --yes`), "4 May 2040 17:00 UTC")
}

func (g *guided) sendCodes(folder string, mail *smtptest.Server) {
	g.Helper()
	g.run("", "mkdir -p bounces")
	here := strings.NewReplacer("smtp://desk@mail.example.org", mail.URL+" --rate 1000", "/var/mail/vote", g.path("bounces"))
	g.run(folder, here.Replace(g.guide("registrar", "Send the codes", "")))
}

// openDesk serves the help desk over TLS. The browser tests use it.
func (g *guided) openDesk() {
	address := g.hosts["board.spare"] + publicPort
	script := strings.NewReplacer("10.0.0.5:8443", address, "desk.pem", g.path("cert.pem"), "desk.key", g.path("key.pem"),
		"smtp://desk@mail.example.org", smtptest.Start(g, smtptest.Options{}).URL).Replace(g.guide("registrar", "The help desk", ""))
	desk := g.start("registrar", strings.TrimSpace(script)+" &")
	g.await("the help desk", func() bool { return strings.Contains(g.get("https://"+address), "Sign in") })
	g.check(desk.stop())
}

func (g *guided) boardURL() string { return "https://" + g.hosts["board.north"] + publicPort }

// voteFromCommandLine leaves one ballot, and one credential unused.
func (g *guided) voteFromCommandLine() {
	vote := fmt.Sprintf("hustings vote --board %s --election $FINGERPRINT --dir . --yes --gap 0 --code ", g.boardURL())
	g.run("voter", vote+g.codes[0]+" --mark board=3,2 --mark rules=against; cp */*/receipt ../auditor/receipt.txt")
	g.run("waverer", vote+g.codes[1]+" --claim-only")
	g.ballots++
}

// restartEachNodeUnderLoad fails if any voter sees an error.
func (g *guided) restartEachNodeUnderLoad() {
	e, err := voter.LoadElection([]byte(g.read("officer/manifest.json")), false)
	g.check(err)
	network, err := addressbook.ParseNetwork([]byte(g.read("officer/network.json")))
	g.check(err)
	client, err := voter.Connect(g.Context(), voter.Config{Election: e, Network: network, HTTP: g.client})
	g.check(err)
	var (
		mu      sync.Mutex
		longest time.Duration
		unused  = slices.Collect(slices.Chunk(g.codes[10:], votersPerRestart))
	)
	for _, group := range groups {
		for _, role := range nodeRoles {
			var voters sync.WaitGroup
			restarted, codes := make(chan struct{}), unused[0]
			unused = unused[1:]
			voters.Go(func() {
				for i, code := range codes {
					voters.Go(func() {
						began := time.Now()
						err := castBallot(g.Context(), client, code, i)
						mu.Lock()
						defer mu.Unlock()
						g.ballots++
						longest = max(longest, time.Since(began))
						if err != nil {
							g.Errorf("while %s.%s restarted, a voter saw: %v", role, group, err)
						}
					})
					select {
					case <-restarted:
						return
					case <-time.After(20 * time.Millisecond):
					}
				}
			})
			func() {
				defer voters.Wait()
				defer close(restarted)
				time.Sleep(100 * time.Millisecond) // Some voters are now halfway.
				g.check(g.nodes[role+"."+group].stop())
				g.startNode(group, role)
				g.awaitHealth(group, role)
			}()
		}
	}
	g.Logf("%d voters during the restarts; the longest wait was %v", g.ballots-1, longest)
}

func castBallot(ctx context.Context, client *voter.Client, typed string, first int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	code, err := client.Election().ParseCode(typed)
	if err != nil {
		return err
	}
	claim, err := client.NewClaim(ctx, voter.NewSecret(), []voter.Code{code})
	if err != nil {
		return err
	}
	credential, err := client.Obtain(ctx, claim, first%len(groups))
	if err != nil {
		return err
	}
	encrypted, err := client.Encrypt(voter.Marks{{1, 3}, {1}})
	if err != nil {
		return err
	}
	_, err = client.Cast(ctx, client.Seal(credential, encrypted), first%len(groups))
	return err
}

func (g *guided) declare() {
	g.run("officer", "hustings officer stop --yes")
	g.contains(g.officer("Declare the result"), "Elected: First Nominee; Third Nominee", "The motion is carried", "Verified")
	g.contains(g.read("officer/results/turnout.csv"),
		fmt.Sprintf(",members,%d\r", len(g.codes)), fmt.Sprintf(",ballots,%d\r", g.ballots), ",unused_credentials,1\r")
}

func (g *guided) audit() {
	g.contains(g.read("auditor/followed.txt"), "Verified")
	g.run("auditor", g.guide("auditor", "Keep a copy and check it", "south"))
	g.contains(g.run("auditor", g.guide("auditor", "Check every link", "south")), "3 of 3 shuffles have passed alone")
	g.contains(g.run("auditor", g.guide("auditor", "Count again", "south")), "Elected: First Nominee; Third Nominee")
	g.contains(g.run("auditor", g.guide("auditor", "Check a member's receipt", "south")), "Verified")
	// Only a replica can give the closing time, and the auditor works from a folder.
	closed := regexp.MustCompile(`According to the replicas, .*closed on <b>.*?</b>\.`)
	const unknown = "The record does not hold the time at which it really closed, and no replica gave it."
	g.contains(g.read("officer/results/report.html"), "According to the replicas")
	for _, file := range []string{"report.html", "results.csv", "turnout.csv", "contest-1.blt"} {
		if g.read("auditor/results/"+file) != closed.ReplaceAllString(g.read("officer/results/"+file), unknown) {
			g.Errorf("the auditor's %s differs from the officer's", file)
		}
	}
}

func (g *guided) finish() {
	for _, role := range nodeRoles {
		address := g.hosts[role+".north"]
		g.contains(g.get("http://"+address+metricsPort+"/metrics"), "hustings_healthy", `party="`+role+`:2"`)
		if role == "mixer" {
			continue
		}
		if g.get("https://"+address+publicPort+"/metrics") != "" {
			g.Errorf("the %s shows its metrics to the public", role)
		}
		// A failed handshake is what Go's server would log an address for.
		if g.get("http://"+address+publicPort+"/healthz") != "" {
			g.Errorf("the %s answers in plain text", role)
		}
	}
	for _, group := range groups {
		g.check(g.nodes["mixer."+group].stop())
		g.operator(group, "mixer", "After the result")
	}
	for host, p := range g.nodes {
		if !strings.HasPrefix(host, "mixer") {
			g.check(p.stop())
		}
	}
}

// checkLogs looks for a voter's address, a member, a code or a key in every node's log.
func (g *guided) checkLogs() {
	var logs string
	for _, group := range groups {
		for _, role := range nodeRoles {
			log := g.read(filepath.Join(group, role+".log"))
			for line := range strings.Lines(log) {
				if !json.Valid([]byte(line)) {
					g.Errorf("a line in the log of %s.%s is not JSON: %s", role, group, line)
				}
			}
			g.contains(log, `"msg":"stopped"`)
			logs += log
		}
	}
	secrets := append([]string{voterAddress, "members.example"}, g.codes...)
	keys, _ := filepath.Glob(g.path("*/*/keys/party.key"))
	for _, key := range keys {
		name, _ := filepath.Rel(g.root, key)
		secrets = append(secrets, regexp.MustCompile(`"seed": "(\w+)"`).FindStringSubmatch(g.read(name))[1])
	}
	for _, secret := range secrets {
		if strings.Contains(logs, secret) || strings.Contains(logs, strings.ReplaceAll(secret, "-", "")) {
			g.Errorf("a log holds %s", secret)
		}
	}
}

const clubHeading = "Hold the election"

func TestGuidesClubSurvivesACrash(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "vote.club")
	mail := smtptest.Start(t, smtptest.Options{})
	mail.Reject("member2@members.example")
	w.run("", "hustings init")
	w.write("members.csv", memberList(3))
	command := strings.NewReplacer("--acme", "--tls-cert cert.pem --tls-key key.pem", "/media/stick", "stick", "smtps://me@mail.club.example", mail.URL).
		Replace(strings.TrimSpace(w.guide("club", clubHeading, "club")))
	refused := func(command, why string) {
		out, err := w.try("", command)
		w.contains(out, why)
		if err == nil || len(mail.Messages()) > 0 {
			t.Fatalf("the club went ahead:\n%s", out)
		}
	}
	refused(command, `"Second Candidate" is the template's example`)
	w.editElection("election.toml")
	stranger, err := selfsigned.New("another.example")
	w.check(err)
	w.write("another.pem", string(stranger))
	refused(strings.NewReplacer("cert.pem", "another.pem", "key.pem", "another.pem").Replace(command), "the TLS certificate is of no use")

	start := func(output string) *process {
		w.write(output, "")
		p := w.start("", command+" >"+output+" 2>&1 &")
		w.await("the club's poll", func() bool {
			if said := w.read(output); strings.Contains(said, "error:") {
				t.Fatal(said)
			}
			return strings.Contains(w.read(output), "Leave this running")
		})
		return p
	}
	club := start("first.txt")
	w.contains(w.read("first.txt"), "must trust whoever controls it", "Codes mailed: 2", "Letters to print and hand out: 1")
	vote := fmt.Sprintf("hustings vote --board https://%s --election %s --dir . --yes --gap 0 --mark rules=for --mark board=2,3 --code ",
		w.hosts["vote.club"]+publicPort, fingerprint.FindStringSubmatch(w.read("first.txt"))[2])
	w.await("the opening", func() bool { return strings.Contains(w.run("club", "hustings status"), "Members may vote") })
	w.run("first", vote+mail.Messages()[0].Code())

	const edited = "members.csv differs from the roll, and that has no effect: 2 new"
	w.write("members.csv", memberList(5))
	w.await("a warning of the edit", func() bool { return strings.Contains(w.read("first.txt"), edited) })
	w.write("members.csv", memberList(3))

	w.check(club.cmd.Cancel())
	_ = club.wait()
	w.await("the port", func() bool {
		listener, err := net.Listen("tcp", w.hosts["vote.club"]+publicPort)
		return err == nil && listener.Close() == nil
	})
	club = start("second.txt")
	w.run("second", vote+smtptest.Codes(w.read("club/letters/letters-0001.html"))[0])
	// So few have voted that the result may show how, and the officer hears of that while the poll is still open.
	w.refused("club", "hustings officer stop --keys keys/officer", "members have voted in the ballot box")
	w.contains(w.run("club", "hustings status"), "the result may show how they voted")
	w.run("club", "hustings officer stop --keys keys/officer --yes")
	w.await("the result", func() bool { return strings.Contains(w.read("second.txt"), "Ctrl-C") })
	w.check(club.stop())

	w.contains(w.run("", "hustings verify club/record"), "Ballots      2", "Elected: Second Nominee; Third Nominee")
	w.contains(w.read("club/results/report.html"), "The motion is carried", "Ended by hand")
	if sent := len(mail.Messages()); sent != 2 {
		t.Errorf("%d mails were sent, want 2", sent)
	}
}
