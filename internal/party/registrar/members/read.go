package members

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hustings/internal/util/parallel"
	"hustings/internal/util/spill"
)

const (
	// headSize is how far into a file its header may be.
	headSize = 64 << 10
	// maxRowSize is about the most bytes in a row.
	maxRowSize = 1 << 20
	// batchSize is the most rows that are parsed together. A batch also ends after maxRowSize bytes.
	batchSize = 16384
	// maxTroubles is the most rows with a problem, a warning or a lookalike, since those are kept in memory.
	maxTroubles = 3_000_000

	saveAs = `save it from the spreadsheet as "CSV UTF-8"`
)

var (
	errLongRow  = fmt.Errorf("a row from here on is longer than %d MiB: look for a quotation mark that is never closed", maxRowSize>>20)
	errNeedsIDs = fmt.Errorf("a list of more than %d rows needs ids: %s, or add a column headed id", maxDerivedIDs, nameIt(ID))
	errTroubles = fmt.Errorf("more than %d rows have a problem, a warning or a likely duplicate, so the rest were not checked", maxTroubles)
	errLongFile = fmt.Errorf("a list has at most %d lines", math.MaxInt32)
	errQuote    = errors.New(`a quotation mark is out of place: put the whole cell in quotes and double each one inside, as in "Ann ""Nan"" Lee"`)
	errEncoding = errors.New("the text is not UTF-8 or marked UTF-16, or has lost a character: give its encoding, " +
		"as in --encoding windows-1252 for Excel's plain CSV in western Europe and the Americas, or " + saveAs)
)

// Options says what a file cannot say of itself. The zero value suits most files.
type Options struct {
	// Columns names columns by their headings. One with no Field is ignored.
	Columns []Column
	// Encoding is that of a CSV file with no byte-order mark. If nil, it is UTF-8.
	Encoding encoding.Encoding
	// Sheet is the sheet to read from a workbook that has several.
	Sheet string
	// Eligible, if not nil, names the statuses that may vote. Rows with any other are left out.
	// An item such as "Paid=yes" does the same for the column with that heading.
	Eligible []string
	// LeaveOut names columns beside the status. A row is left out if one of them marks its member, or has a date that has passed.
	LeaveOut []string
	// Answers holds those that an earlier list was read with.
	Answers []Answer
	// Ask, if not nil, lets ReadFile have a person answer the list's questions.
	Ask func(Question) (Answer, error)
	// Multiline names the columns whose cells may have line breaks. It needs Members, the number of members that the list must have.
	Multiline []string
	Members   int
	// Shared holds the email addresses that any number of members may have.
	Shared []string
	// Corrections reads a list of corrections, which gives nobody a vote. It may be a listing of the roll.
	Corrections bool
	// Lenient loads a member whose only fault is in how to reach them, with a warning
	// and without the faulty cell. They then get a letter.
	Lenient bool
	// Scratch is the folder on whose disk a long list is kept, sealed and with no name. The default is the working folder.
	Scratch string

	// worded is that of an earlier reading of the same file.
	worded []string
}

// ReadFile is Read for the file at path. It reads that again after each answer that changes who the members are.
func ReadFile(path string, o Options) (*List, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for {
		l, err := Read(f, o)
		switch {
		case err != nil:
			return nil, err
		case l.worded != nil:
			o.worded = slices.Concat(o.worded, l.worded)
		case o.Ask == nil || len(l.Questions) == 0:
			return l, nil
		default:
			o, err = l.answer(o)
		}
		l.Drop()
		if err != nil {
			return nil, err
		}
		if _, err := f.Seek(0, io.SeekStart); err != nil {
			return nil, fmt.Errorf("the list must be read twice, so save it as a file: %w", err)
		}
	}
}

// Read reads a member list in CSV or .xlsx. It fails only if r or the disk does: whatever is
// wrong with the content is among the list's problems.
func Read(r io.Reader, o Options) (*List, error) {
	l := &List{
		rows: spill.NewSorter(o.Scratch), likenesses: spill.NewSorter(o.Scratch), mailboxes: spill.NewSorter(o.Scratch),
		scratch: o.Scratch, refused: map[int]bool{}, classes: map[string]string{},
		voting: statuses{}, notVoting: statuses{}, Weights: map[Weight]int{}, skipped: map[Key]bool{},
	}
	defer func() {
		l.likenesses.Drop()
		l.likenesses = nil
		l.mailboxes.Drop()
		l.mailboxes = nil
	}()
	file := bufio.NewReader(r)
	if magic, err := file.Peek(len(zipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) != zipMagic {
		return l.readCSV(file, nil, &o)
	}
	workbook, err := io.ReadAll(io.LimitReader(file, maxWorkbookSize+1))
	if err != nil {
		return nil, err
	}
	sheet, err := readWorkbook(workbook, o.Sheet)
	if err != nil {
		l.spoil(1, "the workbook cannot be read: %v; or %s", err, saveAs)
		return l, nil
	}
	o.Encoding = nil
	return l.readCSV(bytes.NewReader(sheet.text), sheet.stored, &o)
}

func (l *List) readCSV(r io.Reader, stored map[int][]storedCell, o *Options) (*List, error) {
	decoder := unicode.BOMOverride(cmp.Or(o.Encoding, encoding.Nop).NewDecoder())
	text := bufio.NewReaderSize(transform.NewReader(r, decoder), headSize)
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
	h := l.findHeader(lines, o)
	if h == nil {
		return l, nil
	}
	l.header = h
	l.Columns = h.columns
	l.surveys, l.marks = make([]survey, len(h.columns)), make([]marks, len(h.columns))
	h.stored = stored
	if _, err := text.Discard(len(strings.Join(lines[:h.above], ""))); err != nil {
		return nil, err
	}
	err = l.readRows(source, h)
	if err == nil {
		err = l.refuseRepeats()
	}
	if errors.Is(err, errTroubles) {
		l.spoil(h.above+1, "%v", err)
		return l, nil
	} else if err != nil {
		return nil, err
	}
	if err := l.refuseSharedMailboxes(); err != nil {
		return nil, err
	}
	if source.last != '\n' {
		l.judgeEnd()
	}
	l.raiseQuestions()
	l.askAboutAbsentColumns()
	slices.SortStableFunc(l.Warnings, func(a, b Problem) int { return cmp.Compare(a.Line, b.Line) })
	l.judgeStrayEmails()
	l.judgeStatuses()
	l.judgeNumber()
	if l.Len() == 0 && len(l.Problems) == 0 {
		l.spoil(h.above+1, "there are no members below the header who may vote")
	}
	slices.SortStableFunc(l.Problems, func(a, b Problem) int { return cmp.Compare(a.Line, b.Line) })
	return l, nil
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
	if s.used > maxRowSize {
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

func newCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma = separator
	rows.FieldsPerRecord = -1
	// This lets a quote follow a space. With tabs it would swallow empty cells.
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}

// A parsedRow is all that one row of the file says by itself.
type parsedRow struct {
	line  int
	cells []string
	// problem says why the row is refused, and hidesRows that other rows may be lost in it.
	problem   error
	hidesRows bool
	// flaw says which cell a loaded row has lost.
	flaw error

	// shapes holds those of the watched columns' cells.
	shapes     []shape
	member     Member
	record     record
	likenesses []likeness
	// strayEmail is the unread column that holds the row's only email address, or -1.
	strayEmail int
}

// readRows adds the rows to the list in the file's order. While one batch is added, the next is parsed on all cores, and a third is read.
func (l *List) readRows(source *rowSource, h *header) error {
	var parsing, adding errgroup.Group
	err := h.splitRows(source, func(batch []parsedRow) error {
		if err := parsing.Wait(); err != nil {
			return err
		}
		parsing.Go(func() error {
			h.parseAll(batch)
			if err := adding.Wait(); err != nil {
				return err
			}
			adding.Go(func() error { return l.addRows(batch) })
			return nil
		})
		return nil
	})
	return cmp.Or(err, parsing.Wait(), adding.Wait())
}

func (h *header) parseAll(batch []parsedRow) {
	if !h.has(ID) {
		h.noteSharedEmails(batch)
	}
	parallel.Do(len(batch), batchSize/16, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			h.parse(&batch[i])
		}
	})
}

func (l *List) addRows(batch []parsedRow) error {
	for i := range batch {
		if err := l.addRow(&batch[i]); err != nil {
			return err
		}
	}
	if len(l.Problems)+len(l.Warnings) > maxTroubles {
		return errTroubles
	}
	return nil
}

// splitRows reads the header again, and then gives the rows' cells to use, in batches.
func (h *header) splitRows(source *rowSource, use func([]parsedRow) error) error {
	// The CSV reader takes this buffer for its own, and counts only the lines that it reads itself.
	text, above := bufio.NewReader(source), h.above
	rows := newCSV(text, h.separator)
	if _, err := rows.Read(); err != nil {
		return err
	}
	var batch []parsedRow
	for line, size := above+1, 0; ; size += source.used + len(h.watched) {
		if h.has(ID) && (len(batch) == batchSize || size > maxRowSize) {
			if err := use(batch); err != nil {
				return err
			}
			batch = make([]parsedRow, 0, batchSize)
			size = 0
		} else if len(batch) > maxDerivedIDs {
			return use([]parsedRow{{line: line, problem: errNeedsIDs, hidesRows: true}})
		}
		empty, err := source.skipEmptyLines(text)
		if err != nil {
			return err
		}
		above += empty
		line += empty
		cells, err := rows.Read()
		syntax, broken := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF):
			return use(batch)
		case errors.Is(err, errLongRow):
			return use(append(batch, parsedRow{line: line + 1, problem: errLongRow, hidesRows: true}))
		case broken:
			line = above + syntax.Line
			batch = append(batch, strayQuote(above+syntax.StartLine, line))
			continue
		case err != nil:
			return err
		}
		line, _ = rows.FieldPos(0)
		line += above
		if slices.ContainsFunc(cells, isGarbled) {
			return use(append(batch, parsedRow{line: line, problem: errEncoding, hidesRows: true}))
		}
		if line >= math.MaxInt32 {
			return use(append(batch, parsedRow{line: line, problem: errLongFile, hidesRows: true}))
		}
		if slices.ContainsFunc(cells, isFilled) {
			batch = append(batch, parsedRow{line: line, cells: cells})
		}
	}
}

// parse fills in the rest of a row that has cells.
func (h *header) parse(r *parsedRow) {
	r.strayEmail = -1
	if r.cells == nil {
		return
	}
	if err := h.undress(r.cells, h.stored[r.line]); err != nil {
		r.problem = err
		r.hidesRows = true
		return
	}
	r.shapes = make([]shape, len(h.watched))
	for n, i := range h.watched {
		r.shapes[n] = shapeOf(trim(cell(r.cells, i)), h.today)
	}
	r.member, r.flaw, r.problem = h.member(r.cells, r.shapes)
	if r.problem == nil && r.flaw != nil && !h.options.Lenient {
		r.problem = fmt.Errorf("%w: correct it, or give --skip-problems to keep the member without that cell", r.flaw)
	}
	_, r.hidesRows = errors.AsType[unclear](r.problem)
	switch doubt := cmp.Or(h.checkLineBreaks(r.cells), h.checkNoOldListing(r.cells)); {
	case doubt != nil:
		r.problem = doubt
		r.hidesRows = true
	case h.repeats(r.cells):
		r.problem = errors.New("the header is repeated here: delete this row")
		r.hidesRows = false
	case r.problem == nil:
		m := Listed{Row: r.member.Row(), Line: r.line, IsDistinct: h.has(Distinct) && slices.Contains(yeses, simplify(h.cell(r.cells, Distinct)))}
		status := h.cell(r.cells, Status)
		r.record = appendRecord(make([]byte, 0, rowAt+len(m.Row)+1+len(status)), KeyOf(r.member.ID), m, status)
		r.likenesses = r.member.likenesses()
	}
	if r.member.Email == "" && r.flaw == nil {
		r.strayEmail = h.strayEmail(r.cells)
	}
}

func (l *List) addRow(r *parsedRow) error {
	l.ends.note(l.header, r)
	if isVetoed := errors.Is(r.problem, errVetoed); r.problem == nil || isVetoed || errors.As(r.problem, new(noVote)) || errors.As(r.problem, new(unclear)) {
		l.survey(r, isVetoed)
	}
	switch {
	case errors.Is(r.problem, errLeftOut):
		l.notVoting.add(l.header.cell(r.cells, Status))
	case errors.Is(r.problem, errVetoed):
		l.vetoed++
	case r.problem != nil:
		if !errors.As(r.problem, new(noVote)) {
			l.skipped[KeyOf(r.member.ID)] = true
		}
		l.Problems.Add(r.line, "%v", r.problem)
		l.Partial = l.Partial || r.hidesRows
		if status := l.header.cell(r.cells, Status); meansNoVote(status) {
			l.notVoting.add(status)
		}
	default:
		if err := errors.Join(l.add(r), l.addMailbox(r)); err != nil {
			return err
		}
		l.noteRights(r.line, r.member, r.cells)
		if r.flaw != nil {
			l.Warnings.Add(r.line, "%v: member %q stays without that cell, and gets a letter if they have no email address left", r.flaw, r.member.ID)
		}
		if strings.ContainsAny(r.member.Email, "’‘") {
			l.Warnings.Add(r.line, "%.80q has a curly apostrophe, as word processors write it: ' is probably meant, and mail to this address would fail", r.member.Email)
		}
		if l.header.mayBeFooter(r.member) {
			l.Warnings.Add(r.line, "%.40q has no address, and gets a vote and a letter: delete the row if it is no member", r.member.Name)
		}
	}
	if r.member.Email != "" {
		l.strays.anyRead = true
	} else if r.strayEmail >= 0 {
		l.strays.rows++
		if l.strays.rows == 1 {
			l.strays.line = r.line
			l.strays.column = r.strayEmail
		}
	}
	return nil
}

// strayEmails tells of the rows whose only email address is in a column that is not read.
type strayEmails struct {
	// line and column locate the first.
	rows, line, column int
	// anyRead says that the email column holds something in some row.
	anyRead bool
}

func (l *List) judgeStrayEmails() {
	s, h := l.strays, l.header
	if s.rows == 0 {
		return
	}
	heading := h.columns[s.column].Heading
	where := fmt.Sprintf("column %d, %.40q, holds email addresses", s.column+1, heading)
	fix := fmt.Sprintf("give --column %.50q, or --ignore %.40q to send letters", "email="+heading, heading)
	switch {
	case s.anyRead:
		l.Warnings.Add(s.line, "%s that are not used, and %d members who have no other will get letters", where, s.rows)
	case h.has(Email):
		l.spoil(s.line, "%s, and %.40q holds none: %s", where, h.columns[h.column(Email)].Heading, fix)
	default:
		l.spoil(s.line, `%s, but no column is headed "email": %s`, where, fix)
	}
}

// strayQuote returns the refused row for a misplaced quotation mark, which runs from line first to last.
func strayQuote(first, last int) parsedRow {
	if first == last {
		return parsedRow{line: first, problem: errQuote}
	}
	return parsedRow{line: first, problem: fmt.Errorf("a quotation mark is not properly closed, so lines %d to %d were not read", first, last), hidesRows: true}
}

// isGarbled also finds the replacement character, which a wrong conversion leaves.
func isGarbled(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }
