package table

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// Limits on a workbook. A full sheet of a million members is within them.
const (
	maxWorkbookSize = 256 << 20
	// A workbook may unpack to smallWorkbook bytes, or else to maxUnpacking
	// times its size, and never to more than maxUnpackedSize.
	smallWorkbook   = 8 << 20
	maxUnpacking    = 100
	maxUnpackedSize = 1 << 30
	maxNesting      = 100

	zipMagic = "PK\x03\x04"
)

// sheet is one sheet of a workbook.
type sheet struct {
	// text is CSV with a line for each row, and with each cell as the spreadsheet shows it.
	text   []byte
	stored map[int][]Cell
}

// readWorkbook reads the sheet with a name, or with no name, the only one that has rows.
func readWorkbook(file []byte, o Options) (chosen *sheet, err error) {
	name := o.Sheet
	if len(file) > maxWorkbookSize {
		return nil, fmt.Errorf("it is larger than %d MiB", maxWorkbookSize>>20)
	}
	limit := min(max(smallWorkbook, maxUnpacking*int64(len(file))), maxUnpackedSize)
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	if err := checkParts(archive, limit); err != nil {
		return nil, err
	}
	// With both limits the same, the library keeps the rows out of temporary files.
	book, err := excelize.OpenReader(bytes.NewReader(file), excelize.Options{UnzipSizeLimit: limit, UnzipXMLSizeLimit: limit})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	if name != "" {
		return readSheet(archive, book, name, limit)
	}
	chosen = new(sheet)
	for _, next := range book.GetSheetList() {
		if visible, err := book.GetSheetVisible(next); err != nil {
			return nil, err
		} else if !visible {
			continue
		}
		found, err := readSheet(archive, book, next, limit)
		if filled := err == nil && len(bytes.TrimSpace(found.text)) > 0; name != "" && (filled || err != nil) {
			return nil, fmt.Errorf("the sheets %.40q and %.40q both have rows: %s", name, next, cmp.Or(o.SheetAdvice, "keep only one"))
		} else if err != nil {
			return nil, err
		} else if filled {
			chosen = found
			name = next
		}
	}
	return chosen, nil
}

// checkParts reads each part of a workbook to its end. The library takes broken
// XML for the end of a sheet, which would lose the rows after it in silence.
func checkParts(archive *zip.Reader, limit int64) error {
	if !slices.ContainsFunc(archive.File, func(part *zip.File) bool { return strings.HasSuffix(part.Name, "workbook.xml") }) {
		return errors.New("it is not in the .xlsx format")
	}
	left := uint64(limit)
	for _, part := range archive.File {
		// Package zip fails on a part that is longer than this field says.
		if part.UncompressedSize64 > left {
			return fmt.Errorf("it unpacks to more than %d MiB", limit>>20)
		}
		left -= part.UncompressedSize64
		if strings.HasSuffix(part.Name, ".xml") {
			if err := checkXML(part); err != nil {
				return fmt.Errorf("its part %.80q is damaged: %w", part.Name, err)
			}
		}
	}
	return nil
}

func newXMLDecoder(r io.Reader) *xml.Decoder {
	tokens := xml.NewDecoder(r)
	tokens.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	return tokens
}

func checkXML(part *zip.File) error {
	r, err := part.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	tokens := newXMLDecoder(r)
	for depth := 0; depth <= maxNesting; {
		token, err := tokens.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch token.(type) {
		case xml.StartElement:
			depth++
		case xml.EndElement:
			depth--
		}
	}
	return errors.New("it is nested too deeply")
}

// sameLine keeps a row on one line. A vertical tab still separates the lines of an
// address.
var sameLine = strings.NewReplacer("\n", "\v", "\r", "\v")

func readSheet(archive *zip.Reader, book *excelize.File, name string, limit int64) (_ *sheet, err error) {
	stored, err := storedCells(archive, book, name)
	if err != nil {
		return nil, err
	}
	rows, err := book.Rows(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	var text bytes.Buffer
	out := csv.NewWriter(&text)
	for number := 1; rows.Next(); number++ {
		hidden := rows.GetRowOpts().Hidden
		cells, err := rows.Columns()
		switch {
		case err != nil:
			return nil, err
		case len(cells) > MaxColumns:
			return nil, fmt.Errorf("row %d has more than %d columns", number, MaxColumns)
		case hidden && len(cells) > 0:
			return nil, hiddenRow(number)
		}
		for _, c := range stored[number] {
			if c.Value == Unsaved && c.Column < len(cells) {
				cells[c.Column] = Unsaved // A row of such cells must not pass for an empty one.
			}
		}
		for i, cell := range cells {
			// Many cells can share one long text.
			limit -= int64(len(cell)) + 1
			if limit < 0 {
				return nil, errors.New("its cells hold far more text than the file does")
			}
			cells[i] = sameLine.Replace(cell)
		}
		if err := out.Write(cells); err != nil {
			return nil, err
		}
	}
	out.Flush()
	return &sheet{text.Bytes(), stored}, out.Error()
}
