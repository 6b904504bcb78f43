package count_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/vectortest"
	. "hustings/internal/protocol/count"
	"hustings/internal/protocol/count/blt"
)

// randomBallots draws n ballots of about six marks a contest, favouring low numbers.
func randomBallots(l *Layout, n int) (payloads []Payload) {
	random := rand.New(rand.NewPCG(1, 2))
	for range n {
		marks := make(Marks, len(l.Contests()))
		for i, c := range l.Contests() {
			for range random.IntN(min(c.MaxMarks(), 14) + 1) {
				if option := 1 + min(random.IntN(c.Options()), random.IntN(c.Options())); !slices.Contains(marks[i], option) {
					marks[i] = append(marks[i], option)
				}
			}
		}
		payloads = append(payloads, must(l.Pack(marks))...)
	}
	return payloads
}

func TestResultIgnoresOrderAndBatching(t *testing.T) {
	l := must(NewLayout(harbourline))
	payloads := randomBallots(l, 100_000) // More than two bundles.
	whole, pieces := NewTally(l), NewTally(l)
	whole.Add(payloads)
	slices.Reverse(payloads)
	for piece := range slices.Chunk(payloads, 777) {
		pieces.Add(piece)
	}
	want := whole.Count(Seed{1})
	if got := pieces.Count(Seed{1}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}

	board := want.Contests[0]
	exported := written(t, &BLT{Title: "board", Seats: 9, Names: make([]string, 24), Blank: board.Blank, Papers: whole.Papers(0)})
	if got := mustReadBLT(t, exported).Count(ScottishSTV, board.Seed); !reflect.DeepEqual(got, board) {
		t.Errorf("the exported ballots give %+v\nwant %+v", got, board)
	}
}

func TestJunkIsSpoiledAndTinyPollsEnd(t *testing.T) {
	l := must(NewLayout(harbourline))
	junk := Payload(bytes.Repeat([]byte{0xff}, PayloadSize))
	for _, n := range []int{0, 1, 2, 7} {
		tally := NewTally(l)
		tally.Add(slices.Concat(randomBallots(l, n), slices.Repeat([]Payload{junk}, n)))
		tally.AddSpoiled(n)
		r := tally.Count(Seed{})
		if r.Ballots != 3*n || r.Spoiled != 2*n || len(r.Contests[0].Winners) != 9 || len(r.Contests[1].Winners) != 3 {
			t.Errorf("%d ballots: got %+v", n, r)
		}
	}
}

func TestApprovalAndMotionReports(t *testing.T) {
	l := must(NewLayout([]Contest{{ID: "a", Rule: Approval, Seats: 2, Candidates: 3}, {ID: "m", Rule: Motion}}))
	tally := NewTally(l)
	for _, marks := range []Marks{{{3, 1}, {For}}, {{3}, {Against}}, {{}, {Abstain}}, {{}, {}}} {
		tally.Add(must(l.Pack(marks)))
	}
	var out strings.Builder
	r := tally.Count(Seed{})
	for _, c := range r.Contests {
		if err := c.WriteReport(&out, []string{"Ann", "Bo", "Cy"}, true); err != nil {
			t.Fatal(err)
		}
	}
	want := "2 valid, 2 blank\n  1  Ann (elected)\n  0  Bo\n  2  Cy (elected)\n\nElected: Ann; Cy\n" +
		"3 valid, 1 blank\n  1  For\n  1  Against\n  1  Abstain\n\n" +
		"To be carried, it needs more votes for it than against.\nMajority NOT met: 1 of 2 votes were for, and 2 were needed.\nThe motion is not carried.\n"
	if out.String() != want || r.Blank != 1 {
		t.Errorf("%d blank, and the report:\n%s", r.Blank, out.String())
	}
}

func TestAReportSaysWhenNobodyVoted(t *testing.T) {
	const byLot = "No candidate had any vote, so the lot alone decided this count."
	l := must(NewLayout([]Contest{{ID: "stv", Rule: ScottishSTV, Seats: 1, Candidates: 2}, {ID: "approval", Rule: Approval, Seats: 1, Candidates: 2}, {ID: "unopposed", Rule: Approval, Seats: 2, Candidates: 2}, {ID: "m", Rule: Motion}}))
	for i, want := range []string{byLot, byLot, "", "To be carried, it needs more votes for it than against. Majority NOT met: 0 of 0 votes were for, and 1 was needed."} {
		if got := strings.Join(NewTally(l).Count(Seed{}).Contests[i].Notes([]string{"Ann", "Bo"}), " "); got != want {
			t.Errorf("contest %d has the notes %q, want %q", i+1, got, want)
		}
	}
}

func TestAReportOwnsUpToLotsAndToPapersForTheWithdrawn(t *testing.T) {
	var report strings.Builder
	file := mustReadBLT(t, "3 1\n-3\n2 1 0\n2 2 0\n5 3 0\n1 0\n0\nA\nB\nC\n")
	if result := file.Count(ScottishSTV, Seed{}); result.WriteReport(&report, file.Names, false) != nil {
		t.Fatal("no report")
	}
	for _, want := range []string{"4 valid, 6 blank", "ranked only withdrawn candidates, and are counted as blank: 5.", "At stage 2, a lot broke the tie between A; B.", " (by lot)\n"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("%q is not in\n%s", want, &report)
		}
	}
	if _, err := blt.Read(strings.NewReader("2 1\n1 0 2 0\n0\nA\nB\n")); err == nil || !strings.Contains(err.Error(), `write "-" for a skipped rank`) {
		t.Errorf("for a rank of 0: %v", err)
	}
}

type vector struct {
	Name     string `json:"name"`
	Contests []struct {
		ID         string `json:"id"`
		Rule       Rule   `json:"rule"`
		Seats      int    `json:"seats,omitempty"`
		Candidates int    `json:"candidates,omitempty"`
	} `json:"contests"`
	Width   int  `json:"width"`
	Seed    Seed `json:"seed"`
	Ballots []struct {
		Copies  int    `json:"copies"`
		Marks   Marks  `json:"marks"` // null if spoiled
		Payload string `json:"payload"`
	} `json:"ballots"`
	Result *Result `json:"result"`
	Digest string  `json:"digest"`
}

// solve works out every answer in v from its contests, seed and marks.
func (v *vector) solve() {
	var contests []Contest
	for _, c := range v.Contests {
		contests = append(contests, Contest{ID: c.ID, Rule: c.Rule, Seats: c.Seats, Candidates: c.Candidates})
	}
	l := must(NewLayout(contests))
	tally := NewTally(l)
	for i := range v.Ballots {
		b := &v.Ballots[i]
		if b.Marks != nil {
			b.Payload = ""
			for _, p := range must(l.Pack(b.Marks)) {
				b.Payload += hex.EncodeToString(p[:])
			}
		}
		var payloads []Payload
		for p := range slices.Chunk(must(hex.DecodeString(b.Payload)), PayloadSize) {
			payloads = append(payloads, Payload(p))
		}
		tally.Add(slices.Repeat(payloads, b.Copies))
	}
	v.Width, v.Result = l.Width(), tally.Count(v.Seed)
	digest := v.Result.Digest()
	v.Digest = hex.EncodeToString(digest[:])
}

func TestVectors(t *testing.T) {
	const path = "../../../docs/specification/vectors/count.json"
	stored := must(os.ReadFile(path))
	var vectors []vector
	if err := json.Unmarshal(stored, &vectors); err != nil {
		t.Fatal(err)
	}
	var lines [][]byte
	for _, v := range vectors {
		v.solve()
		lines = append(lines, must(json.Marshal(v)))
	}
	got := slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]\n"))
	if vectortest.IsUpdating() {
		if err := os.WriteFile(path, got, 0o600); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(got, stored) {
		t.Errorf("the code no longer gives the answers in %s", path)
	}
}

func BenchmarkSixMillion(b *testing.B) {
	for name, contests := range map[string][]Contest{
		"harbourline":     harbourline,
		"1000 candidates": {{ID: "a", Rule: ScottishSTV, Seats: 100, Candidates: 1000}},
	} {
		l := must(NewLayout(contests))
		payloads := randomBallots(l, 100_000)
		fill := func() *Tally {
			tally := NewTally(l)
			for range 60 {
				tally.Add(payloads)
			}
			return tally
		}
		b.Run(name+"/unpack", func(b *testing.B) {
			for b.Loop() {
				fill()
			}
		})
		b.Run(name+"/count", func(b *testing.B) {
			tally := fill()
			for b.Loop() {
				tally.Count(Seed{})
			}
		})
	}
}

func written(t testing.TB, file *BLT) string {
	var out strings.Builder
	if err := file.Write(&out); err != nil {
		t.Fatal(err)
	}
	return out.String()
}
