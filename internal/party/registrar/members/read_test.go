package members

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"hustings/internal/util/table"
)

const clean = `id,name,email
007,"Lee, Ann",ann@example.org
7,Zoë Ångström,home@example.org
B-2,,home@example.org
C 3,Postal Only,
`

var cleanMembers = []Member{
	{ID: "007", Name: "Lee, Ann", Email: "ann@example.org"},
	{ID: "7", Name: "Zoë Ångström", Email: "home@example.org"},
	{ID: "B-2", Email: "home@example.org"},
	{ID: "C 3", Name: "Postal Only"},
}

func read(t interface{ Fatal(...any) }, text string) (*List, []Member) {
	l, err := Read(strings.NewReader(text), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var got []Member
	for _, row := range l.inOrder() {
		got = append(got, row.Member())
	}
	return l, got
}

// all returns the members in the order of the file.
func (l *List) all() (all []Listed) {
	err := l.InFileOrder(func(m Listed) error {
		all = append(all, m)
		return nil
	})
	if err != nil {
		panic(err)
	}
	return all
}

func (l *List) inOrder() (rows []Row) {
	for _, m := range l.all() {
		rows = append(rows, m.Row)
	}
	return rows
}

func (l *List) lineOf(i int) int { return l.all()[i].Line }

// finds reports whether a Finder gives a member just as Each does.
func (l *List) finds(m Listed) bool {
	finder, err := l.Finder()
	if err != nil {
		return false
	}
	found, err := finder.Find(KeyOf(m.ID()))
	return err == nil && found == m
}

func utf16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return encoded
}

func separated(separator string) string {
	return strings.ReplaceAll(strings.ReplaceAll(clean, ",", separator), "Lee"+separator, "Lee,")
}

var sameAsClean = map[string]string{
	"clean":            clean,
	"byte-order mark":  "\ufeff" + clean,
	"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
	"CR":               strings.ReplaceAll(clean, "\n", "\r"),
	"no last line end": strings.TrimSpace(clean),
	"semicolons":       separated(";"),
	"separator hint":   "sep=;\n" + separated(";"),
	"UTF-16 with tabs": utf16(unicode.LittleEndian, unicode.UseBOM, strings.ReplaceAll(separated("\t"), "\n", "\r\n")),
	"UTF-16 big":       utf16(unicode.BigEndian, unicode.UseBOM, clean),
	"titles":           "The \"Quay\" club, by name,,\n,,\n\n" + clean + ",,\n\n",
	"spaces":           "id , name , email\n007, \"Lee, Ann\", ann@example.org \n\u00a07,Zoë Ångström ,home@example.org\nB-2,,home@example.org\nC 3,Postal Only\n",
	"other columns": "\"Fee (paid)\",E-Mail,Member No.,Full Name,\n1,ann@example.org,\"=\"\"007\"\"\",\"Lee, Ann\",x\n" +
		"\"2 3\",home@example.org,7,\"Zoë Ångström\",\n,home@example.org,B-2,,\n,,C 3,Postal Only,,,\n",
	"split names": "ID;Surname;First name;Email\n007;Ann;Lee,;ann@example.org\n7;Ångström;Zoë;home@example.org\nB-2;;;home@example.org\nC 3;Only;Postal;\n",
}

func TestSpreadsheetFormsReadAlike(t *testing.T) {
	for name, text := range sameAsClean {
		if l, got := read(t, text); l.Err() != nil || !slices.Equal(got, cleanMembers) {
			t.Errorf("%s: got %v, %v", name, got, l.Err())
		}
	}
}

func TestPostalAddress(t *testing.T) {
	got := readWith(t, "postcode,id,name,address,town\nAB1 2CD,1,Ann,\"Flat 2\r\n1 Quay St\",Leith\n", Options{Multiline: []string{"Address"}, Members: 1}).inOrder()
	if want := "Flat 2\n1 Quay St\nLeith\nAB1 2CD"; len(got) != 1 || got[0].Member().Address != want {
		t.Errorf("got %v", got)
	}
}

func TestEachRowIsLoadedOnceOrRefusedByLine(t *testing.T) {
	rows := []struct{ text, problem string }{
		{"a-1,Ann,ann@example.org", ""},
		{"A-1,Ann,ann@example.org", `differs only in case or spaces from "a-1" on line 4`},
		{"a -\u200b1,Ann,", "differs only in case or spaces"},
		{"ａ-１,Ann,", "differs only in case or spaces"},
		{" a-1 ,Ann,", "already on line 4"},
		{"2,,no-name@example.org", ""},
		{"3,No Mail,", ""},
		{",No Id,x@example.org", "id is empty"},
		{"4,,", "no name or address"},
		{"5,Lee, Ann,lee@example.org", "4 cells"},
		{"6,Bo,bo@example", "not one email address"},
		{"7,Bo,a@example.org; b@example.org", "not one email address"},
		{"8,Bo,Bo <bo@example.org>", "not one email address"},
		{"9,bo@example.org", "shifted"},
		{`10,Bo "B" Ng,`, "quotation mark"},
		{"11,B\x00o,", "U+0000"},
		{"4.17E+11,Bo,", "rounded"},
		{"#N/A,Bo,", "spreadsheet's error"},
		{"id,name,email", "header is repeated"},
		{"12,Last,last@example.org", ""},
		{"Total,12,", "total"},
	}
	text := "\ufeffMembers,,\r\n\r\nid,name,email\r\n"
	for _, row := range rows {
		text += row.text + "\r\n"
	}
	l, _ := read(t, text)
	outcomes := map[int][]string{}
	for i := range l.Len() {
		outcomes[l.lineOf(i)] = append(outcomes[l.lineOf(i)], "")
	}
	for _, p := range l.Problems {
		outcomes[p.Line] = append(outcomes[p.Line], p.Message)
	}
	for i, row := range rows {
		got := outcomes[i+4]
		if len(got) != 1 || !strings.Contains(got[0], row.problem) || (got[0] == "") != (row.problem == "") {
			t.Errorf("line %d, %q: got %q, want %q", i+4, row.text, got, row.problem)
		}
	}
	if len(outcomes) != len(rows) || l.Partial {
		t.Errorf("%d lines have an outcome, and Partial is %v", len(outcomes), l.Partial)
	}
}

func TestProblemsThatMayHideMembers(t *testing.T) {
	for _, c := range []struct {
		text    string
		line    int
		problem string
	}{
		{"", 1, "no header"},
		{"1,Ann,ann@example.org\n", 1, "no header"},
		{"id,name,email\n", 1, "no members"},
		{"id,name,email\n1,Ann,\n2,Zo\xeb,\n", 3, "not UTF-8"},
		{utf16(unicode.LittleEndian, unicode.IgnoreBOM, clean), 1, "byte-order mark"},
		{"PK\x03\x04\x14\x00\x06\x00", 1, "workbook"},
		{"id,name,Email,E-mail\n", 1, "two columns"},
		{"id,name,emial\n1,Ann,\n2,Bo,bo@example.org\n", 3, `headed "email"`},
		{"1,Ann,ann@example.org\nid,name,email\nx,Bo,\n", 1, "above the header"},
		{"id,name,email\n1,\"Ann,\n2,Bo,\n3,Cy,\n", 2, "lines 2 to 4"},
		{"id,name,email\n1,\"Ann,\n2,Bo\",\n3,Cy,\n", 2, "stray quotation mark"},
		{"id,name,email\n1,\"" + strings.Repeat("2,Bo,\n", 1<<18), 2, "never closed"},
	} {
		l, _ := read(t, c.text)
		if !l.Partial || l.Problems[0].Line != c.line || !strings.Contains(l.Problems[0].Message, c.problem) {
			t.Errorf("%.60q: got %v with Partial %v, want %q on line %d", c.text, l.Problems, l.Partial, c.problem, c.line)
		}
	}
}

func TestReadErrorIsNotTheEndOfTheList(t *testing.T) {
	broken := errors.New("disk error")
	for _, rows := range []int{1, table.HeadSize} {
		text := strings.NewReader("id,name,email\n" + strings.Repeat(",,\n", rows))
		if _, err := Read(io.MultiReader(text, iotest.ErrReader(broken)), Options{}); !errors.Is(err, broken) {
			t.Errorf("after %d rows: got %v", rows, err)
		}
	}
}

func TestWhatACSVWriterSavesIsReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var text strings.Builder
		w := csv.NewWriter(&text)
		w.Comma, w.UseCRLF = rapid.SampledFrom([]rune(",;\t")).Draw(t, "separator"), rapid.Bool().Draw(t, "crlf")
		order := rapid.Permutation([]int{0, 1, 2, 3}).Draw(t, "order")
		write := func(cells ...string) {
			_ = w.Write([]string{cells[order[0]], cells[order[1]], cells[order[2]], cells[order[3]]})
		}
		write("ID", "Name", "Email", "Notes")
		emails := []string{"", "a@example.org", "o'b+c@example.org"}
		var want []Row
		for i := range rapid.IntRange(1, 8).Draw(t, "rows") {
			m := Member{
				ID:    fmt.Sprintf("%03d", i),
				Name:  rapid.StringMatching(`[A-Zé李][a-z ,;"'=<]{0,12}[a-z"]`).Draw(t, "name") + fmt.Sprint(" ", i+1),
				Email: rapid.SampledFrom(emails).Draw(t, "email"),
			}
			write(m.ID, m.Name, m.Email, rapid.StringMatching("[a-c,;\t\" ]{0,8}").Draw(t, "notes"))
			want = append(want, m.Row())
		}
		w.Flush()
		l := readWith(t, text.String(), Options{Shared: emails})
		if got := l.inOrder(); l.Err() != nil || !slices.Equal(got, want) {
			t.Fatalf("%q: got %v, %v", text.String(), got, l.Err())
		}
	})
}

func FuzzRead(f *testing.F) {
	for _, text := range sameAsClean {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		l, got := read(t, text)
		if l.Len() == 0 && l.Err() == nil {
			t.Fatal("no members, and no problem")
		}
		for i, m := range got {
			if !l.finds(l.all()[i]) || m.check() != nil || m.Row() != l.inOrder()[i] || strings.ContainsAny(string(l.inOrder()[i]), "\r\n") {
				t.Fatalf("member %d is %v", i, m)
			}
			if i > 0 && l.lineOf(i) <= l.lineOf(i-1) || slices.ContainsFunc(l.Problems, func(p Problem) bool { return p.Line == l.lineOf(i) && !l.Partial }) {
				t.Fatalf("line %d has two outcomes", l.lineOf(i))
			}
		}
	})
}

func TestACorrectionKeepsWhatItHasNoColumnFor(t *testing.T) {
	was := Member{"1", "Ann", "old@example.org", "1 Quay St\nLeith", "north", "cy", true}
	for text, want := range map[string]Member{
		"id,email\n1,new@example.org\n":          {"1", was.Name, "new@example.org", was.Address, "north", "cy", true},
		"id,name,language,no email\n1,Ann,en,\n": {"1", was.Name, was.Email, was.Address, "north", "en", false},
		"id,name,address\n1,Nan,2 Low Rd\n":      {"1", "Nan", was.Email, "2 Low Rd", "north", "cy", true},
		"id,name,email\n1,Ann,\n":                {"1", "Ann", "", was.Address, "north", "cy", true},
	} {
		if l, _ := read(t, text); l.Over(l.inOrder()[0], was.Row()).Member() != want {
			t.Errorf("%q: got %q", text, l.Over(l.inOrder()[0], was.Row()))
		}
	}
}

func TestRowsAndProblemsKeepTheirOrderAcrossBatches(t *testing.T) {
	var text strings.Builder
	var wantIDs []string
	var wantLines []int
	text.WriteString("id,name\n")
	for line := 2; line < 3*batchSize; line++ {
		switch id := fmt.Sprint(line); line % 1000 {
		case 0:
			text.WriteString("2,Again\n")
			wantLines = append(wantLines, line)
		case 1:
			text.WriteString(id + ",A \"quote\n")
			wantLines = append(wantLines, line)
		default:
			text.WriteString(id + ",Name " + id + "\n")
			wantIDs = append(wantIDs, id)
		}
	}
	list, loaded := read(t, text.String())
	if !slices.EqualFunc(loaded, wantIDs, func(m Member, id string) bool { return m.ID == id && m.Name == "Name "+id }) {
		t.Errorf("%d members were loaded, want %d in the file's order", len(loaded), len(wantIDs))
	}
	if !slices.EqualFunc(list.Problems, wantLines, func(p Problem, line int) bool { return p.Line == line }) {
		t.Errorf("got %v, want problems on lines %v", list.Problems, wantLines)
	}
}

func TestManyEmptyLinesAreNoLongRow(t *testing.T) {
	const empty = 1_200_000
	for _, end := range []string{"\n", "\r\n", "\r"} {
		gap := strings.Repeat(end, empty)
		l, err := Read(strings.NewReader("id,name"+end+"1,Ann"+end+gap+"2,Bo"+end+"2,Cy"+gap), Options{})
		if err != nil || l.Len() != 2 || l.lineOf(1) != empty+3 || len(l.Problems) != 1 || l.Problems[0].Line != empty+4 {
			t.Errorf("with %q, there are %d members and the problems %v: %v", end, l.Len(), l.Problems, err)
		}
	}
}
