package members

import (
	"fmt"
	"strings"
)

// This file reads the columns that choose a member's constituencies. Their cells together stand for the member's class.

// cellMark goes before each such cell. No class's id or title has it.
const cellMark = "\x1e"

// ClassOf returns the class that a list gives to a member with some constituencies, one for each column.
func ClassOf(constituencies []string) string {
	return cellMark + strings.Join(constituencies, cellMark)
}

// ConstituenciesOf is the inverse of ClassOf.
func ConstituenciesOf(class string) []string { return strings.Split(class, cellMark)[1:] }

// assignConstituencies reads as the class the columns with some headings, unless the options have named others. A list may
// lack them all. Such a column may have a second use, as a town does in an address.
func (h *header) assignConstituencies(headings []string) error {
	if told := len(h.fields[Class]); told > 0 {
		if want := max(1, len(headings)); told != want {
			return fmt.Errorf("--column names %d columns for the class, and this election has %d", told, want)
		}
		return nil
	}
	var missing []string
	for _, heading := range headings {
		i := h.find(heading)
		switch {
		case i < 0:
			missing = append(missing, heading)
			continue
		case h.count(heading) > 1:
			return fmt.Errorf("two columns are headed %.40q, which chooses constituencies: delete one", heading)
		case h.columns[i].Field == "": // It is read even if someone has answered that it should be ignored.
			h.columns[i].Field, h.columns[i].told = Class, false
		}
		h.columns[i].choosesConstituency = true
		h.fields[Class] = append(h.fields[Class], i)
	}
	if missing != nil && h.has(Class) {
		return fmt.Errorf("no column is headed %.40q, which chooses constituencies: the headings are %s", missing[0], h.listHeadings())
	}
	return nil
}

// count is the number of columns with a heading.
func (h *header) count(heading string) (n int) {
	for _, c := range h.columns {
		if c.key == keyOfHeading(heading) {
			n++
		}
	}
	return n
}

// class returns a row's class as it is written.
func (h *header) class(cells []string) string {
	if h.options.Constituencies == nil || !h.has(Class) {
		return oneLine(h.cell(cells, Class))
	}
	names := make([]string, len(h.fields[Class]))
	for n, i := range h.fields[Class] {
		names[n] = oneLine(cell(cells, i))
	}
	return ClassOf(names)
}
