package record_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

// -update saves editing by hand, and is off since a test that writes its own answers checks nothing. Turn it on after a change of format that
// is meant.
var update = flag.Bool("update", false, "write the test vectors afresh")

const vectorFile = "../../../docs/specification/vectors/record.json"

type vectors struct {
	About       string                  `json:"about"`
	Manifest    string                  `json:"manifest"`
	Checkpoints map[string]string       `json:"checkpoints"`
	Receipts    map[string]string       `json:"receipts"`
	Forks       map[string]*record.Fork `json:"forks"`
}

func writeVectors(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Version: 1, Suite: election.Production})
	b := recordtest.NewBoard(p, "entry", 13)
	good, receipt := string(b.Checkpoint().Note), string(b.Receipt(6).Text())
	lines := strings.SplitAfter(good, "\n")
	other := b.Receipt(6)
	other.Entry = []byte("entry 7")
	fork := forkOf(t, p, 1000)
	longer := recordtest.NewBoard(p, "entry", 1000)
	agreeing := &record.Fork{
		Version: 1, Short: fork.Short, Long: string(longer.Checkpoint().Note),
		Prefix: longer.Signed(300).Hash, Proof: must(tlog.ProveTree(1000, 300, longer)),
	}
	unproved := *agreeing
	unproved.Prefix = fork.Prefix
	data := must(json.MarshalIndent(vectors{
		About:    "A case is accepted exactly if its name begins with good.",
		Manifest: string(p.Bytes),
		Checkpoints: map[string]string{
			"good":                 good,
			"good, all five":       string(b.Signed(13, 0, 1, 2, 3, 4).Note),
			"R1 out of order":      strings.Join(lines[:4], "") + lines[5] + lines[4] + lines[6],
			"R1 one replica twice": strings.Join(lines[:6], "") + lines[5],
			"R1 leading zero":      strings.Replace(good, "\n13\n", "\n013\n", 1),
			"R1 unknown signer":    good + strings.Replace(lines[6], "replica-4", "replica-6", 1),
			"R2 two signatures":    string(b.Signed(13, 1, 4).Note),
			"R2 another size":      strings.Replace(good, "\n13\n", "\n12\n", 1),
		},
		Receipts: map[string]string{
			"good":             receipt,
			"R5 another index": strings.Replace(receipt, "index 6", "index 7", 1),
			"R5 another entry": string(other.Text()),
			"R5 plus sign":     strings.Replace(receipt, "index 6", "index +6", 1),
			"R5 no quorum":     strings.TrimSuffix(receipt, lines[6]),
		},
		Forks: map[string]*record.Fork{
			"good": fork, "good, equal sizes": forkOf(t, p, 300), "R6 logs agree": agreeing, "R6 false prefix": &unproved,
		},
	}, "", " "))
	if err := os.WriteFile(vectorFile, append(data, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func readVectors(t testing.TB) (vectors, *election.Election) { return readVectorFile(t, vectorFile) }

func readVectorFile(t testing.TB, path string) (v vectors, e *election.Election) {
	if err := json.Unmarshal(must(os.ReadFile(path)), &v); err != nil {
		t.Fatal(err)
	}
	return v, must(election.Load([]byte(v.Manifest), false))
}

func TestVectors(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	judgeVectors(t, vectorFile)
}

func judgeVectors(t *testing.T, path string) {
	v, e := readVectorFile(t, path)
	judge := func(name string, err error) {
		if (err == nil) != strings.HasPrefix(name, "good") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for name, text := range v.Checkpoints {
		_, err := record.OpenCheckpoint(e, []byte(text))
		judge(name, err)
	}
	for name, text := range v.Receipts {
		_, err := record.NewVerifier(e).Receipt([]byte(text))
		judge(name, err)
	}
	for name, fork := range v.Forks {
		_, err := fork.Check(e)
		judge(name, err)
	}
}

func TestCheckpointIsAStandardNote(t *testing.T) {
	v, e := readVectors(t)
	var verifiers []note.Verifier
	for i, card := range e.Replicas {
		verifiers = append(verifiers, must(note.NewVerifier(must(note.NewEd25519VerifierKey(record.KeyName(i), card.SigningKey[:])))))
	}
	if n, err := note.Open([]byte(v.Checkpoints["good"]), note.VerifierList(verifiers...)); err != nil || len(n.Sigs) != 3 {
		t.Fatalf("got %+v, %v", n, err)
	}
}

func FuzzReceipt(f *testing.F) {
	v, e := readVectors(f)
	for _, text := range v.Receipts {
		f.Add([]byte(text))
	}
	verifier := record.NewVerifier(e)
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := verifier.Receipt(text); err == nil && string(text) != v.Receipts["good"] {
			t.Fatalf("a second receipt: %s", text)
		}
	})
}

func FuzzAnswers(f *testing.F) {
	f.Add(boardapi.EncodeAnswers([]byte("note"), []boardapi.Answer{
		{Index: 3, Proof: make(tlog.RecordProof, 2), Earlier: []byte("x")},
		{Refusal: &election.Refusal{Reason: election.Forged, Message: "no"}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		note, answers, err := boardapi.DecodeAnswers(data, 2)
		if err == nil && len(data) < 16<<10 && !bytes.Equal(boardapi.EncodeAnswers(note, answers), data) {
			t.Fatal("a second spelling")
		}
	})
}

func FuzzBundleAndPath(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x00"))
	f.Add([]byte("tile/entries/x001/234.p/7"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, rest := record.SplitBundle(data, 5); !bytes.Equal(append(record.AppendBundle(nil, entries...), rest...), data) {
			t.Fatal("a bundle lost bytes")
		}
		if tile, err := record.ParseTilePath(string(data)); err == nil && (tile.N < 0 || tile.W < 1 || tile.W > record.TileWidth) {
			t.Fatalf("got %+v", tile)
		}
	})
}

func FuzzNetwork(f *testing.F) {
	f.Add([]byte(`{"version":1,"nodes":{"board:1":{"public":"https://a.example/","peer":"a.example:7443"}}}`))
	f.Add([]byte(`{"version":3,"nodes":{"board:1":{"public":"https://a.example/","peer":"a.example:7443","moved":2000,"kept":true}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := addressbook.ParseNetwork(data); err == nil {
			if _, err := addressbook.ParseNetwork(n.Public().Bytes()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestLaterFormatsAreRefusedForTheirVersion(t *testing.T) {
	_, e := readVectors(t)
	_, receipt := record.NewVerifier(e).Receipt([]byte("c2sp.org/tlog-proof@v3\nanything"))
	_, network := addressbook.ParseNetwork([]byte(`{"mirrors": [], "version": 6}`))
	_, fork := (&record.Fork{Version: 3}).Check(e)
	for _, c := range []struct {
		err  error
		says string
	}{{receipt, "has version 3"}, {network, "has version 6"}, {fork, "has version 3"}} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.says) {
			t.Errorf("got %v", c.err)
		}
	}
}
