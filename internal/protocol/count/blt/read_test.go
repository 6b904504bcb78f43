package blt

import (
	"reflect"
	"strings"
	"testing"

	"hustings/internal/protocol/count"

	"golang.org/x/text/encoding/unicode"
)

const cleanBLT = `3 2
12 1 0
88 1 3 2 0
30 2 0
0
"Ann ""Red"" Ó"
"Bo Green"
"Cy"
"Ward 1, East"
`

func mustReadBLT(t testing.TB, text string) *count.BLT {
	t.Helper()
	file, err := Read(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func written(t testing.TB, file *count.BLT) string {
	var out strings.Builder
	if err := file.Write(&out); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestBLTAsReallySaved(t *testing.T) {
	edit := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanBLT) }
	for name, text := range map[string]string{
		"clean":            cleanBLT,
		"byte-order mark":  "\ufeff" + cleanBLT,
		"UTF-16":           must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(edit("\n", "\r\n"))),
		"CR":               edit("\n", "\r"),
		"no last newline":  strings.TrimSpace(cleanBLT),
		"blank lines":      edit("\n", " \n\n\t"),
		"spreadsheet":      edit("88 1 3 2 0", "88,1,3,2,0", "\n", ",,\n"),
		"comments":         "# A ward\n" + edit("\n", " # a \"remark\"\n"),
		"ids and skips":    edit("88 1 3", "(box 1) 80 1 - 3 2 0\n(box 2) 8 1 3"),
		"no closing zeros": edit(" 0\n", "\n"),
		"weight 0":         edit("30 2 0", "30 2 0\n0 3 0"),
		"no quotes":        edit(`"Bo Green"`, "Bo  Green", `"Ward 1, East"`, "Ward 1, East"),
		"name and party":   edit(`"Bo Green"`, `"Bo" "Green"`),
		"names on a line":  edit("\"\n\"", `" "`),
		"remarks after it": cleanBLT + "\"Counted in May\"\n\x1a",
	} {
		t.Run(name, func(t *testing.T) {
			if got := written(t, mustReadBLT(t, text)); got != cleanBLT {
				t.Errorf("read as:\n%s", got)
			}
		})
	}
}

func TestBLTWithdrawnAndBlank(t *testing.T) {
	r := mustReadBLT(t, "3 1\n-1\n12 1 0\n5 0\n8 1 3 0\n7 2 0\n0\nA\nB\nC\n").Count(count.ScottishSTV, count.Seed{})
	if r.Valid != 15 || r.Blank != 17 || len(r.Stages) != 1 || r.Winners[0] != 3 {
		t.Errorf("got %+v", r)
	}
}

func TestBadBLTIsRefusedByLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                               "empty",
		"Ward 1\n":                       "line 1: a BLT file starts",
		"99999999 1\n":                   "line 1: candidates must be",
		"2 1\n-3\n":                      "line 2: a withdrawn candidate",
		"2 1\r\n1 2 0\r\n1 1 2\r\n":      "line 3: \"1 1 2\" is neither",
		"2 1\n1 1\n2 0\n0\n":             "line 3: this ballot ends with a 0",
		"2 1\n1 1\n0\n1 2\n0\n0\n":       "line 4: \"1 2\" comes after the 0",
		"2 1\n1.5 1 0\n":                 "line 2: the weight",
		"2 1\n1 1=2 0\n":                 "line 2: \"1=2\" ranks candidates equally",
		"2 1\n1 x 0\n":                   "line 2: \"x\" is not a candidate",
		"2 1\n1 3 0\n":                   "line 2: there is no option 3",
		"2 1\n1 1 1 0\n":                 "line 2: option 1 is chosen twice",
		"2 1\n1 1 0 1 2 0\n":             "line 2: the ballot goes on",
		"2 1\n90000000000000 1 0\n1 0\n": "line 3: the file holds more",
		"2 1\n1 1 0\n":                   "cut short",
		"2 1\n0\n4 2 0\n0\nA\nB\n":       "line 3: the ballot \"4 2 0\" comes after",
		"2 1\n0\nA\n":                    "line 3: the file has 2 candidates, but 1 names",

		"2 1\n" + strings.Repeat("1", maxLine+1): "line 2 is longer",
	} {
		_, err := Read(strings.NewReader(text))
		wantError(t, err, want)
	}
}

func FuzzReadBLT(f *testing.F) {
	f.Add(cleanBLT)
	for _, rules := range []string{`{"reopen":true,"declare_ties":true}`, `{"limits":[{"tag":"x","least":1}],"tags":[null,["x"],null],"fresh_lots":true}`} {
		f.Add("3 2\n2 1 0\n2 3 2 0\n0\nA\nB\nC\nT\n" + count.BLTRulesPrefix + rules)
	}
	f.Add("3 1\r-2\r(a) 4 1 - 2 0\r1 0\r0\r\"A\" \"B\" \"C\"")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Read(strings.NewReader(text))
		if err != nil || len(file.Names) > 50 {
			return
		}
		again := mustReadBLT(t, written(t, file))
		if !reflect.DeepEqual(again.Names, file.Names) || !reflect.DeepEqual(again.Count(count.ScottishSTV, count.Seed{}), file.Count(count.ScottishSTV, count.Seed{})) {
			t.Errorf("writing and reading changed\n%+v to\n%+v", file, again)
		}
	})
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one with %q", err, want)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
