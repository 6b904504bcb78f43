package officer

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/util/table"
)

// This file reads the spreadsheets that an election file names.

// maxSheetProblems ends the reading of a spreadsheet, most of whose rows may be wrong.
const maxSheetProblems = 1000

var errManyProblems = errors.New("the rows after this one were not read")

// A sheet is a spreadsheet whose header has been found. Its document gathers the problems.
type sheet struct {
	*document
	// headings holds those of all the columns, and headerLine says where they stand.
	headings   []string
	headerLine int

	file      *table.File
	separator rune
}

// headingKey is a heading's letters and digits, in lower case.
func headingKey(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return -1
	}, cellKey(heading))
}

// cellKey is what the spellings of one name share, as a registrar compares them.
func cellKey(cell string) string { return string(table.AppendFolded(nil, cell)) }

// readSheet gives read the spreadsheet at path. Its header is the first row in which isHeader accepts some heading, which wanted describes.
func readSheet(path, wanted string, isHeader func(key string) bool, read func(*sheet) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	s := &sheet{document: &document{name: path}}
	if s.file, err = table.Open(f, table.Options{}); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	switch {
	case s.file.IsBinary():
		s.failLine(0, table.ErrNotText)
	case s.findHeader(isHeader):
		err = read(s)
	case slices.ContainsFunc(s.file.Head, table.IsGarbled):
		s.failLine(0, fmt.Errorf("%w: %s", table.ErrEncoding, table.SaveAs))
	default:
		s.failLine(0, fmt.Errorf("one of the first rows must name the columns, and none has %s", wanted))
	}
	return errors.Join(s.err(), err)
}

// findHeader takes the row with the most headings that isHeader accepts, since a title above it may have one.
func (s *sheet) findHeader(isHeader func(key string) bool) bool {
	rest, most := strings.Join(s.file.Head, ""), 0
	for i, line := range s.file.Head {
		for _, separator := range table.Separators {
			if separator != ',' && !strings.ContainsRune(line, separator) || !table.IsFilled(line) {
				continue
			}
			cells, err := table.NewCSV(strings.NewReader(rest), separator).Read()
			if err != nil || len(cells) > table.MaxColumns {
				continue // It is no header with this separator.
			}
			if known := len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isHeader(headingKey(cell)) })); known > most {
				s.headings, s.headerLine, s.separator, most = cells, i+1, separator, known
			}
		}
		rest = rest[len(line):]
	}
	return most > 0
}

// column returns the index of the column that has one of some headings, or -1.
func (s *sheet) column(headings ...string) int {
	found := -1
	for i, heading := range s.headings {
		if !slices.ContainsFunc(headings, func(h string) bool { return headingKey(h) == headingKey(heading) }) {
			continue
		}
		if found >= 0 {
			s.failLine(s.headerLine, fmt.Errorf("the columns %.40q and %.40q mean the same: keep one", s.headings[found], heading))
		}
		found = i
	}
	return found
}

// rows gives use the cells of each row in some columns, with an empty one for a column of -1. It must not keep the slice.
func (s *sheet) rows(columns []int, use func(line int, cells []string)) error {
	cells := make([]string, len(columns))
	err := s.file.Rows(s.headerLine-1, s.separator, func(row table.Row) error {
		if problem := s.checkRow(row, columns); problem != nil {
			s.failLine(row.Line, problem)
		} else {
			for n, i := range columns {
				cells[n] = ""
				if i >= 0 && i < len(row.Cells) {
					cells[n] = table.Trim(norm.NFC.String(lineEnds.Replace(row.Cells[i])))
				}
			}
			use(row.Line, cells)
		}
		if len(s.problems) >= maxSheetProblems {
			s.failLine(row.Line, errManyProblems)
			return errManyProblems
		}
		return nil
	})
	if errors.Is(err, errManyProblems) {
		return nil
	}
	return err
}

// lineEnds undoes the vertical tabs that keep a workbook's row on one line.
var lineEnds = strings.NewReplacer("\v", "\n", "\r", "\n")

func (s *sheet) checkRow(row table.Row, read []int) error {
	width := len(s.headings)
	switch {
	case errors.Is(row.Problem, table.ErrEncoding):
		return fmt.Errorf("%w: %s", row.Problem, table.SaveAs)
	case row.Problem != nil:
		return row.Problem
	case len(row.Cells) > width && slices.ContainsFunc(row.Cells[width:], table.IsFilled):
		return fmt.Errorf("the row has %d cells and the header has %d: put quotes around a cell that holds %q", len(row.Cells), width, s.separator)
	case slices.Equal(row.Cells, s.headings):
		return errors.New("the header is repeated here: delete this row")
	}
	for _, i := range read {
		if i >= 0 && i < len(row.Cells) && table.IsFormulaError(table.Trim(row.Cells[i])) {
			return fmt.Errorf("%.40q is %s, which is a spreadsheet's error: mend the formula", s.headings[i], row.Cells[i])
		}
	}
	for _, c := range s.file.Stored[row.Line] {
		switch {
		case !slices.Contains(read, c.Column):
		case c.Looks != "":
			return fmt.Errorf("%.40q is %s: give each row a plain cell of its own, or delete the row", s.headings[c.Column], c.Looks)
		case c.Value == table.Unsaved:
			return fmt.Errorf("%.40q is a formula with no saved value: open the workbook in a spreadsheet program, let it calculate, and save it", s.headings[c.Column])
		}
	}
	return nil
}
