package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/host"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

// These tests read files that earlier releases wrote: one for each version of the record.
// testdata/released/make.sh says what they are, and how they were made.

const lastReleased = 6

// A release is the files of one version, unpacked.
type release struct {
	*world
	version int
}

func eachRelease(t *testing.T, test func(release)) {
	t.Parallel()
	for version := 1; version <= lastReleased; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { test(unpack(t, version)) })
	}
}

func unpack(t *testing.T, version int) release {
	t.Parallel()
	w := newWorld(t, "poll")
	archive, err := filepath.Abs(fmt.Sprintf("testdata/released/version%d.tar.gz", version))
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	return release{w, version}
}

func TestReleasedRecordsVerifyWithTheSameResult(t *testing.T) { eachRelease(t, release.verifyRecords) }

func (w release) verifyRecords() {
	for _, name := range []string{"plain", "custodians", "cheat", "classes"}[:min(2+w.version, 4)] {
		w.run("records", fmt.Sprintf("hustings verify %s --json >%[1]s.now", name))
		var then, now map[string]any
		w.check(json.Unmarshal([]byte(w.read("records/"+name+".json")), &then))
		w.check(json.Unmarshal([]byte(w.read("records/"+name+".now")), &now))
		for _, field := range []string{"ok", "election", "ballots", "result"} {
			if then[field] == nil || !includes(now[field], then[field]) {
				w.Errorf("%s: %s was %v, and is now %v", name, field, then[field], now[field])
			}
		}
		if blamed, want := blamedParties(now), blamedParties(then); blamed != want || (name == "cheat") != (blamed != "") {
			w.Errorf("%s: the checker blamed %q, and now blames %q", name, want, blamed)
		}
		w.run("records", fmt.Sprintf("hustings results %s --out %[1]s-results --election %[2]s", name, then["election"]))
		w.contains(w.run("records", "hustings preview "+name+"/manifest"), "== Parties")
	}
}

// includes reports whether a JSON value equals an older one, apart from fields that were added.
func includes(now, then any) bool {
	switch then := then.(type) {
	case map[string]any:
		now, ok := now.(map[string]any)
		for field := range then {
			ok = ok && includes(now[field], then[field])
		}
		return ok
	case []any:
		now, ok := now.([]any)
		ok = ok && len(now) == len(then)
		for i := range then {
			ok = ok && includes(now[i], then[i])
		}
		return ok
	}
	return reflect.DeepEqual(now, then)
}

func blamedParties(report map[string]any) (parties string) {
	findings, _ := report["rejected"].([]any)
	for _, finding := range findings {
		parties += fmt.Sprint(finding.(map[string]any)["party"], " ")
	}
	return parties
}

func TestReleasedReceiptVerifiesOffline(t *testing.T) {
	eachRelease(t, func(w release) {
		w.run("voting", "hustings receipt receipt.txt --manifest manifest.json")
		if out, err := w.try("voting", "hustings receipt receipt.txt --manifest ../records/cheat/manifest"); err == nil {
			w.Errorf("the receipt passed for one of another election:\n%s", out)
		}
	})
}

// oldPoll is an earlier release's poll that goes on in the folder "poll".
type oldPoll struct {
	release
	board     string
	hasIntake bool
}

// resume starts a stopped poll's replicas, issuers and intake node, and the mixers named.
func (w release) resume(state string, mixers ...string) *oldPoll {
	w.prepare(state)
	return w.startNodes(state, "", mixers...)
}

func (w release) prepare(state string) {
	w.check(host.CopyFolder(w.path("poll"), w.path(state))) // The replicas' pages are links to one file.
	w.moveAddresses()
}

func nodeLine(name string) string {
	role, _, _ := strings.Cut(name, "-")
	line := fmt.Sprintf("hustings %s --keys %s/keys", role, name)
	if role == "board" || role == "mixer" {
		line += " --data " + name + "/data"
	}
	return line
}

func (w release) startNodes(state, flags string, mixers ...string) *oldPoll {
	w.Cleanup(func() {
		if log, err := os.ReadFile(w.path("poll/log")); err == nil && w.Failed() {
			w.Logf("the nodes' log:\n%s", log)
		}
	})
	nodes := append(mixers, "board-1", "board-2", "board-3", "issuer-1", "issuer-2", "issuer-3")
	if state == "voting" { // Where the manifest fixes its URL, only one test can have the intake node.
		nodes = append(nodes, "intake-1")
	}
	for _, name := range nodes {
		w.start("poll", nodeLine(name)+flags+" 2>>log &")
	}
	p := &oldPoll{w, "http://" + w.hosts["poll"] + ":21303", state == "voting"}
	w.await("the board", func() bool { return w.get(p.board+"/healthz") == "ok\n" })
	return p
}

// moveAddresses gives the poll this test's own host, so that tests can run side by side.
func (w release) moveAddresses() {
	network, err := addressbook.ParseNetwork([]byte(w.read("poll/network.json")))
	w.check(err)
	for p, address := range network.Nodes {
		if p.Role == election.Intake && election.RulesOf(w.version).IntakeAddresses {
			continue
		}
		address.Public = strings.ReplaceAll(address.Public, "127.0.0.1", w.hosts["poll"])
		address.Peer = strings.ReplaceAll(address.Peer, "127.0.0.1", w.hosts["poll"])
		network.Nodes[p] = address
		key, err := partykey.Load(w.path(fmt.Sprintf("poll/%s-%d/keys", p.Role, p.Index+1)))
		w.check(err)
		if address.Signature != "" {
			network.Sign(p, key.Signing())
		}
	}
	w.write("poll/network.json", string(network.Bytes()))
}

func (p *oldPoll) vote(member int, marks string) (string, error) {
	code := strings.Fields(p.read("poll/codes.txt"))[member-1]
	return p.try("poll", fmt.Sprintf("hustings vote --manifest manifest.json --network network.json --dir voter-%d --yes --gap 0 --code %s %s", member, code, marks))
}

// finish waits for the result, and checks the exported record and the old receipt.
func (p *oldPoll) finish(ballots int) {
	p.Helper()
	p.run("poll", "hustings results --follow "+p.board+" && hustings export "+p.board+" record && hustings verify record --seen receipt.txt")
	p.contains(p.read("poll/results/turnout.csv"), fmt.Sprintf(",members,%d\r", min(5+p.version, 7)), fmt.Sprintf(",ballots,%d\r", ballots))
	if p.hasIntake || !election.RulesOf(p.version).TakesVotes { // In a poll that takes votes, only an intake node is asked about a ballot.
		p.run("poll", "hustings receipt receipt.txt --manifest manifest.json --network network.json")
	}
}

func TestReleasedPollStoppedWhileVotingFinishes(t *testing.T) {
	eachRelease(t, func(w release) {
		if election.RulesOf(w.version).TakesVotes {
			w.finishVoting()
		} else {
			w.countAsItStands()
		}
	})
}

// fingerprintOf describes every file in a folder, with its contents and its time.
func (w *world) fingerprintOf(dir string) string {
	return w.run(dir, `find . -printf '%p %T@\n' | sort; find . -type f -exec sha256sum {} + | sort`)
}

func (w release) countAsItStands() {
	w.prepare("voting")
	before := w.fingerprintOf("poll")
	var refusals sync.WaitGroup
	for _, name := range []string{"board-1", "issuer-1", "intake-1", "mixer-1"} {
		refusals.Go(func() {
			w.refused("poll", nodeLine(name), fmt.Sprintf("under release %d, and upgrade once the poll has closed.\n  - Start with --count-as-it-stands", w.version))
		})
	}
	refusals.Wait()
	if w.fingerprintOf("poll") != before {
		w.Error("a node that refused to start has changed the folder")
	}

	p := w.startNodes("voting", " --count-as-it-stands", "mixer-1", "mixer-2", "mixer-3")
	const retired = "takes no votes in an election of version"
	// Member 3 holds a credential in an old wallet, and member 4 has only an old code.
	for member := 3; member <= 4; member++ {
		out, err := p.vote(member, "--mark board=2 2>&1")
		if err == nil || !strings.Contains(out, retired) {
			p.Fatalf("member %d: %v\n%s", member, err, out)
		}
	}
	out, _ := p.vote(1, "--mark board=2 2>&1")
	p.contains(out, "already voted")
	p.contains(p.run("poll", "curl -s http://"+p.hosts["poll"]+":21309/"), retired)
	const registrar = " --keys registrar-1/keys --data registrar-1/roll"
	p.contains(p.run("poll", "hustings roll list"+registrar), "member6@members.example")
	p.refused("poll", "hustings roll export --again --yes --out codes"+registrar, retired)
	p.refused("poll", "hustings roll reissue --yes 5"+registrar, retired)
	p.refused("poll", "hustings officer amend --yes --keys officer-1/keys", retired)

	p.run("poll", "hustings officer stop --keys officer-1/keys --yes")
	p.finish(2)
	p.contains(p.run("poll", "hustings verify record"), "Elected: Ada; Cy", "The motion is not carried")
	p.contains(p.run("poll", "hustings keys restore mixer-2/key.backup --keys restored --passphrase-file passphrase"), "mixer-2")
}

func (w release) finishVoting() {
	p := w.resume("voting", "mixer-1", "mixer-2", "mixer-3")
	p.await("the page that the manifest names", func() bool {
		return p.get("http://"+p.hosts["poll"]+":21309/") == p.read("poll/board-1/data/page.html")
	})

	// Member 3 holds a credential in an old wallet, and member 4 has only an old code.
	for member := 3; member <= 4; member++ {
		if out, err := p.vote(member, "--mark board=2 --mark rules=for"); err != nil {
			p.Fatalf("member %d: %v\n%s", member, err, out)
		}
	}
	p.check(os.RemoveAll(p.path("poll/voter-1")))
	if out, err := p.vote(1, "--mark board=3"); err == nil {
		p.Errorf("member 1 voted a second time:\n%s", out)
	}

	const registrar = " --keys registrar-1/keys --data registrar-1/roll"
	p.contains(p.run("poll", "hustings roll list"+registrar), "member6@members.example")
	p.run("poll", "hustings roll reissue --yes 5"+registrar)
	if out, err := p.vote(5, "--mark board=3"); err == nil {
		p.Errorf("member 5 voted with a code that was replaced:\n%s", out)
	}
	// The old roll has a code that was reissued, and a member who was added.
	if out, err := p.vote(6, "--mark board=3"); err == nil {
		p.Errorf("member 6 voted with a code that was replaced:\n%s", out)
	}
	p.run("poll", "hustings roll export --member 6 --member 7 --out codes"+registrar)
	for i, code := range strings.Fields(p.run("poll", "grep -ohE '0000(-[0-9A-Z]{4}){7}' codes/*.csv | sort -u")) {
		p.run("poll", fmt.Sprintf("hustings vote --manifest manifest.json --network network.json --dir new-%d --yes --claim-only --code %s", i, code))
	}
	p.contains(p.run("poll", "hustings status"), "7 members, 6 claims, 4 ballots")

	p.run("poll", "hustings officer stop --keys officer-1/keys --yes")
	p.finish(4)
	p.contains(p.run("poll", "hustings verify record"), "2.00000  Bo", "The motion is carried")
	p.contains(p.run("poll", "hustings keys restore mixer-2/key.backup --keys restored --passphrase-file passphrase"), "mixer-2")
}

func (w release) finishCount(state string) {
	p := w.resume(state, "mixer-1", "mixer-2", "mixer-3")
	p.finish(2)
	p.contains(p.run("poll", "hustings verify record"), "Elected: Ada; Cy", "The motion is not carried")
}

func TestReleasedPollStoppedWhileMixingFinishes(t *testing.T) {
	eachRelease(t, func(w release) { w.finishCount("mixing") })
}

func TestReleasedPollStoppedWhileDecryptingFinishes(t *testing.T) {
	t.Parallel()
	for version := 2; version <= lastReleased; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { unpack(t, version).finishCount("decrypting") })
	}
}

// middleListOf returns the paths of the index and the rows of a record's one list between partners.
func (w release) middleListOf(dir string) (paths []string) {
	e, err := election.Load([]byte(w.read(dir+"/manifest")), false)
	w.check(err)
	bundles, err := filepath.Glob(w.path(dir + "/tile/entries/*/*"))
	w.check(err)
	bundle, err := os.ReadFile(bundles[0])
	w.check(err)
	entries, _ := record.SplitBundle(bundle, record.TileWidth)
	for _, raw := range entries {
		entry, err := e.Parse(raw)
		w.check(err)
		for _, list := range election.MiddleLists([]election.Notice{{Entry: entry}}) {
			index := "chunk/" + list.Index.String()
			return []string{index, fmt.Sprintf("chunk/%x", w.read(dir+"/"+index))}
		}
	}
	return nil
}

func TestEveryCommandSaysThatAMiddleListIsMissing(t *testing.T) {
	w := unpack(t, 3)
	const said = "The list between mixer:2 and its partner in box 1 is missing"
	w.contains(w.run("records", "hustings verify plain"), "3 of 3 shuffles", "every claim, ballot and shuffle")
	w.run("records/plain", "rm "+strings.Join(w.middleListOf("records/plain"), " "))
	w.contains(w.run("records", "hustings verify plain"), said, "Only 1 of 3 shuffles have passed alone.")
	w.run("records", "hustings results plain --manifest plain/manifest")
	w.contains(w.read("records/results/report.html"), said)

	server := httptest.NewServer(http.FileServer(http.Dir(w.path("records/plain"))))
	defer server.Close()
	w.contains(w.run("records", "hustings export "+server.URL+" copy 2>&1"), said)
	w.contains(w.read("records/copy/index.html"), said)
}

func TestReleasedPollsCustodiansStandIn(t *testing.T) { eachRelease(t, release.standIn) }

func (w release) standIn() {
	p := w.resume("mixing", "mixer-1", "mixer-2")
	asked, err := p.try("poll", "hustings custodian stand-in --mixer 3 --keys custodian-1/keys --data custodian-1/data </dev/null")
	p.contains(asked, "ballots     2\n", "checkpoint  ", "--yes")
	if err == nil || strings.Contains(asked, "voted to stand in") {
		p.Fatalf("a custodian went on with no answer to its question:\n%s", asked)
	}
	var standIns []*process
	for _, name := range []string{"custodian-1", "custodian-2"} {
		// A custodian is refused until the board has waited out the mixer's deadline.
		standIns = append(standIns, p.start("poll", fmt.Sprintf(
			"until hustings custodian stand-in --yes --mixer 3 --keys %s/keys --data %[1]s/data 2>>log; do sleep 1; done &", name)))
	}
	p.finish(2)
	for _, standIn := range standIns {
		p.check(standIn.wait())
	}
}
