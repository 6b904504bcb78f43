package election_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/protocol/election"
)

var update = flag.Bool("update", false, "write the test vectors afresh")

const vectorFile = "../../../docs/specification/vectors/log.json"

type vectors struct {
	About        string            `json:"about"`
	Manifest     string            `json:"manifest"`
	Election     election.Hash     `json:"election"`
	Fingerprint  string            `json:"fingerprint"`
	BadManifests map[string]edit   `json:"bad_manifests"`
	Codes        []codeVector      `json:"codes"`
	Rolls        map[string][]byte `json:"rolls"`
	Steps        []step            `json:"steps"`
}

// edit replaces the first Old in a text with New.
type edit struct {
	Old string `json:"old"`
	New string `json:"new"`
}

type codeVector struct {
	Typed string `json:"typed"`
	// Key is missing where the code must be refused.
	Key *election.Hash `json:"key,omitempty"`
}

type failer interface {
	Fatalf(format string, args ...any)
}

// rolls returns the rows of each Roll entry that a story appends, by their blob's index.
func (s *story) rolls() map[string][]byte {
	rolls := map[string][]byte{}
	for _, notice := range s.State.Notices(0) {
		if roll, ok := notice.Entry.(*election.Roll); ok {
			rolls[roll.Keys.Index.String()] = s.Read(roll.Keys)
		}
	}
	return rolls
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
		state := replay(t, s.Election, s.rolls(), s.steps, func() int { return rapid.IntRange(1, len(s.steps)).Draw(t, "batch") })
		want := election.Summary{Phase: election.Final, Size: int64(len(s.Entries)), Members: 5, Struck: 1, Reissues: 1, Claims: 4, Ballots: 3}
		if got := state.Summary(); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

// Any change to an entry, even one that a replica signs into the log, is refused.
func TestEveryByteOfEveryEntryCounts(t *testing.T) {
	s := tell(t, election.TestSmall)
	state, rolls := election.NewState(s.Election), s.rolls()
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

func writeVectors(t *testing.T) {
	s := tell(t, election.Production)
	code := s.Codes(3)[1]
	typed, key := s.FormatCode(code), election.Hash(s.CodeKeys([]election.Code{code})[0])
	card := func(c election.Card) string { return election.Hash(c.SigningKey).String() }
	data, err := json.MarshalIndent(vectors{
		About: "Offer each step's entry (base 64) to the log in turn: it is appended unless a refusal is given. " +
			"Rolls holds each roll blob's rows by its index hash. Each bad manifest replaces the first old with new.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
		BadManifests: map[string]edit{
			"M1 later version":      {`"version": 1`, `"version": 2`},
			"M1 minority quorum":    {`"receipt_quorum": 3`, `"receipt_quorum": 2`},
			"M2 control character":  {`"title": "`, `"title": "\u0007`},
			"M3 key of small order": {card(s.Officer), "01" + election.Hash{}.String()[2:]},
			"M4 one key twice":      {card(s.Mixers[1]), card(s.Mixers[0])},
			"M5 field twice":        {`"version": 1,`, "\"version\": 1,\n \"version\": 1,"},
			"M5 unknown field":      {`"version": 1,`, "\"version\": 1,\n \"note\": 1,"},
			"M5 needless escape":    {`"production"`, `"\u0070roduction"`},
			"M5 carriage return":    {"\n", "\r\n"},
		},
		Codes: []codeVector{
			{typed, &key},
			{" " + string(bytes.ToLower(bytes.ReplaceAll([]byte(typed), []byte("0"), []byte("O ")))), &key},
			{"2" + typed[1:], nil},
			{typed[:len(typed)-1], nil},
		},
		Rolls: s.rolls(), Steps: s.steps,
	}, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(vectorFile, append(data, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func readVectors(t testing.TB) (vectors, *election.Election) {
	var v vectors
	data, err := os.ReadFile(vectorFile)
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

func TestVectors(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	v, e := readVectors(t)
	if e.ID != v.Election || e.Fingerprint() != v.Fingerprint {
		t.Errorf("identity %s, fingerprint %s", e.ID, e.Fingerprint())
	}
	for name, change := range v.BadManifests {
		if _, err := election.Load(bytes.Replace(e.Bytes, []byte(change.Old), []byte(change.New), 1), true); err == nil {
			t.Errorf("%s: accepted", name)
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

func FuzzEntry(f *testing.F) {
	v, e := readVectors(f)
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
	_, e := readVectors(f)
	f.Add(e.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := election.Load(data, true); err == nil && !bytes.Equal(e.Bytes, data) {
			t.Fatal("a manifest has two spellings")
		}
	})
}
