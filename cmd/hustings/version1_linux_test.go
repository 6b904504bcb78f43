package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"hustings/internal/rehearsal/host"
)

// These tests read files that the last release of version 1 wrote.
// testdata/version1/make.sh says what they are, and how they were made.

func unpackVersion1(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, "poll")
	archive, err := filepath.Abs("testdata/version1/polls.tar.gz")
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	return w
}

func TestVersion1RecordsVerifyWithTheSameResult(t *testing.T) {
	w := unpackVersion1(t)
	for _, name := range []string{"plain", "custodians", "cheat"} {
		w.run("records", fmt.Sprintf("hustings verify %s --json >%[1]s.now", name))
		var then, now map[string]any
		w.check(json.Unmarshal([]byte(w.read("records/"+name+".json")), &then))
		w.check(json.Unmarshal([]byte(w.read("records/"+name+".now")), &now))
		for _, field := range []string{"ok", "election", "ballots", "result"} {
			if then[field] == nil || !includes(now[field], then[field]) {
				t.Errorf("%s: %s was %v, and is now %v", name, field, then[field], now[field])
			}
		}
		if blamed, want := blamedParties(now), blamedParties(then); blamed != want || (name == "cheat") != (blamed != "") {
			t.Errorf("%s: the checker blamed %q, and now blames %q", name, want, blamed)
		}
		w.run("records", fmt.Sprintf("hustings results %s --out %[1]s-results --election %[2]s", name, then["election"]))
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

func TestVersion1ReceiptVerifiesOffline(t *testing.T) {
	w := unpackVersion1(t)
	w.run("voting", "hustings receipt receipt.txt --manifest manifest.json")
	if out, err := w.try("voting", "hustings receipt receipt.txt --manifest ../records/cheat/manifest"); err == nil {
		t.Errorf("the receipt passed for one of another election:\n%s", out)
	}
}

// oldPoll is a version 1 poll that goes on in the folder "poll".
type oldPoll struct {
	*world
	board string
}

// resumeVersion1 starts a stopped poll's replicas, issuers and intake node, and the mixers named.
func resumeVersion1(t *testing.T, state string, mixers ...string) *oldPoll {
	w := unpackVersion1(t)
	w.check(host.CopyFolder(w.path("poll"), w.path(state))) // The replicas' pages are links to one file.
	w.write("poll/network.json", strings.ReplaceAll(w.read("poll/network.json"), "127.0.0.1", w.hosts["poll"]))
	t.Cleanup(func() {
		if log, err := os.ReadFile(w.path("poll/log")); err == nil && t.Failed() {
			t.Logf("the nodes' log:\n%s", log)
		}
	})
	for _, name := range append(mixers, "board-1", "board-2", "board-3", "issuer-1", "issuer-2", "issuer-3", "intake-1") {
		role, _, _ := strings.Cut(name, "-")
		line := fmt.Sprintf("hustings %s --keys %s/keys", role, name)
		if role == "board" || role == "mixer" {
			line += " --data " + name + "/data"
		}
		w.start("poll", line+" 2>>log &")
	}
	p := &oldPoll{w, "http://" + w.hosts["poll"] + ":21303"}
	w.await("the board", func() bool { return w.get(p.board+"/healthz") == "ok\n" })
	return p
}

func (p *oldPoll) vote(member int, marks string) (string, error) {
	code := strings.Fields(p.read("poll/codes.txt"))[member-1]
	return p.try("poll", fmt.Sprintf("hustings vote --manifest manifest.json --network network.json --dir voter-%d --yes --gap 0 --code %s %s", member, code, marks))
}

// finish waits for the result, and checks the exported record and the old receipt.
func (p *oldPoll) finish(turnout ...string) {
	p.Helper()
	p.run("poll", "hustings results --follow "+p.board+" && hustings export "+p.board+" record && hustings verify record")
	p.contains(p.read("poll/results/turnout.csv"), turnout...)
	p.run("poll", "hustings receipt receipt.txt --manifest manifest.json --network network.json")
}

func TestVersion1PollStoppedWhileVotingFinishes(t *testing.T) {
	p := resumeVersion1(t, "voting", "mixer-1", "mixer-2", "mixer-3")
	p.contains(p.get(p.board+"/"), p.read("poll/board-1/data/page.html"))

	// Member 3 holds a credential in an old wallet, and member 4 has only an old code.
	for member := 3; member <= 4; member++ {
		if out, err := p.vote(member, "--mark board=2 --mark rules=for"); err != nil {
			t.Fatalf("member %d: %v\n%s", member, err, out)
		}
	}
	p.check(os.RemoveAll(p.path("poll/voter-1")))
	if out, err := p.vote(1, "--mark board=3"); err == nil {
		t.Errorf("member 1 voted a second time:\n%s", out)
	}

	const registrar = " --keys registrar-1/keys --data registrar-1/roll"
	p.contains(p.run("poll", "hustings roll list"+registrar), "member6@members.example")
	p.run("poll", "hustings roll reissue 5"+registrar)
	if out, err := p.vote(5, "--mark board=3"); err == nil {
		t.Errorf("member 5 voted with a code that was replaced:\n%s", out)
	}

	p.run("poll", "hustings officer stop --keys officer-1/keys")
	p.finish(",members,6\r", ",ballots,4\r")
	p.contains(p.run("poll", "hustings verify record"), "2.00000  Bo", "The motion is carried")
	p.contains(p.run("poll", "hustings keys restore mixer-2/key.backup --keys restored --passphrase-file passphrase"), "mixer-2")
}

func TestVersion1PollStoppedWhileMixingFinishes(t *testing.T) {
	p := resumeVersion1(t, "mixing", "mixer-1", "mixer-2", "mixer-3")
	p.finish(",members,6\r", ",ballots,2\r")
	p.contains(p.run("poll", "hustings verify record"), "Elected: Ada; Cy", "The motion is not carried")
}

func TestVersion1CustodiansStandIn(t *testing.T) {
	p := resumeVersion1(t, "mixing", "mixer-1", "mixer-2")
	var standIns []*process
	for _, name := range []string{"custodian-1", "custodian-2"} {
		// A custodian is refused until the board has waited out the mixer's deadline.
		standIns = append(standIns, p.start("poll", fmt.Sprintf(
			"until hustings custodian stand-in --mixer 3 --keys %s/keys --data %[1]s/data 2>>log; do sleep 1; done &", name)))
	}
	p.finish(",ballots,2\r")
	for _, standIn := range standIns {
		p.check(standIn.wait())
	}
}
