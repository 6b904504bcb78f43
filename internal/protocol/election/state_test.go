package election_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
)

type vectors struct {
	About        string          `json:"about"`
	Manifest     string          `json:"manifest"`
	Election     election.Hash   `json:"election"`
	Fingerprint  string          `json:"fingerprint"`
	BadManifests map[string]edit `json:"bad_manifests"`
	Network      string          `json:"network,omitempty"`
	BadNetworks  map[string]edit `json:"bad_networks,omitempty"`
	// Moved holds signed addresses, each of which replaces one in the address book.
	Moved map[string]movedVector `json:"other_addresses,omitempty"`
	Codes []codeVector           `json:"codes"`
	Rolls map[string][]byte      `json:"rolls"`
	Steps []step                 `json:"steps"`
}

// edit replaces the first Old in a text with New, in which each * stands for Times copies of Fill.
type edit struct {
	Old   string `json:"old"`
	New   string `json:"new"`
	Fill  string `json:"fill,omitempty"`
	Times int    `json:"times,omitempty"`
}

type movedVector struct {
	Party   election.Party      `json:"party"`
	Address addressbook.Address `json:"address"`
}

type codeVector struct {
	Typed string `json:"typed"`
	// Key is missing where the code must be refused.
	Key *election.Hash `json:"key,omitempty"`
}

type failer interface {
	Fatalf(format string, args ...any)
}

// replay offers the steps to a fresh state, and checks them in batches of size().
func replay(t failer, e *election.Election, rolls map[string][]byte, steps []step, size func() int) *election.State {
	state := election.NewState(e)
	for len(steps) > 0 {
		batch := steps[:min(size(), len(steps))]
		steps = steps[len(batch):]
		var entries [][]byte
		for _, s := range batch {
			entries = append(entries, s.Entry)
		}
		for i, checked := range state.Check(entries) {
			before := state.Summary()
			var got election.Reason
			outcome := state.Apply(checked)
			if outcome.Refusal != nil {
				got = outcome.Refusal.Reason
			}
			if got != batch[i].Refusal {
				t.Fatalf("%s: got %q (%v), want %q", batch[i].Name, got, outcome.Refusal, batch[i].Refusal)
			}
			if got != "" && state.Summary() != before {
				t.Fatalf("%s: a refused entry changed the state", batch[i].Name)
			}
			if roll, ok := checked.Entry.(*election.Roll); ok && got == "" {
				state.LoadRoll(rolls[roll.Keys.Index.String()])
			}
		}
	}
	return state
}

func TestOutcomesDoNotDependOnBatches(t *testing.T) {
	s := tell(t, election.TestSmall)
	rapid.Check(t, func(t *rapid.T) {
		state := replay(t, s.Election, s.Rolls(), s.steps, func() int { return rapid.IntRange(1, len(s.steps)).Draw(t, "batch") })
		want := election.Summary{Phase: election.Final, Size: int64(len(s.Entries)), Members: 5, Struck: 1, Reissues: 1, Claims: 4, Ballots: 3}
		if got := state.Summary(); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

// Any change to an entry, even one that a replica signs into the log, is refused.
func TestEveryByteOfEveryEntryCounts(t *testing.T) {
	everyByteCounts(t, tell(t, election.TestSmall))
	everyByteCounts(t, tellFederation(t, election.TestSmall))
	everyByteCounts(t, tellVersion3(t, election.TestSmall))
	everyByteCounts(t, tellVersion4(t, election.TestSmall, false))
	everyByteCounts(t, tellChanges(t, election.Version, election.TestSmall))
}

func everyByteCounts(t *testing.T, s *story) {
	state, rolls := election.NewState(s.Election), s.Rolls()
	for _, raw := range s.Entries {
		changed := make([][]byte, len(raw))
		for i := range raw {
			changed[i] = slices.Clone(raw)
			changed[i][i] ^= 1 << (i % 8)
		}
		for i, checked := range state.Check(changed) {
			if state.Apply(checked).Refusal == nil {
				t.Fatalf("byte %d of a %s entry can be changed", i, election.Kind(raw[0]))
			}
		}
		checked := s.Vouch(raw)
		state.Apply(checked)
		if roll, ok := checked.Entry.(*election.Roll); ok {
			state.LoadRoll(rolls[roll.Keys.Index.String()])
		}
	}
	if state.Summary() != s.State.Summary() {
		t.Fatal("vouching for the log gives another state than checking it")
	}
}

// writeVectors writes those of version 3.
func writeVectors(t *testing.T) {
	s := tellVersion3(t, election.Production)
	vectortest.Pin(t, vectorsDir+"v3/log.json", vectors{
		About:    "As v2/log.json.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), BadManifests: map[string]edit{},
		Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
	})
}

func writeRulesOfVersion3(t *testing.T) {
	s := tellMiddleLists(t)
	vectortest.Pin(t, vectorsDir+"v3/rules.json", vectors{
		About:    "As v2/log.json.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), BadManifests: map[string]edit{},
		Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
	})
}

func writeVectorsOfVersion2(t *testing.T) {
	s := tellFederation(t, election.Production)
	code := s.Codes(5)[1]
	key := election.Hash(s.CodeKeys([]election.Code{code})[0])
	v := vectors{
		About: "Offer each step's entry (base 64) to the log in turn: it is appended unless a refusal is given. " +
			"Rolls holds each roll blob's rows by its index hash. Each bad manifest replaces the first old with new, " +
			"and each bad network does the same to the address book in network. The good code is of slot 5 and class 2.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), BadManifests: badFederations,
		Codes: []codeVector{{s.FormatCode(code), &key}, {s.FormatCode(election.Code{Slot: 5, Class: 3}), nil}},
		Rolls: s.Rolls(), Steps: s.steps,
		BadNetworks: map[string]edit{"N1 a node left out": {Old: `"intake:1"`, New: `"mixer:9"`}, "N2 another URL": {Old: "intake0.example", New: "board0.example"}},
	}
	v.Network = s.addressBook()
	vectortest.Pin(t, vectorsDir+"v2/log.json", v)

	s = tellRules(t)
	vectortest.Pin(t, vectorsDir+"v2/rules.json", vectors{
		About:    "As log.json. In a bad manifest, each * in new stands for fill, repeated as often as times says.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), BadManifests: badRules,
		Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
	})
}

func (s *story) addressBook() string {
	book := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	for _, role := range []election.Role{election.Board, election.Issuer, election.Intake} {
		for i := range s.Cards(role) {
			p, url := election.Party{Role: role, Index: i}, fmt.Sprintf("https://%s%d.example", role, i)
			if role == election.Intake && s.IntakeAddresses != nil {
				url = s.IntakeAddresses[i]
			}
			book.Nodes[p] = s.address(p, url).Address
		}
	}
	return string(book.Bytes())
}

func (s *story) address(p election.Party, url string) movedVector {
	return movedVector{p, addressbook.Address{Public: url}.Signed(p.Role, s.Key(p.Role, p.Index).Signing())}
}

func readVectors(t testing.TB, name string) (vectors, *election.Election) {
	var v vectors
	data, err := os.ReadFile(vectorsDir + name)
	if err == nil {
		err = json.Unmarshal(data, &v)
	}
	if err != nil {
		t.Fatal(err)
	}
	e, err := election.Load([]byte(v.Manifest), false)
	if err != nil {
		t.Fatal(err)
	}
	return v, e
}

func (x edit) of(text string) []byte {
	return []byte(strings.Replace(text, x.Old, strings.ReplaceAll(x.New, "*", strings.Repeat(x.Fill, x.Times)), 1))
}

func TestVectors(t *testing.T) {
	if flag.Lookup("update").Value.String() == "true" {
		t.Run("write boards", writeBoards)
		t.Run("write member limit", writeMemberLimit)
		t.Run("write v4", writeVectorsOfVersion4)
		t.Run("write v3", writeVectors)
		t.Run("write rules", writeRulesOfVersion3)
		t.Run("write v2", writeVectorsOfVersion2)
	}
	for _, name := range []string{"log.json", "v2/log.json", "v2/rules.json", "v3/log.json", "v3/rules.json", "v4/log.json", "v5/plain-quorum.json", "v5/eight-replicas.json", "v5/member-limit.json"} {
		t.Run(name, func(t *testing.T) { checkVectors(t, name) })
	}
}

func checkVectors(t *testing.T, name string) {
	v, e := readVectors(t, name)
	if e.ID != v.Election || e.Fingerprint() != v.Fingerprint {
		t.Errorf("identity %s, fingerprint %s", e.ID, e.Fingerprint())
	}
	for name, change := range v.BadManifests {
		_, err := election.Load(change.of(v.Manifest), true)
		if err == nil || strings.Contains(err.Error(), "one valid encoding") != strings.HasPrefix(name, "M5") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for name, change := range v.BadNetworks {
		good, err := addressbook.ParseNetwork([]byte(v.Network))
		bad, errBad := addressbook.ParseNetwork(change.of(v.Network))
		if err != nil || errBad != nil || good.Verify(e) != nil || bad.Verify(e) == nil {
			t.Errorf("%s: the books are not one good and one bad: %v, %v", name, err, errBad)
		}
	}
	for name, moved := range v.Moved {
		book, err := addressbook.ParseNetwork([]byte(v.Network))
		if err != nil {
			t.Fatal(err)
		}
		book.Nodes[moved.Party] = moved.Address
		if err := book.Verify(e); (err == nil) != strings.HasPrefix(name, "ok") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for _, c := range v.Codes {
		code, err := e.ParseCode(c.Typed)
		if (err == nil) != (c.Key != nil) || err == nil && election.Hash(e.CodeKeys([]election.Code{code})[0]) != *c.Key {
			t.Errorf("code %q: %+v, %v", c.Typed, code, err)
		}
	}
	for _, size := range []int{1, 7, len(v.Steps)} {
		replay(t, e, v.Rolls, v.Steps, func() int { return size })
	}
}

func FuzzEntry(f *testing.F)         { fuzzEntry(f, "v2/log.json") }
func FuzzVersion1Entry(f *testing.F) { fuzzEntry(f, "log.json") }
func FuzzVersion4Entry(f *testing.F) { fuzzEntry(f, "v4/log.json") }

func fuzzEntry(f *testing.F, name string) {
	v, e := readVectors(f, name)
	for _, s := range v.Steps {
		f.Add(s.Entry)
	}
	opened := slices.IndexFunc(v.Steps, func(s step) bool { return s.Name == "open" })
	state := replay(f, e, v.Rolls, v.Steps[:opened+1], func() int { return 1 })
	f.Fuzz(func(t *testing.T, raw []byte) {
		checked := state.Check([][]byte{raw})[0]
		if checked.Entry == nil {
			return
		}
		state.Peek(checked.Entry)
		if encoded := e.Encode(checked.Entry); !bytes.HasPrefix(raw, encoded) {
			t.Fatalf("%x is a second spelling of %x", raw, encoded)
		}
	})
}

func FuzzManifest(f *testing.F) {
	for _, name := range []string{"log.json", "v2/log.json", "v4/log.json"} {
		_, e := readVectors(f, name)
		f.Add(e.Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := election.Load(data, true); err == nil && !bytes.Equal(e.Bytes, data) {
			t.Fatal("a manifest has two spellings")
		}
	})
}
