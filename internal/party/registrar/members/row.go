package members

import (
	"errors"
	"fmt"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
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

	yeses = []string{"yes", "y", "true", "t", "1", "x"}
	noes  = []string{"no", "n", "false", "f", "0"}
	// departures are the statuses that membership systems give to those who have no vote.
	departures = strings.Fields("lapsed expired inactive resigned left former exmember expelled suspended terminated cancelled canceled " +
		"deceased dead archived deleted removed ineligible noteligible nonmember nonvoting")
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

func oneLine(s string) string { return strings.Join(splitLines(s), " ") }

// swallowsRows reports whether an id, name or email address runs over several
// lines with the separators of a whole row, as when two stray quotation marks pair up.
func (h *header) swallowsRows(cells []string) bool {
	return slices.ContainsFunc([]Field{ID, Name, FirstName, LastName, Email}, func(f Field) bool {
		text := h.cell(cells, f)
		return strings.Contains(text, "\n") && strings.Count(text, string(h.separator)) >= len(h.columns)-1
	})
}

// member reads a row that is not empty.
func (h *header) member(cells []string) (Member, error) {
	m := Member{
		ID: h.cell(cells, ID), Name: h.cell(cells, Name), Email: h.cell(cells, Email),
		Class: oneLine(h.cell(cells, Class)), Language: oneLine(h.cell(cells, Language)),
	}
	// Exports write ="007" to keep a spreadsheet from dropping the zeros.
	if len(m.ID) >= 3 && strings.HasPrefix(m.ID, `="`) && strings.HasSuffix(m.ID, `"`) {
		m.ID = trim(m.ID[2 : len(m.ID)-1])
	}
	if last := h.cell(cells, LastName); m.Name == "" {
		m.Name = h.cell(cells, FirstName) + "\n" + last
	} else if first := h.cell(cells, FirstName); !h.has(LastName) && !strings.Contains(m.Name, first) {
		m.Name = first + "\n" + m.Name // Beside a first name, "name" is the surname.
	} else if !h.has(FirstName) && !strings.Contains(m.Name, last) {
		m.Name += "\n" + last // Beside a surname, "name" is the given name.
	}
	if i := strings.IndexFunc(m.Name, func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) }); i >= 0 {
		return m, fmt.Errorf("the name holds the control character %U", []rune(m.Name[i:])[0])
	}
	m.Name = oneLine(m.Name)
	var address []string
	for _, i := range h.fields[Address] {
		address = append(address, splitLines(cell(cells, i))...)
	}
	m.Address = strings.Join(address, "\n")

	noEmail := simplify(h.cell(cells, NoEmail))
	m.NoEmail = slices.Contains(yeses, noEmail)

	switch width := len(h.columns); {
	case len(cells) > width && slices.ContainsFunc(cells[width:], isFilled):
		return m, fmt.Errorf("the row has %d cells and the header has %d: put quotes around a cell that holds %q", len(cells), width, h.separator)
	case m.Email == "" && IsEmail(m.Name):
		return m, errors.New("the name is an email address and the email cell is empty: the cells may have shifted")
	case !m.NoEmail && h.cell(cells, NoEmail) != "" && !slices.Contains(noes, noEmail):
		return m, h.refuseCell(cells, NoEmail, "write yes or no")
	}
	if err := m.check(); err != nil {
		return m, err
	}
	return m, h.checkRights(cells)
}

// checkRights refuses a row which says that its member has no vote, or more than
// one. On the roll they would have exactly one.
func (h *header) checkRights(cells []string) error {
	if status := simplify(h.cell(cells, Status)); slices.Contains(noes, status) || slices.Contains(departures, status) {
		return h.refuseCell(cells, Status, "if this member may not vote, delete the row or import with --skip-problems")
	}
	votes := h.cell(cells, Votes)
	if n, ok := parseVotes(votes); votes == "" || ok && (n == 1 || n > 1 && h.has(Class)) {
		return nil
	}
	return h.refuseCell(cells, Votes, "a member has one vote, unless the election gives their class a weight")
}

func parseVotes(text string) (float64, bool) {
	if text == "" {
		return 0, false
	}
	votes, err := strconv.ParseFloat(text, 64)
	return votes, err == nil
}

func (h *header) refuseCell(cells []string, f Field, advice string) error {
	heading := h.columns[h.column(f)].Heading
	return fmt.Errorf("%.40q is %.40q: %s; --ignore %.40q leaves the column unread", heading, h.cell(cells, f), advice, heading)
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
	case len(m.Class) > maxID || len(m.Language) > maxID:
		return fmt.Errorf("the class or language is longer than %d bytes", maxID)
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
