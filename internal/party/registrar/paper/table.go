package paper

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hustings/internal/util/sheet"
)

// MaxFileSize is enough for millions of envelopes or papers.
const MaxFileSize = 512 << 20

// maxLine is above the length of any paper's row.
const maxLine = 1 << 20

// readTable reads a CSV file in UTF-8, or in UTF-16 with a byte-order mark. It gives header the first row in small letters,
// and row each later one that is not empty, with as many cells.
func readTable(data []byte, header, row func(cells []string) error) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return err
	}
	if bytes.ContainsAny(text, "\x00\ufffd") {
		return errors.New("it is not UTF-8 text: save it again as \"CSV UTF-8\"")
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for line := range bytes.Lines(text) {
		if len(line) > maxLine {
			return fmt.Errorf("it has a line of more than %d bytes", maxLine)
		}
	}
	rows := csv.NewReader(bytes.NewReader(text))
	rows.FieldsPerRecord = -1
	// No column's name holds a separator, so the first one in the heading is the file's.
	heading, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	if at := bytes.IndexAny(heading, ",;\t"); at >= 0 {
		rows.Comma = rune(heading[at])
	}
	rows.TrimLeadingSpace = rows.Comma != '\t'
	return readRows(rows, header, row)
}

func readRows(rows *csv.Reader, header, row func([]string) error) error {
	width := 0
	for {
		cells, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && width == 0:
			return errors.New("it is empty")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		filled := tidy(cells)
		switch {
		case filled == 0:
		case width == 0:
			width = filled
			err = header(lowered(cells[:width]))
		case filled > width || len(cells) < width:
			err = fmt.Errorf("it has %d cells, and the heading has %d", len(cells), width)
		default:
			err = row(cells[:width])
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// tidy trims each cell, and returns how many there are up to the last that is not empty.
func tidy(cells []string) (filled int) {
	for i, cell := range cells {
		cells[i] = sheet.FromInert(strings.TrimSpace(cell))
		if cells[i] != "" {
			filled = i + 1
		}
	}
	return filled
}

func lowered(cells []string) []string {
	cells = slices.Clone(cells)
	for i, cell := range cells {
		cells[i] = strings.ToLower(cell)
	}
	return cells
}
