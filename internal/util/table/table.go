// Package table reads the rows of a table as spreadsheets save it: in CSV with any usual separator, or in an .xlsx workbook.
//
// Each row that is not empty is given once, with its line, or else is named by a problem. Memory does not grow with a CSV file's length.
package table

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// HeadSize is how far into a file its header may be.
	HeadSize = 64 << 10
	// MaxRowSize is about the most bytes in a row.
	MaxRowSize = 1 << 20
	// MaxColumns is the most cells in a header, or in a row of a workbook.
	MaxColumns = 1000
	// Separators holds those that a CSV file may have.
	Separators = ",;\t|"

	// SaveAs is the advice that mends most files.
	SaveAs = `save it from the spreadsheet as "CSV UTF-8"`
)

// These are faults of a file's content, and not of the disk.
var (
	ErrWorkbook = errors.New("the workbook cannot be read")
	ErrEncoding = errors.New("the text is not UTF-8 or marked UTF-16, or has lost a character")
	ErrNotText  = errors.New("the file is not UTF-8 text, UTF-16 with a byte-order mark, or an .xlsx workbook without a password: " + SaveAs)

	errLongRow  = fmt.Errorf("a row from here on is longer than %d MiB: look for a quotation mark that is never closed", MaxRowSize>>20)
	errLongFile = fmt.Errorf("a list has at most %d lines", math.MaxInt32)
	errQuote    = errors.New(`a quotation mark is out of place: put the whole cell in quotes and double each one inside, as in "Ann ""Nan"" Lee"`)
)

// Options says what a file cannot say of itself. The zero value suits most files.
type Options struct {
	// Encoding is that of a CSV file with no byte-order mark. If nil, it is UTF-8.
	Encoding encoding.Encoding
	// Sheet is the sheet to read from a workbook that has several, and SheetAdvice tells a person how to name it.
	Sheet, SheetAdvice string
}

// A File is a table whose header has yet to be found.
type File struct {
	// Head holds the first lines.
	Head []string
	// Stored holds a workbook's numbers, unsaved formulas and doubtful cells, by line.
	Stored map[int][]Cell

	text   *bufio.Reader
	source *rowSource
}

// Open reads the start of a file. Its error wraps ErrWorkbook if the content is at fault.
func Open(r io.Reader, o Options) (*File, error) {
	file := bufio.NewReader(r)
	if magic, err := file.Peek(len(zipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) != zipMagic {
		return openCSV(file, nil, o.Encoding)
	}
	workbook, err := io.ReadAll(io.LimitReader(file, maxWorkbookSize+1))
	if err != nil {
		return nil, err
	}
	sheet, err := readWorkbook(workbook, o)
	if err != nil {
		return nil, fmt.Errorf("%w: %w; or %s", ErrWorkbook, err, SaveAs)
	}
	return openCSV(bytes.NewReader(sheet.text), sheet.stored, nil)
}

func openCSV(r io.Reader, stored map[int][]Cell, unmarked encoding.Encoding) (*File, error) {
	decoder := unicode.BOMOverride(cmp.Or(unmarked, encoding.Nop).NewDecoder())
	text := bufio.NewReaderSize(transform.NewReader(r, decoder), HeadSize)
	head, err := text.Peek(HeadSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	source := &rowSource{Reader: text, lineEnd: '\n'}
	if bytes.Count(head, []byte("\r")) > bytes.Count(head, []byte("\n")) && !bytes.Contains(head, []byte("\r\n")) {
		source.lineEnd = '\r'
	}
	lines := strings.SplitAfter(strings.ReplaceAll(string(head), string(source.lineEnd), "\n"), "\n")
	return &File{Head: lines, Stored: stored, text: text, source: source}, nil
}

// IsBinary reports whether the file is no text, or is UTF-16 without a mark, which has a zero byte beside each letter.
func (f *File) IsBinary() bool {
	return slices.ContainsFunc(f.Head, func(line string) bool { return strings.Contains(line, "\x00") })
}

// EndsInLineEnd reports whether the last row that Rows gave was followed by one.
func (f *File) EndsInLineEnd() bool { return f.source.last == '\n' }

// A Row has its Cells, or else a Problem.
type Row struct {
	// Line is where it starts, counted from 1. Size is about the number of bytes that were read for it.
	Line, Size int
	Cells      []string
	Problem    error
	// HidesRows says that other rows may be lost in the problem.
	HidesRows bool
}

// Rows gives use each row below the header, until that fails. The header has so many lines above it.
func (f *File) Rows(above int, separator rune, use func(Row) error) error {
	if _, err := f.text.Discard(len(strings.Join(f.Head[:above], ""))); err != nil {
		return err
	}
	// The CSV reader takes this buffer for its own, and counts only the lines that it reads itself.
	text := bufio.NewReader(f.source)
	rows := NewCSV(text, separator)
	if _, err := rows.Read(); err != nil {
		return err
	}
	for line := above + 1; ; {
		empty, err := f.source.skipEmptyLines(text)
		if err != nil {
			return err
		}
		above += empty
		line += empty
		cells, err := rows.Read()
		syntax, broken := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongRow):
			return use(Row{Line: line + 1, Problem: errLongRow, HidesRows: true})
		case broken:
			line = above + syntax.Line
			if err := use(strayQuote(above+syntax.StartLine, line)); err != nil {
				return err
			}
			continue
		case err != nil:
			return err
		}
		line, _ = rows.FieldPos(0)
		line += above
		switch {
		case slices.ContainsFunc(cells, IsGarbled):
			return use(Row{Line: line, Problem: ErrEncoding, HidesRows: true})
		case line >= math.MaxInt32:
			return use(Row{Line: line, Problem: errLongFile, HidesRows: true})
		case slices.ContainsFunc(cells, IsFilled):
			if err := use(Row{Line: line, Size: f.source.used, Cells: cells}); err != nil {
				return err
			}
		}
	}
}

// strayQuote returns the refused row for a misplaced quotation mark, which runs from line first to last.
func strayQuote(first, last int) Row {
	if first == last {
		return Row{Line: first, Problem: errQuote}
	}
	return Row{Line: first, Problem: fmt.Errorf("a quotation mark is not properly closed, so lines %d to %d were not read", first, last), HidesRows: true}
}

// rowSource feeds the CSV reader. It turns a Macintosh file's line ends into
// line feeds, and keeps an unclosed quote from pulling a whole file into memory.
type rowSource struct {
	io.Reader
	lineEnd byte
	// used is the number of bytes read since the last row ended.
	used int
	// last is the last byte that was read.
	last byte
}

func (s *rowSource) Read(p []byte) (int, error) {
	if s.used > MaxRowSize {
		return 0, errLongRow
	}
	n, err := s.Reader.Read(p)
	s.used += n
	if s.lineEnd != '\n' {
		copy(p, bytes.ReplaceAll(p[:n], []byte{s.lineEnd}, []byte("\n")))
	}
	if n > 0 {
		s.last = p[n-1]
	}
	return n, err
}

// skipEmptyLines passes over the empty lines at the start of text, which reads from s, so that they are no part of the next row.
func (s *rowSource) skipEmptyLines(text *bufio.Reader) (lines int, err error) {
	for ; ; lines++ {
		s.used = 0
		next, err := text.Peek(2)
		if err != nil && !errors.Is(err, io.EOF) {
			return lines, err
		}
		end := bytes.IndexByte(next, '\n')
		if end < 0 || end == 1 && next[0] != '\r' {
			return lines, nil
		}
		_, _ = text.Discard(end + 1) // Those bytes are in the buffer.
	}
}

// NewCSV returns a reader of rows as people write them.
func NewCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma = separator
	rows.FieldsPerRecord = -1
	// This lets a quote follow a space. With tabs it would swallow empty cells.
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}
