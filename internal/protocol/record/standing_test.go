package record_test

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/electiontest"
)

const standingVectorFile = "../../../docs/specification/vectors/v2/record.json"

func TestAnyTwoStandingCheckpointsShareEnoughSigners(t *testing.T) {
	if got := record.NewQuorum(5, 3, 7); got.Alone != 4 || got.Cosigners != 5 || !got.MayOmit() {
		t.Errorf("five replicas and seven witnesses give %+v", got)
	}
	for replicas := 1; replicas <= election.MaxParties; replicas++ {
		for signers := election.Majority(replicas); signers <= replicas; signers++ {
			for witnesses := 1; witnesses <= election.MaxParties; witnesses++ {
				q := record.NewQuorum(replicas, signers, witnesses)
				if q.Alone > replicas || q.Alone+signers-replicas < min(2, replicas) ||
					q.Cosigners > witnesses || 3*(2*q.Cosigners-witnesses) <= witnesses {
					t.Fatalf("%+v", q)
				}
			}
		}
	}
}

// cosigned returns the log's head under the signatures of the first replicas and mixers.
func cosigned(b *recordtest.Board, provisional bool, replicas, mixers int, timestamp uint64) string {
	size := int64(len(b.Log))
	s := record.SignedTree{Head: record.Head{Tree: tlog.Tree{N: size, Hash: must(tlog.TreeHash(size, b))}, Provisional: provisional}}
	for i := range replicas {
		s.Signatures = append(s.Signatures, ed25519.Sign(b.Key(election.Board, i).Signing(), s.Body(b.Election)))
	}
	for i := range mixers {
		s.Cosignatures = append(s.Cosignatures, record.Cosign(b.Election, b.Key(election.Mixer, i).Signing(), s.Head, timestamp))
	}
	return string(s.Note(b.Election))
}

func writeStandingVectors(t *testing.T) {
	const now = 1_800_000_000
	p := electiontest.New(t, electiontest.Config{Version: 2, Suite: election.Production, Mixers: 7})
	b := recordtest.NewBoard(p, "entry", 13)
	four, three, witnessed := cosigned(b, false, 4, 0, now), cosigned(b, false, 3, 0, now), cosigned(b, false, 3, 5, now)
	lines := strings.SplitAfter(witnessed, "\n")
	body, lastWitness := strings.Join(lines[:4], ""), lines[11]
	reversed := slices.Clone(lines[4:])
	slices.Reverse(reversed)
	otherTree := strings.SplitAfter(cosigned(recordtest.NewBoard(p, "other", 13), false, 3, 5, now), "\n")
	const stranger = "— witness.example/w1 c3RyYW5nZXIncyBzaWduYXR1cmU=\n"
	underAnotherID := strings.Replace(lastWitness, "witness-5", "witness-6", 1)
	receipt := func(note string) string {
		r := b.Receipt(6)
		r.Checkpoint.Note = []byte(note)
		return string(r.Text())
	}
	fork := forkOf(t, p, 1000)
	unwitnessed := *fork
	unwitnessed.Short = cosigned(recordtest.NewBoard(p, "entry", 300), false, 3, 4, now)
	data := must(json.MarshalIndent(vectors{
		About:    "A case is accepted exactly if its name begins with good.",
		Manifest: string(p.Bytes),
		Checkpoints: map[string]string{
			"good, four replicas":                  four,
			"good, three replicas and five mixers": witnessed,
			"good, everybody":                      cosigned(b, false, 5, 7, now),
			"good, in another order":               body + strings.Join(reversed, ""),
			"good, with an outside witness":        four + stranger,
			"good, a known name with another id":   four + underAnotherID,
			"R1 provisional":                       cosigned(b, true, 5, 7, now),
			"R1 leading zero":                      strings.Replace(four, "\n13\n", "\n013\n", 1),
			"R1 no signature":                      body,
			"R1 too long":                          four + strings.Repeat(stranger, 400),
			"R7 no dash":                           four + strings.TrimPrefix(stranger, "— "),
			"R7 a plus in the name":                four + strings.Replace(stranger, "/w1", "+w1", 1),
			"R7 U+FFFD in the name":                four + strings.Replace(stranger, "/w1", "/\ufffd", 1),
			"R7 base 64 without padding":           four + strings.Replace(stranger, "=", "", 1),
			"R7 four bytes":                        four + "— witness.example/w1 AAAAAA==\n",
			"R7 no last line feed":                 strings.TrimSuffix(four, "\n"),
			"R8 one mixer twice":                   witnessed + lastWitness,
			"R8 one replica twice":                 four + lines[4],
			"R2 another size":                      strings.Replace(four, "\n13\n", "\n12\n", 1),
			"R2 a cosignature on another tree":     four + otherTree[11],
			"R2 a time of 2^63":                    cosigned(b, false, 3, 5, 1<<63),
			"R9 three replicas":                    three,
			"R9 three replicas and four mixers":    cosigned(b, false, 3, 4, now),
			"R9 two replicas and seven mixers":     cosigned(b, false, 2, 7, now),
			"R9 an outside witness is no fifth":    cosigned(b, false, 3, 4, now) + stranger + underAnotherID,
		},
		Receipts: map[string]string{
			"good": receipt(four), "good, witnessed": receipt(witnessed + stranger), "R5 does not stand": receipt(three),
		},
		Forks: map[string]*record.Fork{"good": fork, "R6 one does not stand": &unwitnessed},
	}, "", " "))
	if err := os.MkdirAll(filepath.Dir(standingVectorFile), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(standingVectorFile, append(data, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestStandingVectors(t *testing.T) {
	if *update {
		writeStandingVectors(t)
	}
	judgeVectors(t, standingVectorFile)
}

func FuzzStandingCheckpoint(f *testing.F) {
	v, e := readVectorFile(f, standingVectorFile)
	good := must(record.OpenCheckpoint(e, []byte(v.Checkpoints["good, everybody"])))
	for _, note := range v.Checkpoints {
		f.Add([]byte(note))
	}
	f.Fuzz(func(t *testing.T, note []byte) {
		if c, err := record.OpenCheckpoint(e, note); err == nil && c.Tree != good.Tree {
			t.Fatalf("a second checkpoint: %s", note)
		}
	})
}
