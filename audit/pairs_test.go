package audit_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
)

// Nothing makes pairs any more, so these tests read records of version 3 that the third release's prover made.

func TestVersion3Vectors(t *testing.T)          { checkVectors(t, "v3/checker.json", nil) }
func TestVersion3CustodianVectors(t *testing.T) { checkVectors(t, "v3/custodians.json", nil) }

// pairedRecord returns a record from the test data, or a case of the vectors.
func pairedRecord(t *testing.T, name string) files {
	var records map[string]files
	if err := json.Unmarshal(must(os.ReadFile("testdata/pairs.json")), &records); err != nil {
		t.Fatal(err)
	}
	v := readVectors(t, "v3/checker.json")
	for _, c := range v.Cases {
		records[c.Name] = c.apply(v.Files)
	}
	if records[name] == nil {
		t.Fatalf("no record is called %q", name)
	}
	return records[name]
}

func wantLinks(t *testing.T, r *audit.Report, links int, rejected []string) {
	t.Helper()
	if got := rejections(r.Rejected); !r.OK || *r.LinksChecked != links || !slices.Equal(got, rejected) {
		t.Errorf("checking every link gave %q, passed %v and rejected %q; want %d and %q", r.Error, r.Chain, got, links, rejected)
	}
}

// With five mixers there are other mixers and other positions for a second partner to have.
func TestTheSecondPartnerMustBeNextInTheOrder(t *testing.T) {
	for second, links := range map[string]int{"mixer:3 at position 2": 3, "mixer:4 at position 2": 1, "mixer:3 at position 4": 1} {
		if r := verify(t, pairedRecord(t, "the second partner is "+second)); len(r.Chain) != links || r.Rejected != nil {
			t.Errorf("%s: the chain is %v, and %v are rejected", second, r.Chain, r.Rejected)
		}
	}
}

func TestPairsAtEverySizeReadNoMiddleList(t *testing.T) {
	for _, c := range []struct{ mixers, ballots int }{{1, 3}, {2, 0}, {2, 1}, {6, 9}, {7, 9}} {
		f := pairedRecord(t, fmt.Sprintf("%d mixers and %d ballots", c.mixers, c.ballots))
		middles := election.MiddleLists(electiontest.Thaw(t, f).State.Notices(0))
		if len(middles) != c.mixers/2 {
			t.Errorf("%d mixers make %d pairs", c.mixers, len(middles))
		}
		var asked sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked.Store(path.Base(r.URL.Path), true)
			f.ServeHTTP(w, r)
		}))
		defer server.Close()
		if r := verifyAt(t, server.URL, audit.Options{}); !r.OK || r.Result.Ballots != c.ballots {
			t.Errorf("%+v: got %+v", c, r)
		}
		for _, list := range middles {
			if _, read := asked.Load(list.Index.String()); read && c.ballots > 0 {
				t.Errorf("%+v: a middle list was fetched", c)
			}
		}
		wantLinks(t, verifyAt(t, server.URL, audit.Options{EveryLink: true}), c.mixers, nil)
	}
}

func TestAPairedRecordNeedsEveryByteAndEveryFileButAMiddleListsRows(t *testing.T) {
	t.Parallel()
	good := pairedRecord(t, "a pair joins")
	changeBytes(t, good, 4000)
	middle := election.MiddleLists(electiontest.Thaw(t, good).State.Notices(0))[0]
	for name := range good {
		f := maps.Clone(good)
		delete(f, name)
		if name == fmt.Sprintf("chunk/%x", good["chunk/"+middle.Index.String()]) { // The count stands without them.
			wantLinks(t, verifyAt(t, save(t, f), audit.Options{EveryLink: true}), 1, nil)
		} else if verify(t, f).Failure == nil {
			t.Errorf("no check fails without %s", name)
		}
	}
}

func TestAPairedChainDoesNotDependOnTiming(t *testing.T) {
	v := readVectors(t, "v3/checker.json")
	for _, c := range v.Cases {
		if c.Check == "" {
			wantSameChainEntryByEntry(t, c.Name, electiontest.Thaw(t, c.apply(v.Files)), c.Rejected)
		}
	}
}

// The second partner shows its completion, and never serves its proof. It then abandons, and the first publishes its list.
func TestAFirstPartnerWaitsWithoutBlockingTheChain(t *testing.T) {
	f := pairedRecord(t, "the second partner abandons")
	p := electiontest.Thaw(t, f)
	r := newRig(t, p, verifier.Config{})
	want := func(unread, links, owing int) {
		t.Helper()
		if box := r.settle(len(p.Entries) - unread).Stacks[0]; len(box.Chain) != links || box.Pending != nil || box.Owed().Party.Index != owing {
			t.Errorf("%d links, %d pending, and %v", len(box.Chain), len(box.Pending), box.Owed())
		}
	}
	want(2, 1, 1)
	r.Preview(f["shown"])
	want(1, 1, 1)
	want(0, 2, 2)
}

func TestTheVerdictSpeaksOfEveryShuffleOnlyIfEachHasPassed(t *testing.T) {
	for name, why := range map[string]string{"two partners agree on a false middle list": "is false", "the middle list is missing": "is missing"} {
		dir := save(t, pairedRecord(t, name))
		for everyLink, why := range map[bool]string{false: "was not checked", true: why} {
			text := textOf(t, verifyAt(t, dir, audit.Options{EveryLink: everyLink}))
			if lines := strings.Split(strings.TrimSpace(text), "\n"); strings.Contains(lines[len(lines)-1], "every claim, ballot and shuffle") {
				t.Errorf("%s (every link: %v): the last words are %q", name, everyLink, lines[len(lines)-1])
			}
			if !strings.Contains(text, "mixer:2 and its partner in box 1 "+why) {
				t.Errorf("%s (every link: %v): the report does not say that the list %s:\n%s", name, everyLink, why, text)
			}
		}
	}
}
