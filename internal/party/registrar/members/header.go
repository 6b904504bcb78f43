package members

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/internal/util/table"
)

// header says how a file's rows are laid out.
type header struct {
	// above is the number of lines above the header, and titles that of those which were skipped and are not empty.
	above, titles int
	separator     rune
	columns       []Column
	// fields holds the indexes of each field's columns.
	fields map[Field][]int
	// doubt says why the columns cannot be used as they are.
	doubt error
	// emails counts the rows with each email address, if the file has no ids.
	emails map[Key]int

	// watched holds the indexes of the columns that are neither read nor expressly ignored.
	watched []int
	today   day

	options *Options
	// stored holds a workbook's numbers and unsaved formulas, by line.
	stored map[int][]table.Cell
}

func (h *header) has(fields ...Field) bool {
	return slices.ContainsFunc(fields, func(f Field) bool { return len(h.fields[f]) > 0 })
}

// column returns the index of a field's column, or -1.
func (h *header) column(f Field) int {
	if columns := h.fields[f]; len(columns) > 0 {
		return columns[0]
	}
	return -1
}

// cell returns a field's cell in a row, trimmed, or nothing.
func (h *header) cell(cells []string, f Field) string { return trim(cell(cells, h.column(f))) }

// parseHeader reads the first row of text as a header, if it can be one.
func parseHeader(text string, separator rune, o *Options) *header {
	rows := table.NewCSV(strings.NewReader(text), separator)
	cells, err := rows.Read()
	// UTF-16 without a mark has a zero byte beside each letter.
	if err != nil || len(cells) < 2 || len(cells) > table.MaxColumns || strings.Contains(strings.Join(cells, ""), "\x00") {
		return nil
	}
	h := &header{separator: separator, fields: map[Field][]int{}, today: dayOf(time.Now())}
	for i, cell := range cells {
		h.columns = append(h.columns, newColumn(oneLine(cell), i))
	}
	h.options = h.withAnswers(*o)
	h.doubt = cmp.Or(h.assignColumns(h.options), h.checkLineBreaks(cells), h.checkNoListing(), h.checkWholeDetails())
	if h.doubt != nil || h.lack() != nil {
		return h
	}
	h.doubt = h.assignAnswers(func() (first [][]string) {
		// The text ends anywhere, and a broken row is refused later.
		for cells, err := rows.Read(); err == nil; cells, err = rows.Read() {
			first = append(first, cells)
		}
		return first
	})
	return h
}

// lack says which of the needed columns the header lacks, if any.
func (h *header) lack() error {
	switch canDerive := h.has(Name, FirstName, LastName) && h.has(Email, Address) && !h.options.Corrections; {
	case !h.has(ID) && !canDerive:
		return fmt.Errorf("no id column was found among the headings %s: %s, or add a column headed id", h.listHeadings(), nameIt(ID))
	case !h.has(Name, FirstName, LastName, Email) && (!h.options.Corrections || !h.has(Address)):
		return fmt.Errorf("no column of names or email addresses was found among the headings %s: correct the heading, or %s", h.listHeadings(), nameIt(Email))
	}
	return nil
}

// findHeader returns the first header among a file's first lines, or notes why
// there is none.
func (l *List) findHeader(file *table.File, o *Options) *header {
	lines := file.Head
	rest := strings.Join(lines, "")
	var likeliest *header
	for above, line := range lines {
		for _, separator := range table.Separators {
			if !strings.ContainsRune(line, separator) && !strings.Contains(line, `"`) {
				continue
			}
			h := parseHeader(rest, separator, o)
			if h == nil || len(h.fields) == 0 {
				continue
			}
			h.above = above
			switch lacks := h.lack() != nil; {
			case !lacks && h.doubt == nil:
				l.checkTitles(lines[:above], h)
				return h
			case !lacks:
				l.spoil(above+1, "%v", h.doubt)
				return nil
			case likeliest == nil || len(h.fields) > len(likeliest.fields):
				likeliest = h
			}
		}
		rest = rest[len(line):]
	}
	switch garbled := slices.IndexFunc(lines, table.IsGarbled); {
	case file.IsBinary():
		l.spoil(1, "%v", table.ErrNotText)
	case garbled >= 0 && (likeliest == nil || garbled <= likeliest.above):
		l.spoil(garbled+1, "%v", errEncoding)
	case likeliest != nil:
		l.spoil(likeliest.above+1, "%v", cmp.Or(likeliest.doubt, likeliest.lack()))
	default:
		l.spoil(1, `there is no header that is known: one of the first rows must name the columns, as in "id,name,email"; `+
			`for other headings give --column "id=HEADING" --column "name=HEADING"`)
	}
	return nil
}

// repeats reports whether a row is the header again, as where two files were joined.
func (h *header) repeats(cells []string) bool {
	same := func(f Field) bool {
		return h.has(f) && strings.EqualFold(h.cell(cells, f), h.columns[h.column(f)].Heading)
	}
	return same(ID) && slices.ContainsFunc([]Field{Name, FirstName, LastName, Email}, same)
}

// strayEmail returns the index of an unread column that holds an email address,
// or -1. Its member would quietly get a letter and no mail.
func (h *header) strayEmail(cells []string) int {
	for i, c := range h.columns {
		if (c.Field == "" && !c.told || c.Field == Address) && IsEmail(trim(cell(cells, i))) {
			return i
		}
	}
	return -1
}
