package members

import (
	"slices"
	"strings"
	"unicode"

	"hustings/internal/util/table"
)

// This file tells the titles above a header from members, whom sorting a sheet can leave there.

// checkTitles refuses each of the lines above the header that may be a member, and counts the others.
func (l *List) checkTitles(lines []string, h *header) {
	apart := false
	for i, line := range slices.Backward(lines) {
		row := table.NewCSV(strings.NewReader(line), h.separator)
		row.LazyQuotes = true
		cells, err := row.Read()
		switch {
		case err != nil || !slices.ContainsFunc(cells, table.IsFilled): // With lazy quotes, only an empty line fails.
			apart = true
		case h.isSurelyMember(cells):
			l.spoil(i+1, "this looks like a member, but stands above the header on line %d: move the header to the top, or delete this row if it is a title", h.above+1)
		case !apart && h.mayBeMember(cells):
			l.spoil(i+1, "this may be a member, but stands above the header on line %d: move the header to the top, or if this is a title, put an empty row below it", h.above+1)
		default:
			h.titles++
		}
	}
}

// isSurelyMember reports whether a row has what no title has: an email address, or a member's number beside a name with none.
func (h *header) isSurelyMember(cells []string) bool {
	id, name := h.cell(cells, ID), h.text(cells, Name, FirstName, LastName)
	isNumber := strings.ContainsFunc(id, unicode.IsDigit) && !strings.ContainsAny(id, " /")
	return IsEmail(h.cell(cells, Email)) || h.mayBeMember(cells) && isNumber && !strings.ContainsFunc(name, unicode.IsDigit)
}

// mayBeMember reports whether a row has all that a member needs. Without ids, that is only a name.
func (h *header) mayBeMember(cells []string) bool {
	if h.has(ID) {
		return h.cell(cells, ID) != "" && !isLabel(h.cell(cells, ID)) && h.text(cells, Name, FirstName, LastName, Email, Address) != ""
	}
	name := h.text(cells, Name, FirstName, LastName)
	return name != "" && !isLabel(name)
}

// isLabel knows what programs write above an export, such as "Date:", "# Members" and "sep=".
func isLabel(text string) bool {
	return strings.HasPrefix(text, "# ") || strings.HasPrefix(text, "sep=") || strings.Contains(text+" ", ": ")
}

// text joins all that a row has in the columns of some fields.
func (h *header) text(cells []string, fields ...Field) string {
	var parts []string
	for _, f := range fields {
		for _, i := range h.fields[f] {
			if part := trim(cell(cells, i)); part != "" {
				parts = append(parts, part)
			}
		}
	}
	return strings.Join(parts, " ")
}
