package paper

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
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

// readTable reads a CSV file in UTF-8, or in UTF-16 with a byte-order mark. It gives header, in small letters, the first
// row that has the column key, and row each later one that is not empty, with as many cells.
func readTable(data []byte, key string, header, row func(cells []string) error) error {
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
	titles, separator, err := findHeading(text, key)
	if err != nil {
		return err
	}
	// Empty lines in their place keep the lines' numbers.
	blanks := bytes.NewReader(bytes.Repeat([]byte("\n"), bytes.Count(titles, []byte("\n"))))
	return readRows(newCSV(io.MultiReader(blanks, bytes.NewReader(text[len(titles):])), separator), header, row)
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, -1, separator != '\t'
	return rows
}

// cellsOf returns none for a line that is not CSV by itself.
func cellsOf(line []byte, separator rune) []string {
	cells, err := newCSV(bytes.NewReader(line), separator).Read()
	if err != nil {
		return nil
	}
	tidy(cells)
	return lowered(cells)
}

// findHeading returns what stands above the heading, such as a title or "sep=;", and the heading's separator.
func findHeading(text []byte, key string) (titles []byte, separator rune, err error) {
	const mostTitles = 100
	var above [][]byte
	for line := range bytes.Lines(text) {
		for _, separator := range ",;\t" {
			column := slices.Index(cellsOf(line, separator), key)
			if column < 0 {
				continue
			}
			// Sorting a sheet can leave rows above its heading.
			for i, title := range above {
				if cells := cellsOf(title, separator); column < len(cells) && rowNumber.MatchString(cells[column]) {
					return nil, 0, fmt.Errorf("line %d: this may be a row, but stands above the heading: move the heading to the top, or delete this line if it is a title", i+1)
				}
			}
			return bytes.Join(above, nil), separator, nil
		}
		above = append(above, line)
		if len(above) > mostTitles {
			break
		}
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, 0, errors.New("it is empty")
	}
	return nil, 0, fmt.Errorf("the heading lacks the column %q", key)
}

var rowNumber = regexp.MustCompile(`^\S*\d\S*$`)

func readRows(rows *csv.Reader, header, row func([]string) error) error {
	width := 0
	for {
		cells, err := rows.Read()
		switch {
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
