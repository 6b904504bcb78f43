package members

import (
	"errors"
	"fmt"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Limits on a member's fields, in bytes.
const (
	maxID    = 200
	maxEmail = 254
	maxText  = 1000
)

var (
	// rounded is how a spreadsheet saves a long number whose digits it has lost.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+\d+$`)
	// formulaErrors are what a spreadsheet saves for a formula that failed.
	formulaErrors = []string{"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!"}
	totals        = []string{"total", "totals", "subtotal", "grandtotal", "sum", "count"}
)

func cell(cells []string, i int) string {
	if i < 0 || i >= len(cells) {
		return ""
	}
	return cells[i]
}

func trim(s string) string { return strings.TrimFunc(s, isBlank) }

func isFilled(cell string) bool { return trim(cell) != "" }

// splitLines returns the lines of a cell that are not empty. Any control
// character ends a line.
func splitLines(s string) []string {
	lines := strings.FieldsFunc(s, func(r rune) bool { return unicode.IsControl(r) || r == '\u2028' || r == '\u2029' })
	for i, line := range lines {
		lines[i] = trim(line)
	}
	return slices.DeleteFunc(lines, func(line string) bool { return line == "" })
}

// swallowsRows reports whether an id, name or email address runs over several
// lines with the separators of a whole row, as when two stray quotation marks pair up.
func (h *header) swallowsRows(cells []string) bool {
	return slices.ContainsFunc([]int{h.id, h.name, h.given, h.family, h.email}, func(i int) bool {
		text := trim(cell(cells, i))
		return strings.Contains(text, "\n") && strings.Count(text, string(h.separator)) >= h.width-1
	})
}

// member reads a row that is not empty.
func (h *header) member(cells []string) (Member, error) {
	m := Member{ID: trim(cell(cells, h.id)), Name: cell(cells, h.name), Email: trim(cell(cells, h.email))}
	// Exports write ="007" to keep a spreadsheet from dropping the zeros.
	if len(m.ID) >= 3 && strings.HasPrefix(m.ID, `="`) && strings.HasSuffix(m.ID, `"`) {
		m.ID = trim(m.ID[2 : len(m.ID)-1])
	}
	if !isFilled(m.Name) {
		m.Name = cell(cells, h.given) + "\n" + cell(cells, h.family)
	} else if h.given < 0 && !strings.Contains(m.Name, trim(cell(cells, h.family))) {
		m.Name += "\n" + cell(cells, h.family) // Beside a surname, "name" is the given name.
	}
	if i := strings.IndexFunc(m.Name, func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) }); i >= 0 {
		return m, fmt.Errorf("the name holds the control character %U", []rune(m.Name[i:])[0])
	}
	m.Name = strings.Join(splitLines(m.Name), " ")
	var address []string
	for _, i := range h.address {
		address = append(address, splitLines(cell(cells, i))...)
	}
	m.Address = strings.Join(address, "\n")

	switch {
	case len(cells) > h.width && slices.ContainsFunc(cells[h.width:], isFilled):
		return m, fmt.Errorf("the row has %d cells and the header has %d: put quotes around a cell that holds %q", len(cells), h.width, h.separator)
	case m.Email == "" && IsEmail(m.Name):
		return m, errors.New("the name is an email address and the email cell is empty: the cells may have shifted")
	}
	return m, m.check()
}

func (m Member) check() error {
	switch {
	case m.ID == "":
		return errors.New("the id is empty")
	case len(m.ID) > maxID || strings.ContainsFunc(m.ID, unicode.IsControl):
		return fmt.Errorf("the id %.40q must be one line of at most %d bytes", m.ID, maxID)
	case strings.Contains(m.ID, "+") && rounded.MatchString(m.ID):
		return fmt.Errorf("the id %q is a number that a spreadsheet has rounded: format the column as text and export it again", m.ID)
	case slices.Contains(formulaErrors, m.ID):
		return fmt.Errorf("the id %q is a spreadsheet's error", m.ID)
	case m.Email == "" && slices.Contains(totals, simplify(m.ID)):
		return fmt.Errorf("the row %q looks like a total and not a member: delete it", m.ID)
	case m.Name == "" && m.Email == "" && m.Address == "":
		return fmt.Errorf("the row %.40q has no name or address, so no code could reach it", m.ID)
	case len(m.Name) > maxText || len(m.Address) > maxText:
		return fmt.Errorf("the name or postal address is longer than %d bytes", maxText)
	case m.Email != "" && !IsEmail(m.Email):
		return fmt.Errorf("%.80q is not one email address such as ann@example.org: correct it, or empty the cell to send a letter", m.Email)
	}
	return nil
}

// IsEmail reports whether s is one bare email address, which can stand as it is
// in a mail's header and envelope.
func IsEmail(s string) bool {
	at := strings.LastIndexByte(s, '@')
	if at < 0 || len(s) > maxEmail || !strings.Contains(s[at:], ".") || strings.ContainsAny(s[at:], "[]") ||
		strings.ContainsFunc(s, func(r rune) bool { return isBlank(r) || unicode.IsControl(r) }) {
		return false
	}
	parsed, err := mail.ParseAddress(s)
	return err == nil && parsed.Address == s
}
