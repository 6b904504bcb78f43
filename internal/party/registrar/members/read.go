package members

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// headSize is how far into a file its header may be.
	headSize = 64 << 10
	// maxRowSize is about the most bytes in a row.
	maxRowSize = 1 << 20

	saveAs = `save it from the spreadsheet as "CSV UTF-8"`
)

var errLongRow = errors.New("row too long")

// ReadFile is Read for the file at path.
func ReadFile(path string) (*List, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return Read(f)
}

// Read reads a member list. It fails only if r does: whatever is wrong with the
// content is among the list's problems.
func Read(r io.Reader) (*List, error) {
	l := &List{index: map[Key]int32{}}
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), headSize)
	head, err := text.Peek(headSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	source := &rowSource{Reader: text, lineEnd: '\n'}
	if bytes.Count(head, []byte("\r")) > bytes.Count(head, []byte("\n")) &&
		!bytes.Contains(head, []byte("\r\n")) {
		source.lineEnd = '\r'
	}
	lines := strings.SplitAfter(strings.ReplaceAll(string(head), string(source.lineEnd), "\n"), "\n")
	h := l.findHeader(lines)
	if h == nil {
		return l, nil
	}
	l.header = h
	if _, err := text.Discard(len(strings.Join(lines[:h.above], ""))); err != nil {
		return nil, err
	}
	if err := l.readRows(source, h); err != nil {
		return nil, err
	}
	if l.Len() == 0 && len(l.Problems) == 0 {
		l.spoil(h.above+1, "there are no members below the header")
	}
	return l, nil
}

// rowSource feeds the CSV reader. It turns a Macintosh file's line ends into
// line feeds, and keeps an unclosed quote from pulling a whole file into memory.
type rowSource struct {
	io.Reader
	lineEnd byte
	// used is the number of bytes read since the last row ended.
	used int
}

func (s *rowSource) Read(p []byte) (int, error) {
	if s.used > maxRowSize {
		return 0, errLongRow
	}
	n, err := s.Reader.Read(p)
	s.used += n
	if s.lineEnd != '\n' {
		copy(p, bytes.ReplaceAll(p[:n], []byte{s.lineEnd}, []byte("\n")))
	}
	return n, err
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	// This lets a quote follow a space. With tabs it would swallow empty cells.
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}

// readRows reads the header again, and then each row.
func (l *List) readRows(source *rowSource, h *header) error {
	rows := newCSV(source, h.separator)
	if _, err := rows.Read(); err != nil {
		return err
	}
	for line := h.above + 1; ; {
		source.used = 0
		cells, err := rows.Read()
		syntax, broken := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongRow):
			l.spoil(line+1, "a row from here on is longer than %d MiB: look for a quotation mark that is never closed", maxRowSize>>20)
			return nil
		case broken:
			line = h.above + syntax.Line
			l.refuseQuote(h.above+syntax.StartLine, line)
			continue
		case err != nil:
			return err
		}
		line, _ = rows.FieldPos(0)
		line += h.above
		if slices.ContainsFunc(cells, isGarbled) {
			l.refuseEncoding(line)
			return nil
		}
		if !slices.ContainsFunc(cells, isFilled) {
			continue
		}
		if column := h.strayEmail(cells); column >= 0 {
			l.spoil(line, `column %d holds an email address, but no column is headed "email": rename it`, column+1)
			return nil
		}
		if h.swallowsRows(cells) {
			l.spoil(line, "a cell runs over several lines that look like other rows: look for a stray quotation mark")
		} else if m, err := h.member(cells); err != nil {
			l.refuse(line, "%v", err)
		} else {
			l.add(line, m)
		}
	}
}

func (l *List) refuseQuote(first, last int) {
	if first == last {
		l.refuse(first, `a quotation mark is out of place: put the whole cell in quotes and double each one inside, as in "Ann ""Nan"" Lee"`)
	} else {
		l.spoil(first, "a quotation mark is not properly closed, so lines %d to %d were not read", first, last)
	}
}

// isGarbled also finds the replacement character, which a wrong conversion leaves.
func isGarbled(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }

func (l *List) refuseEncoding(line int) {
	l.spoil(line, "the text is not UTF-8 or marked UTF-16, and may be in an older encoding such as Windows-1252: %s", saveAs)
}
