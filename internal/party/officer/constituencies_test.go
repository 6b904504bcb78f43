package officer

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"hustings/internal/protocol/election"
	"hustings/internal/util/table"
)

const (
	churchFile = `version = 6
title = "Church"
opens = "2030-04-15 12:00 UTC"
closes = "2030-04-18 12:00 UTC"

[constituencies]
file = "constituencies.csv"
columns = ["Parish", "Diocese"]
`
	churchSheet = `level,constituency,includes,contest,rule,seats,name,statement,text,open_votes
Parish,York,,Council,approval,2,Ann,"Two
lines",,
Parish,York,,Council,,,Bo,,,
Parish,Snoring,Great Snoring; Little Snoring,,Scottish STV,1,Cy,,,
Parish,Zürich,,,,,,,,
Diocese,York,,Synod,meek,1,Di,,,
Diocese,Ely,,Roof,motion,,,,That we mend it.,
Parish,york,,Council,,,Ed,,,
`
)

// churchMembers has so many members in York, in each Snoring, and in Zürich.
func churchMembers(york, snoring, zurich int) string {
	return "name,Diocese,PARISH\n" + strings.Repeat("A,York,York\n", york) +
		strings.Repeat("B,Ely,great snoring\nC,York,Little Snoring\n", snoring) + strings.Repeat("D,Ely,Zu\u0308rich\n", zurich)
}

// church holds an election's files by name.
type church map[string]string

func newChurch() church {
	return church{"election.toml": churchFile, "constituencies.csv": churchSheet, "members.csv": churchMembers(20, 10, 10)}
}

func (c church) with(file, from, to string) church {
	c[file] = strings.Replace(c[file], from, to, 1)
	return c
}

func (c church) save(t testing.TB, dir string) string {
	for name, text := range c {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "election.toml")
}

func (c church) read(t testing.TB) *Draft {
	d, err := ReadDraft(c.save(t, t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestClassesFollowFromTheCombinationsThatMembersHave(t *testing.T) {
	d := newChurch().read(t)
	var got []string
	for i, class := range d.Manifest.ClassList {
		got = append(got, fmt.Sprintf("%s %q %d", class.ID, class.ListedAs, d.Members()[i]))
	}
	for _, c := range d.Manifest.Contests {
		got = append(got, fmt.Sprintf("%s [%s] %s %s %d %v %q", c.ID, c.Constituency, c.Title, c.Rule, c.Seats, c.Classes, c.OptionNames()))
	}
	want := []string{
		`york-parish-york-diocese [["York" "York"]] 20`,
		`snoring-york-diocese [["Little Snoring" "York"]] 10`,
		`snoring-ely [["Great Snoring" "Ely"]] 10`,
		`ely [["Zürich" "Ely"]] 10`,
		`york-parish-council [York (Parish)] York (Parish): Council approval 2 [york-parish-york-diocese] ["Ann" "Bo" "Ed"]`,
		`snoring [Snoring] Snoring scottish-stv 1 [snoring-york-diocese snoring-ely] ["Cy"]`,
		`york-diocese-synod [York (Diocese)] York (Diocese): Synod meek 1 [york-parish-york-diocese snoring-york-diocese] ["Di"]`,
		`ely-roof [Ely] Ely: Roof motion 0 [snoring-ely ely] ["For" "Against" "Abstain"]`,
	}
	if !slices.Equal(got, want) || d.Manifest.Contests[0].Candidates[0].Statement != "Two\nlines" {
		t.Errorf("got\n%s", strings.Join(got, "\n"))
	}
}

func TestAWorkbookGivesTheSameElection(t *testing.T) {
	book := excelize.NewFile()
	rows, err := table.NewCSV(strings.NewReader("Candidates by constituency\n"+churchSheet), ',').ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for i, row := range rows {
		if err := book.SetSheetRow("Sheet1", fmt.Sprint("A", i+1), &row); err != nil {
			t.Fatal(err)
		}
	}
	saved, err := book.WriteToBuffer()
	if err != nil {
		t.Fatal(err)
	}
	c := newChurch().with("election.toml", "constituencies.csv", "c.xlsx")
	c["c.xlsx"] = saved.String()
	if got, want := c.read(t).Manifest, newChurch().read(t).Manifest; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestEachMistakeInTheConstituenciesIsNamedByItsRow(t *testing.T) {
	const file, sheet, list = "election.toml", "constituencies.csv", "members.csv"
	for _, c := range []struct{ in, from, to, want string }{
		{sheet, "Parish,Zürich,,,,,,,,", "Parish,Zürich,,,,,,,,\nParish,Bath,,,approval,1,Flo,,,", `constituencies.csv, line 7: the constituency "Bath" has no members`},
		{list, "A,York,York", "A,York,Yrok", `members.csv, line 2: "Parish" is "Yrok", which is no constituency`},
		{list, "A,York,York", "A,,York", `members.csv, line 2: "Diocese" is empty`},
		{list, "A,York,York", "A,York,York,B", `members.csv, line 2: the row has 4 cells`},
		{list, "A,York,York\n", "", `constituencies.csv, line 2: "York (Parish)" has 19 members`},
		{list, "PARISH", "Church", `members.csv, line 1: no column is headed "Parish"`},
		{sheet, "Diocese,Ely,,Roof,motion,,,,That we mend it.,", "Diocese,Ely", `members.csv, line 42: this member would have no contest`},
		{sheet, "Parish,York,,Council,,,Bo", "Parish,,,Council,,,Bo", "line 4: the constituency is empty"},
		{sheet, "Parish,York,,Council,,,Bo", "Deanery,York,,Council,,,Bo", `line 4: the level is "Deanery"`},
		{sheet, "Council,,,Bo", ",,,Bo", "line 4: \"York\" has rows with a contest and rows without"},
		{sheet, "Parish,york,", "Parish,Yor K,", `line 9: "Yor K" counts as the same name as "York" on line 2`},
		{sheet, "Council,,,Bo", "Counc Il,,,Bo", `line 4: "Counc Il" counts as the same name as "Council" on line 2`},
		{sheet, "Diocese,Ely,", "Diocese,York (Parish),", `line 8: this constituency and the one on line 2 would both be declared as "York (Parish)"`},
		{sheet, ",,,Bo", ",,,#N/A", `line 4: "name" is #N/A, which is a spreadsheet's error`},
		{sheet, ",,,Bo", ",,3,Bo", `line 4: seats is "3" here, and "2" on an earlier row`},
		{sheet, ",,,Bo", ",,,ann", `line 4: "ann" stands in this contest on line 2 too`},
		{sheet, ",,,Bo,", ",,,,Tall", "line 4: the candidate's name is empty"},
		{sheet, "Scottish STV,1", "stv,1", "line 5: "},
		{sheet, "Scottish STV,1", ",1", "line 5: this contest has no rule"},
		{sheet, "Scottish STV,1", "meek,one", `line 5: seats is "one"`},
		{sheet, "Scottish STV,1", "meek,0", "line 5: "},
		{sheet, "Great Snoring;", "York;", `line 5: the members of "York" are in the constituency on line 2 too`},
		{sheet, "motion,,,", "motion,1,,", "line 8: a motion has no seats"},
		{sheet, "Ed,,,", "Ed,,,perhaps", `line 9: open_votes is "perhaps"`},
		{sheet, "statement", "quorum", `line 1: the column "quorum" is not known`},
		{sheet, "statement", "Candidate", `line 1: the columns "name" and "Candidate" mean the same`},
		{sheet, "level,", "", `line 1: no column is headed "level"`},
		{sheet, "Ann", "Ann\xe9", "line 2: the text is not UTF-8"},
		{file, `"Diocese"`, `"parish"`, `line 8: the column "parish" is named twice`},
		{file, `constituencies.csv`, `other.csv`, "election.toml, line 7: open "},
		{file, "[constituencies]", "[constituencies]\nmembers = \"other.csv\"", "election.toml, line 7: the classes follow from the member list"},
		{file, "[constituencies]", "[[class]]\nid = \"a\"\n[constituencies]", "remove every [[class]]"},
	} {
		if _, err := ReadDraft(newChurch().with(c.in, c.from, c.to).save(t, t.TempDir())); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v\nwant %s", c.to, err, c.want)
		}
	}
}

func TestASmallConstituencyIsMergedOrDeclaredOpen(t *testing.T) {
	small := func() church { return newChurch().with("members.csv", "A,York,York\n", "") }
	for name, c := range map[string]struct {
		church
		open []bool
	}{
		"one setting": {small().with("election.toml", "title", "open_votes = true\ntitle"), []bool{true, false, false, false}},
		"its own row": {small().with("constituencies.csv", "Ed,,,", "Ed,,,Yes"), []bool{true, false, false, false}},
		"merged": {
			small().with("constituencies.csv", "York,,Council,approval", "York,York;Zürich,Council,approval").with("constituencies.csv", "Parish,Zürich,,,,,,,,\n", ""),
			[]bool{false, false, false, false},
		},
	} {
		dir := t.TempDir()
		d, err := ReadDraft(c.save(t, dir))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var open []bool
		for _, class := range d.Manifest.ClassList {
			open = append(open, class.OpenVotes)
		}
		e, _, err := d.Seal(cardsFor(election.Officer, election.Registrar, election.Board, election.Issuer, election.Intake, election.Mixer), election.Hash{}, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(open, c.open) || e.CheckBoxSizes(d.Members()) != nil {
			t.Errorf("%s: the classes with open votes are %v", name, open)
		}
		// Later members are no edit of the election, and later candidates are.
		if err := CheckUnedited(c.with("members.csv", "A,York,York", "Z,Ely,York").save(t, dir), e); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := CheckUnedited(c.with("constituencies.csv", ",Bo,", ",Bob,").save(t, dir), e); err == nil {
			t.Errorf("%s: an edit of the spreadsheet goes unnoticed", name)
		}
	}
}

func TestOneSettingOpensEveryListedClass(t *testing.T) {
	d, err := parseDraft("e.toml", []byte(strings.Replace(federation, "title", "open_votes = true\ntitle", 1)))
	if err != nil || !d.Manifest.ClassList[0].OpenVotes {
		t.Errorf("got %+v, %v", d, err)
	}
}

func TestConstituenciesPastTheLimitsAreRefused(t *testing.T) {
	for n, want := range map[int]string{election.MaxClasses: "", election.MaxClasses + 1: "the limit is 5000", 20_000: "at most 10000"} {
		var sheet, list strings.Builder
		for i := range n {
			fmt.Fprintf(&sheet, "支部%d,motion\n", i)
			fmt.Fprintf(&list, "支部%d\n", i)
		}
		c := church{"election.toml": "open_votes = true\n" + churchFile, "constituencies.csv": "constituency,rule\n" + sheet.String(), "members.csv": "Parish\n" + list.String()}
		_, err := ReadDraft(c.with("election.toml", `, "Diocese"`, "").save(t, t.TempDir()))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%d constituencies: got %.300v", n, err)
		}
	}
}

func TestStatementsThatNoManifestCouldHoldAreRefused(t *testing.T) {
	var rows strings.Builder
	for i := range 900 {
		fmt.Fprintf(&rows, "Parish,York,,Council,,,%d,%s,,\n", i, strings.Repeat("a", 20_000))
	}
	c := newChurch().with("constituencies.csv", "Diocese,", rows.String()+"Diocese,")
	if _, err := ReadDraft(c.save(t, t.TempDir())); err == nil || !strings.Contains(err.Error(), "shorten the statements") {
		t.Errorf("got %.300v", err)
	}
}

// Whatever is accepted makes a valid ballot, in which each listed member has a class.
func FuzzConstituencies(f *testing.F) {
	f.Add(churchSheet, churchMembers(1, 1, 1))
	f.Fuzz(func(t *testing.T, sheet, list string) {
		c := church{"election.toml": "open_votes = true\n" + churchFile, "constituencies.csv": sheet, "members.csv": list}
		d, err := ReadDraft(c.save(t, t.TempDir()))
		if err != nil {
			return
		}
		e, _, err := d.Seal(cardsFor(election.Officer, election.Registrar, election.Board, election.Issuer, election.Intake, election.Mixer), election.Hash{}, time.Time{})
		if err != nil || e.CheckBoxSizes(d.Members()) != nil || slices.Min(d.Members()) < 1 {
			t.Fatalf("%v, with the classes %v", err, d.Members())
		}
	})
}
