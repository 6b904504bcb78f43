package members

import (
	"archive/zip"
	"bytes"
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

// workbookText returns a sheet as CSV with a line for each row, and with each
// cell as the spreadsheet shows it.
func workbookText(file []byte, sheet string) (text []byte, err error) {
	if len(file) > maxWorkbookSize {
		return nil, fmt.Errorf("it is larger than %d MiB", maxWorkbookSize>>20)
	}
	limit := min(max(smallWorkbook, maxUnpacking*int64(len(file))), maxUnpackedSize)
	if err := checkParts(file, limit); err != nil {
		return nil, err
	}
	// With both limits the same, the library keeps members out of temporary files.
	book, err := excelize.OpenReader(bytes.NewReader(file), excelize.Options{UnzipSizeLimit: limit, UnzipXMLSizeLimit: limit})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	if sheet != "" {
		return sheetText(book, sheet, limit)
	}
	for _, name := range book.GetSheetList() {
		if visible, err := book.GetSheetVisible(name); err != nil {
			return nil, err
		} else if !visible {
			continue
		}
		found, err := sheetText(book, name, limit)
		if filled := len(bytes.TrimSpace(found)) > 0; text != nil && (filled || err != nil) {
			return nil, fmt.Errorf("the sheets %.40q and %.40q both have rows: name one with --sheet", sheet, name)
		} else if err != nil {
			return nil, err
		} else if filled {
			text, sheet = found, name
		}
	}
	return text, nil
}

// checkParts reads each part of a workbook to its end. The library takes broken
// XML for the end of a sheet, which would lose the members after it in silence.
func checkParts(file []byte, limit int64) error {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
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

func checkXML(part *zip.File) error {
	r, err := part.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	tokens := xml.NewDecoder(r)
	tokens.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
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

func sheetText(book *excelize.File, sheet string, limit int64) (_ []byte, err error) {
	rows, err := book.Rows(sheet)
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
		case len(cells) > maxColumns:
			return nil, fmt.Errorf("row %d has more than %d columns", number, maxColumns)
		case hidden && len(cells) > 0:
			return nil, fmt.Errorf("row %d is hidden or filtered out, so it is not clear whether that member may vote: show it or delete it", number)
		}
		for i, cell := range cells {
			// Many cells can share one long text.
			if limit -= int64(len(cell)) + 1; limit < 0 {
				return nil, errors.New("its cells hold far more text than the file does")
			}
			cells[i] = sameLine.Replace(cell)
		}
		if err := out.Write(cells); err != nil {
			return nil, err
		}
	}
	out.Flush()
	return text.Bytes(), out.Error()
}
