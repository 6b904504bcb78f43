package members

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

// workbook returns a sheet of members below a title, after any edit.
func workbook(t testing.TB, edit func(*excelize.File) error) string {
	book := excelize.NewFile()
	sixDigits := "000000"
	padded, err := book.NewStyle(&excelize.Style{CustomNumFmt: &sixDigits})
	for i, row := range [][]any{
		{"Members in May"}, {}, {"Member #", "Name", "Email", "Address"},
		{42, "Zoë \"Z\" Lee", "z@example.org", "1 Quay St\nLeith"},
		{417000000001234, "Bo"},
	} {
		err = errors.Join(err, book.SetSheetRow("Sheet1", fmt.Sprint("A", i+1), &row))
	}
	if err = errors.Join(err, book.SetCellStyle("Sheet1", "A4", "A4", padded)); edit != nil {
		err = errors.Join(err, edit(book))
	}
	var file bytes.Buffer
	if err := errors.Join(err, book.Write(&file)); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

// withSheetXML returns the workbook with its sheet's XML changed.
func withSheetXML(t testing.TB, change func(string) string) string {
	file := workbook(t, nil)
	in, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	var changed bytes.Buffer
	out := zip.NewWriter(&changed)
	for _, part := range in.File {
		r, _ := part.Open()
		data, _ := io.ReadAll(r)
		if strings.HasSuffix(part.Name, "sheet1.xml") {
			data = []byte(change(string(data)))
		}
		w, _ := out.Create(part.Name)
		_, _ = w.Write(data)
	}
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	return changed.String()
}

func addSheet(book *excelize.File) error {
	_, err := book.NewSheet("Notes")
	return errors.Join(err, book.SetCellValue("Notes", "A1", "Ask Di"))
}

func TestAWorkbookReadsAsItIsShown(t *testing.T) {
	want := []Row{
		Member{ID: "000042", Name: `Zoë "Z" Lee`, Email: "z@example.org", Address: "1 Quay St\nLeith"}.Row(),
		Member{ID: "417000000001234", Name: "Bo"}.Row(),
	}
	for _, l := range []*List{readWith(t, workbook(t, nil), Options{}), readWith(t, workbook(t, addSheet), Options{Sheet: "Sheet1"})} {
		if l.Err() != nil || !slices.Equal(l.inOrder(), want) || l.lineOf(1) != 5 {
			t.Errorf("got %q, %v", l.inOrder(), l.Err())
		}
	}
}

func TestAWorkbookThatMayHideMembersIsRefused(t *testing.T) {
	before := func(part, text string) string {
		return withSheetXML(t, func(xml string) string { return strings.Replace(xml, part, text+part, 1) })
	}
	for want, file := range map[string]string{
		"name one with --sheet":  workbook(t, addSheet),
		"row 5 is hidden":        workbook(t, func(b *excelize.File) error { return b.SetRowVisible("Sheet1", 5, false) }),
		"more than 1000 columns": workbook(t, func(b *excelize.File) error { return b.SetCellValue("Sheet1", "XFD4", 1) }),
		"far more text": workbook(t, func(b *excelize.File) error {
			return b.SetSheetRow("Sheet1", "A6", new(slices.Repeat([]string{strings.Repeat("x", 30_000)}, 900)))
		}),
		"is damaged":        before(`<row r="5"`, "<"),
		"nested too deeply": before(`<row r="5"`, strings.Repeat("<a>", 200)),
		"unpacks to more":   before(`<row r="5"`, strings.Repeat(" ", 9<<20)),
	} {
		if l := readWith(t, file, Options{}); !l.Partial || l.Len() > 0 || !strings.Contains(l.Problems[0].Message, want) {
			t.Errorf("got %v, want %q", l.Problems, want)
		}
	}
}

// FuzzSheet gives a workbook any sheet.
func FuzzSheet(f *testing.F) {
	withSheetXML(f, func(xml string) string { f.Add(xml); return xml })
	f.Fuzz(func(t *testing.T, xml string) {
		if l := readWith(t, withSheetXML(t, func(string) string { return xml }), Options{}); l.Len() == 0 && l.Err() == nil {
			t.Fatal("no members, and no problem")
		}
	})
}

func TestAWorkbooksCellsAreReadAsTheyAreStored(t *testing.T) {
	formatted := func(cell, format string, value any) func(*excelize.File) error {
		return func(b *excelize.File) error {
			style, err := b.NewStyle(&excelize.Style{CustomNumFmt: &format})
			return errors.Join(err, b.SetCellValue("Sheet1", cell, value), b.SetCellStyle("Sheet1", cell, cell, style),
				b.SetSheetRow("Sheet1", "E3", &[]string{"Class", "Votes", "Notes"}))
		}
	}
	cell := func(xml string) string {
		return withSheetXML(t, func(sheet string) string {
			return strings.Replace(sheet, `</row></sheetData>`, xml+`</row></sheetData>`, 1)
		})
	}
	for name, c := range map[string]struct{ file, id, problem string }{
		"a grouped id":        {file: workbook(t, formatted("A5", "#,##0", 12345)), id: "12345"},
		"an id with decimals": {file: workbook(t, formatted("A5", "0.00", 12345)), id: "12345"},
		"an id's exponent":    {file: workbook(t, formatted("A5", "0.00E+00", 417000000001)), id: "417000000001"},
		"an id with letters":  {file: workbook(t, formatted("A5", `"M-"0000`, 17)), id: "M-0017"},
		"a 16-digit id":       {file: workbook(t, formatted("A5", "0", 1234567890123456)), problem: "has rounded"},
		"an id as a date":     {file: workbook(t, formatted("A5", "d-mmm", 45000)), problem: "stored as 45000"},
		"half a vote":         {file: workbook(t, formatted("F5", "0", 0.5)), problem: `"Votes" is "0.5"`},
		"grouped votes":       {file: workbook(t, formatted("F5", "#,##0", 2500)), id: "417000000001234"},
		"an unsaved formula":  {file: cell(`<c r="C5"><f>B5</f><v/></c>`), problem: `"Email" is a formula with no saved value`},
		"an empty result":     {file: cell(`<c r="C5" t="str"><f>""</f><v></v></c>`), id: "417000000001234"},
		"a failed formula":    {file: cell(`<c r="D5" t="e"><f>X(1)</f><v>#NAME?</v></c>`), problem: "spreadsheet's error"},
	} {
		l := readWith(t, c.file, Options{})
		if c.problem == "" && (l.Err() != nil || l.inOrder()[1].ID() != c.id) ||
			c.problem != "" && (l.Len() != 1 || l.Problems[0].Line != 5 || !strings.Contains(l.Problems[0].Message, c.problem)) {
			t.Errorf("%s: got %q, %v", name, l.inOrder(), l.Err())
		}
	}
}

// A spreadsheet saves an empty result as an empty value. This library marks the cell as text, and saves no value at all.
func TestATextFormulaWithNoSavedValueIsRefused(t *testing.T) {
	file := workbook(t, func(b *excelize.File) error { return b.SetCellFormula("Sheet1", "C5", `LOWER(B5)&"@example.org"`) })
	if l := readWith(t, file, Options{}); l.Err() == nil || !strings.Contains(l.Err().Error(), "no saved value") {
		t.Errorf("got %q, %v", l.inOrder(), l.Err())
	}
}

func TestAWorkbooksLooksAreNotIgnored(t *testing.T) {
	merge := func(from, to string) string {
		return workbook(t, func(b *excelize.File) error { return b.MergeCell("Sheet1", from, to) })
	}
	replace := func(old, text string) string {
		return withSheetXML(t, func(xml string) string { return strings.Replace(xml, old, text, 1) })
	}
	for want, file := range map[string]string{
		`line 5: "Address" is merged`: merge("D4", "D5"),
		`line 5: "Notes" is merged`: workbook(t, func(b *excelize.File) error {
			return errors.Join(b.SetSheetCol("Sheet1", "E3", &[]string{"Notes", "Deceased"}), b.MergeCell("Sheet1", "E4", "E5"))
		}),
		"row 5 is hidden": replace(`<row r="5"`, `<row ht="0" r="5"`),
		`line 5: "Name" is struck through`: workbook(t, func(b *excelize.File) error {
			struck, err := b.NewStyle(&excelize.Style{Font: &excelize.Font{Strike: true}})
			return errors.Join(err, b.SetCellStyle("Sheet1", "B5", "B5", struck))
		}),
		"too many merged cells": replace("</sheetData>", `<row r="1000000"/></sheetData><mergeCells>`+strings.Repeat(`<mergeCell ref="A1:A1000000"/>`, 1000)+"</mergeCells>"),
		"<nil>":                 merge("A1", "D2"),
	} {
		if err := readWith(t, file, Options{}).Err(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
