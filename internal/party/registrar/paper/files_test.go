package paper_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// twoClasses has the boxes 0, for the class a, and 1, for the heavier class b, which has no vote in the audit.
func twoClasses(t testing.TB) *electiontest.Poll {
	return electiontest.New(t, electiontest.Config{
		Edit: electiontest.TakePaper, Chairs: 1, ContestClasses: map[string][]string{"audit": {"a"}},
		Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 5}},
	})
}

const (
	heading    = "paper number,member class,board,audit,merger\n"
	papersFile = heading + "1,a,2 1,3 1,For\n2,a,2 1,spoiled,\n3,b,4,,chair\n"
	bltFile    = "4 2\n2 2 1 0\n1 0\n0\n\"Candidate 1\"\n\"candidate  2\"\n\"Candidate 3\"\n\"Candidate 4\"\n\"Board\"\n"
)

func TestPapersAsPeopleSaveThem(t *testing.T) {
	e := twoClasses(t).Election
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(papersFile, ",", "\t"))
	var written bytes.Buffer
	if err == nil {
		err = paper.WritePapers(&written, e, []paper.Paper{
			{Number: 3, Class: 1, Marks: count.Marks{{4}, nil, {count.LeftToChair}}},
			{Number: 2, Marks: count.Marks{{2, 1}, {count.SpoiledMark}, nil}},
			{Number: 1, Marks: count.Marks{{2, 1}, {1, 3}, {count.For}}},
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	const want = "[{0 {0 [2 1] 2}} {0 {1 [0] 1}} {0 {1 [1 3] 1}} {0 {2 [] 1}} {0 {2 [1] 1}} {1 {0 [4] 1}} {1 {2 [4] 1}}]"
	for _, file := range []string{
		papersFile, wide, written.String(), strings.ReplaceAll(papersFile, "\n", "\r"), strings.ReplaceAll(papersFile, ",", "; ") + ";;;;\n\n",
		"sep=,\n" + papersFile, "sep=;\n" + strings.ReplaceAll(papersFile, ",", ";"), "The \"Quay\" ballot; scanned 9 May,,\n\n" + papersFile,
		strings.Replace(strings.ReplaceAll(papersFile, "\n", ",7\n"), ",7", ",Tray", 1), strings.Replace(papersFile, "3,b,4,", "3,b,4 – 1,", 1),
	} {
		b := paper.NewBatch(e)
		if err := b.AddCSV([]byte(file)); err != nil || fmt.Sprint(b.Piles()) != want {
			t.Errorf("%q gives %v, %v", file, b.Piles(), err)
		}
	}
}

func TestWrongPapersAreRefusedByLine(t *testing.T) {
	e := twoClasses(t).Election
	for file, want := range map[string]string{
		"":                                 "it is empty",
		"paper number,member class,bored":  `line 1: the column "bored" is unknown`,
		"1,a,1,,\n" + heading:              "line 1: this may be a row",
		"Title\n" + heading + "1,c,,,":     "line 3: ",
		"board 2," + heading:               `"board 2" is unknown`,
		"Rejected," + heading:              `"rejected" is unknown`,
		"paper number,board":               `lacks the column "member class"`,
		papersFile + "1,a,,,":              "line 5: each paper needs a number of its own",
		heading + "1,c,,,":                 `no class "c"`,
		heading + "1,b,,1,":                "has no vote in audit",
		heading + "1,a,1.2,,":              `board: "1.2" is no mark`,
		heading + "1,a,0,,":                "there is no option 0",
		heading + "1,a,1 2 1,,":            "chosen twice",
		heading + "1,a,1,2,3,for":          "it has 6 cells",
		heading + "1,a,1":                  "it has 3 cells",
		heading + "1,a,\xe9,,":             "not UTF-8",
		heading + "1,a,\"1,,\n2,a,1,,\n3,": "line 2",
	} {
		if err := paper.NewBatch(e).AddCSV([]byte(file)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %s", file, err, want)
		}
	}
}

func TestBLT(t *testing.T) {
	b := paper.NewBatch(twoClasses(t).Election)
	if err := b.AddBLT(0, "b", []byte(bltFile)); err != nil || fmt.Sprint(b.Piles()) != "[{1 {0 [] 1}} {1 {0 [2 1] 2}}]" {
		t.Fatal(b.Piles(), err)
	}
	swapped := strings.NewReplacer("Candidate 3", "Candidate 4", "Candidate 4", "Candidate 3").Replace(bltFile)
	for want, err := range map[string]error{
		"given already":     b.AddBLT(0, "b", []byte(bltFile)),
		"different weights": b.AddBLT(0, "", []byte(bltFile)),
		"its candidate 3":   b.AddBLT(0, "a", []byte(swapped)),
		"has 4 candidates":  b.AddBLT(1, "", []byte(bltFile)),
		"votes in audit":    b.AddBLT(1, "b", []byte(bltFile)),
	} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestABureausMarksAreReadAsClerksWould(t *testing.T) {
	e := twoClasses(t).Election
	for _, c := range []struct {
		contest     int
		words, want string
	}{
		{0, "3 - 2", "[3]"}, {0, "3 1=2 4", "[3]"}, {0, "- 2", "[0]"}, {0, "1=2 3", "[0]"}, {0, "- -", "[]"}, {0, "2 1 -", "[2 1]"},
		{1, "3 - 1", "[1 3]"}, {1, "1 2 3", "[0]"},
	} {
		names := e.Contests[c.contest].OptionNames()
		fromBLT, fromCSV := paper.NewBatch(e), paper.NewBatch(e)
		err := errors.Join(
			fromBLT.AddBLT(c.contest, "a", fmt.Appendf(nil, "%d 1\n1 %s 0\n0\n%s\n", len(names), c.words, strings.Join(names, "\n"))),
			fromCSV.AddCSV(fmt.Appendf(nil, "paper number,member class,%s\n1,a,%s\n", e.Contests[c.contest].ID, c.words)))
		for _, b := range []*paper.Batch{fromBLT, fromCSV} {
			if err != nil || fmt.Sprint(b.Piles()[0].Options) != c.want {
				t.Errorf("%q gives %v, want %s: %v", c.words, b.Piles(), c.want, err)
			}
		}
	}
}

func TestMistakesOnAPaper(t *testing.T) {
	c := count.Contest{Rule: count.ScottishSTV, Seats: 1, Candidates: 4, MostMarks: 3}
	for ranks, want := range map[[4]int][]int{
		{}: nil, {2, 0, 1}: {3, 1}, {1, 2, 2, 3}: {1}, {3, 1, 0, 4}: {2}, {4, 3, 2, 1}: {4, 3, 2}, {1, 1, 2}: {count.SpoiledMark}, {2, 3}: {count.SpoiledMark},
	} {
		if got := paper.ReadMarks(c, ranks[:]); !slices.Equal(got, want) {
			t.Errorf("the numbers %v are read as %v, want %v", ranks, got, want)
		}
	}
	if got := paper.ReadMarks(count.Contest{Rule: count.Motion}, []int{1, 2}); !count.IsSpoiled(got) {
		t.Errorf("two crosses in a motion are read as %v", got)
	}
}

func TestItTakesTwoClerks(t *testing.T) {
	var k paper.Keyed
	for i, step := range []struct {
		clerk    string
		marks    count.Marks
		readings int
		agreed   bool
	}{
		{"Ann", count.Marks{{1}}, 1, false}, {"Bo", nil, 0, false}, {"Ann", count.Marks{{1}}, 1, false}, {"ann ", count.Marks{{1}}, 1, false},
		{"Bo", count.Marks{{2}}, 2, false}, {"Bo", nil, 2, false}, {"Cy", count.Marks{{2}}, 3, true}, {"Cy", count.Marks{{1}}, 3, true}, {"Cy", nil, 3, true},
	} {
		k.Add(paper.Keying{Clerk: step.clerk, Paper: paper.Paper{Marks: step.marks}})
		if len(k.Readings) != step.readings || k.Agreed != step.agreed || k.Agreed && k.Paper().Marks[0][0] != 2 {
			t.Fatalf("after step %d: %+v", i, k)
		}
	}
}

// Whatever a file gives must be papers that the log takes, if it has enough marks.
func FuzzPapers(f *testing.F) {
	e := twoClasses(f).Election
	var marks []election.Entry
	for i := range 400 {
		marks = append(marks, &election.Marks{Registrar: i % 2, Class: i / 200, Slots: []int{i / 2}})
	}
	trail := e.NewPaperTrail(marks)
	f.Add([]byte(papersFile), []byte(bltFile))
	f.Fuzz(func(t *testing.T, csv, blt []byte) {
		b := paper.NewBatch(e)
		t.Log(b.AddCSV(csv), b.AddBLT(0, "a", blt))
		if err := trail.Admits(e.NewPapers(b.Piles())); err != nil && !strings.Contains(err.Error(), "more papers") {
			t.Fatal(err)
		}
	})
}

func TestARowOfUnitsIsNoEnvelope(t *testing.T) {
	e := twoClasses(t).Election
	for _, row := range []string{"-,,", "(number),(code),(code)"} {
		_, err := paper.ReadEnvelopes(e, []byte("envelope,code_1,code_2\n"+row+"\n"))
		if !strings.Contains(fmt.Sprint(err), "line 2: it has neither a number nor a return code") {
			t.Errorf("%s: %v", row, err)
		}
	}
	// An envelope that came without its codes is still one.
	if envelopes, err := paper.ReadEnvelopes(e, []byte("envelope,code_1,code_2\n7,,\n")); len(envelopes) != 1 {
		t.Errorf("got %v: %v", envelopes, err)
	}
}

func FuzzEnvelopes(f *testing.F) {
	e := twoClasses(f).Election
	f.Add(fmt.Appendf(nil, "Envelope;code_1;code_2;check_2\n=1;%s;%s;ok\n2;;x;\n", paper.Code{}.Format(e), paper.Code{Registrar: 1}.Format(e)))
	f.Add(fmt.Appendf(nil, "envelope,action,code_1,code_2\n1 at the desk of registrar:2,open,%s,%s\n1,open,,\n", paper.Code{}.Format(e), paper.Code{Registrar: 1}.Format(e)))
	f.Fuzz(func(t *testing.T, data []byte) {
		envelopes, err := paper.ReadEnvelopes(e, data)
		if err != nil {
			return
		}
		var file bytes.Buffer
		if err := paper.WriteEnvelopes(&file, e, envelopes); err != nil {
			t.Fatal(err)
		}
		same := func(a, b paper.Envelope) bool {
			return a.Number == b.Number && a.Desk == b.Desk && slices.Equal(a.Codes, b.Codes) && slices.Equal(a.Checks, b.Checks)
		}
		if again, err := paper.ReadEnvelopes(e, file.Bytes()); err != nil || !slices.EqualFunc(again, envelopes, same) {
			t.Fatalf("%v became %v: %v", envelopes, again, err)
		}
	})
}

func TestAResavedFileAddsNoEnvelope(t *testing.T) {
	e := twoClasses(t).Election
	numbered := func(number string) []paper.Envelope {
		envelopes, err := paper.ReadEnvelopes(e, fmt.Appendf(nil, "envelope,code_1,code_2\n%q,a,b\n", number))
		if err != nil {
			t.Fatal(err)
		}
		return envelopes
	}
	for number, want := range map[string]int{"10": 1, "10.0": 1, "10,00": 1, "1": 2, "100": 2, "10.01": 2, "10,000": 2, "10.000": 2} {
		if all, err := paper.Gather(e, numbered("010"), numbered(number), nil); err != nil || len(all) != want {
			t.Errorf("010 and %s are %d envelopes: %v", number, len(all), err)
		}
	}
}
