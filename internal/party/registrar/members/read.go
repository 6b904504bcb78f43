package members

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"

	"hustings/internal/util/parallel"
	"hustings/internal/util/spill"
	"hustings/internal/util/table"
)

const (
	// batchSize is the most rows that are parsed together. A batch also ends after table.MaxRowSize bytes.
	batchSize = 16384
	// maxTroubles is the most rows with a problem, a warning or a lookalike, since those are kept in memory.
	maxTroubles = 3_000_000
)

var (
	errNeedsIDs = fmt.Errorf("a list of more than %d rows needs ids: %s, or add a column headed id", maxDerivedIDs, nameIt(ID))
	errTroubles = fmt.Errorf("more than %d rows have a problem, a warning or a likely duplicate, so the rest were not checked", maxTroubles)
	errEncoding = fmt.Errorf("%w: give its encoding, as in --encoding windows-1252 for Excel's plain CSV in western Europe and the Americas, or %s", table.ErrEncoding, table.SaveAs)
)

// Options says what a file cannot say of itself. The zero value suits most files.
type Options struct {
	// Columns names columns by their headings. One with no Field is ignored.
	Columns []Column
	// Constituencies holds the headings of the columns that choose a member's constituencies. Together they take the place of the class.
	Constituencies []string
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
	// Accepted says that the whole list has been read and accepted before. A row that Eligible leaves out is then not checked again.
	Accepted bool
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
	file, err := table.Open(r, table.Options{Encoding: o.Encoding, Sheet: o.Sheet, SheetAdvice: "name one with --sheet"})
	if errors.Is(err, table.ErrWorkbook) {
		l.spoil(1, "%v", err)
		return l, nil
	} else if err != nil {
		return nil, err
	}
	return l.readTable(file, &o)
}

func (l *List) readTable(file *table.File, o *Options) (*List, error) {
	h := l.findHeader(file, o)
	if h == nil {
		return l, nil
	}
	l.header = h
	l.Columns = h.columns
	l.surveys, l.marks = make([]survey, len(h.columns)), make([]marks, len(h.columns))
	h.stored = file.Stored
	err := l.readRows(file, h)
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
	if !file.EndsInLineEnd() {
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
func (l *List) readRows(file *table.File, h *header) error {
	var parsing, adding errgroup.Group
	err := h.splitRows(file, func(batch []parsedRow) error {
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
		seen := map[choice]bool{}
		for i := lo; i < hi; i++ {
			h.parse(&batch[i], seen)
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

// splitRows gives the rows' cells to use, in batches.
func (h *header) splitRows(file *table.File, use func([]parsedRow) error) error {
	var batch []parsedRow
	size := 0
	err := file.Rows(h.above, h.separator, func(r table.Row) (err error) {
		if errors.Is(r.Problem, table.ErrEncoding) {
			r.Problem = errEncoding
		}
		batch = append(batch, parsedRow{line: r.Line, cells: r.Cells, problem: r.Problem, hidesRows: r.HidesRows})
		size += r.Size + len(h.watched)
		if h.has(ID) && (len(batch) == batchSize || size > table.MaxRowSize) {
			err = use(batch)
			batch = make([]parsedRow, 0, batchSize)
			size = 0
		} else if len(batch) > maxDerivedIDs {
			batch = []parsedRow{{line: r.Line, problem: errNeedsIDs, hidesRows: true}}
			return errNeedsIDs
		}
		return err
	})
	if err != nil && !errors.Is(err, errNeedsIDs) {
		return err
	}
	return use(batch)
}

// parse fills in the rest of a row that has cells. seen is for isOutside.
func (h *header) parse(r *parsedRow, seen map[choice]bool) {
	r.strayEmail = -1
	if r.cells == nil {
		return
	}
	if err := h.undress(r.cells, h.stored[r.line]); err != nil {
		r.problem = err
		r.hidesRows = true
		return
	}
	if h.options.Accepted && h.isOutside(r.cells, seen) {
		r.problem = errVetoed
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
