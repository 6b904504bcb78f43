package audit_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

var (
	firstWalk = flag.Uint64("first-walk", 0, "the seed of the first random election")
	walks     = flag.Uint64("walks", 12, "the number of random elections")
	walksTo   = flag.String("walks-to", "", "a folder for the random elections, for the second checker to read")
)

// walkVectors is one random election, with all that this checker makes of it.
type walkVectors struct {
	Manifest  string              `json:"manifest"`
	Manifests []textVerdict       `json:"manifests"`
	Notes     []textVerdict       `json:"notes"`
	Rolls     map[string][]byte   `json:"rolls"`
	Steps     []electiontest.Step `json:"steps"`
	Records   []recordVerdict     `json:"records"`
}

type textVerdict struct {
	Bytes []byte `json:"bytes"`
	Valid bool   `json:"valid"`
}

type recordVerdict struct {
	Name   string        `json:"name"`
	Files  files         `json:"files"`
	Report *audit.Report `json:"report"`
}

// A verifier that met the entries one by one must find what a checker finds in the whole record.
// web/checker/walks.test.ts runs this test too, and holds the second checker to the same verdicts.
func TestRandomElections(t *testing.T) {
	t.Parallel()
	for seed := *firstWalk; seed < *firstWalk+*walks; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := electiontest.NewWalk(t, seed)
			r, live := verify(t, w.Files()), w.Settled()
			if r.OK {
				wantResult(t, r, w.Poll)
			}
			var chain []audit.Link
			for _, box := range live.Stacks {
				chain = append(chain, box.Chain...)
			}
			if !slices.EqualFunc(r.Chain, chain, func(a, b audit.Link) bool { return a.Entry == b.Entry }) ||
				!slices.EqualFunc(r.Rejected, live.Rejected, func(a, b *audit.Finding) bool { return *a.Entry == *b.Entry }) {
				t.Errorf("the record has the chain %v and rejects %v; entry by entry it was %v and %v", r.Chain, r.Rejected, chain, live.Rejected)
			}
			if *walksTo != "" {
				v := walkVectors{string(w.Bytes), editedManifests(w), editedNotes(w), w.Rolls(), w.Steps, recordsOf(t, w)}
				if err := os.WriteFile(filepath.Join(*walksTo, fmt.Sprint(seed, ".json")), must(json.Marshal(v)), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// recordsOf checks a walk's record, and its record at an earlier entry: whole, and without one chunk.
func recordsOf(t *testing.T, w *electiontest.Walk) (records []recordVerdict) {
	closed := lastOf(w.Entries, election.KindClose)
	for _, size := range []int{len(w.Entries), closed + w.IntN(len(w.Entries)-closed)} {
		whole := w.FilesOf(w.Entries[:size])
		chunks := slices.DeleteFunc(slices.Sorted(maps.Keys(whole)), func(path string) bool { return !strings.HasPrefix(path, "chunk/") })
		lacking := maps.Clone(whole)
		if len(chunks) > 0 {
			delete(lacking, chunks[w.IntN(len(chunks))])
		}
		for i, f := range []files{whole, lacking} {
			name := fmt.Sprintf("%d entries, less %d chunks", size, i)
			records = append(records, recordVerdict{name, f, verifyAt(t, save(t, f), audit.Options{EveryLink: true})})
		}
	}
	return records
}

var edgeValues = strings.Split(`0 -0 -1 1 2 3 4 01 1.0 1e0 64 65 1000 1001 1000000 1000001 31622400 31622401 253402300799 253402300800 9007199254740993 `+
	`true false null [] {} "" "1" "a" "b" "\n" "a\nb" "\u0061" "\/" "\ud800" "<&>" "en-GB" "EN" "UTC" "+24:00" "Europe/London" "1/2" "1/3" "3/2" "50.0%" "100.01%" "0%" `+
	`"motion" "approval" "production" "__proto__" "https://a/../" "http://a:0/" "`+strings.Repeat("0", 64)+`" "`+strings.Repeat("f", 64)+`" `+
	"\"\u00a0\" \"\ufeff\" \"\u0085\" \"\u2028\" \"\xff\"", " ")

// editedManifests judges copies of a walk's manifest in which one line is left out, doubled, or has another name or value.
func editedManifests(w *electiontest.Walk) (verdicts []textVerdict) {
	for range 60 {
		lines := strings.SplitAfter(string(w.Bytes), "\n")
		parties := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, `"registrars"`) })
		at, edge := w.IntN(parties), edgeValues[w.IntN(len(edgeValues))]
		line, indent := lines[at], len(lines[at])-len(strings.TrimLeft(lines[at], " "))
		end := len(strings.TrimRight(line, ",\n"))
		switch name, _, named := strings.Cut(line, `": `); {
		case w.IntN(10) == 0:
			lines[at] = strings.Repeat(line, 2*w.IntN(2))
		case !named:
			lines[at] = line[:indent] + edge + line[end:]
		case w.IntN(6) == 0:
			lines[at] = line[:indent] + edge + line[len(name)+1:]
		default:
			lines[at] = name + `": ` + edge + line[end:]
		}
		edited := []byte(strings.Join(lines, ""))
		_, err := election.Load(edited, true)
		verdicts = append(verdicts, textVerdict{edited, err == nil})
	}
	return verdicts
}

// editedNotes judges copies of a walk's checkpoint in which a line is added, moved or left out.
func editedNotes(w *electiontest.Walk) (verdicts []textVerdict) {
	pick := func(texts ...string) string { return texts[w.IntN(len(texts))] }
	note := string(w.Files()[record.CheckpointFile])
	for range 30 {
		lines := strings.SplitAfter(note, "\n")
		at := w.IntN(len(lines))
		added := pick("— ", "— ", "— ", "— ", "- ", "—  ") +
			pick("x", "x", "replica-1", "witness-1", "replica-01", "", "a+b", "a\tb", "a\x7fb", "a\u00a0b", "a\u0085b", "a\u2028b", "a\ufffdb", "a\xffb", "😀", strings.Repeat("x", 16_000)) + " " +
			pick("AAAAAAA=", "AAAAAAA=", "AAAAAAA=", "AAAAAAAA", "AAAAAA==", "AAAAAAB=", "AAAAAAA", "AAAA AAAA", "AAAA\rAAAA", "AAAAAAA=\r", "AAAA-_AA", "") + pick("\n", "\n", "\n", "")
		switch w.IntN(6) {
		case 0:
			lines[at] = pick("", lines[at]+lines[at], "\ufeff"+lines[at], "0"+lines[at], lines[at]+"\n")
		case 1:
			lines = append(lines, lines[at])
			lines[at] = ""
		default:
			lines = slices.Insert(lines, max(at, 3+w.IntN(2)), added)
		}
		edited := []byte(strings.Join(lines, ""))
		_, err := record.OpenCheckpoint(w.Election, edited)
		verdicts = append(verdicts, textVerdict{edited, err == nil})
	}
	return verdicts
}
