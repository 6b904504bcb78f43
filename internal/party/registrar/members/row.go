package members

import (
	"cmp"
	"errors"
	"fmt"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	sheetfile "hustings/internal/util/sheet"
	"hustings/internal/util/table"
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
	totals  = []string{"total", "totals", "subtotal", "grandtotal", "sum", "count"}

	yeses = []string{"yes", "y", "true", "t", "1", "x"}
	noes  = []string{"no", "n", "false", "f", "0"}
)

func cell(cells []string, i int) string {
	if i < 0 || i >= len(cells) {
		return ""
	}
	return cells[i]
}

func trim(s string) string { return table.Trim(s) }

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

// member reads a row that is not empty. flaw tells of a cell that it had to do without,
// which bears on how to reach the member and not on their right to vote.
func (h *header) member(cells []string, shapes []shape) (m Member, flaw, err error) {
	for i, text := range cells[:min(len(cells), len(h.columns))] {
		if h.options.Corrections {
			cells[i] = sheetfile.FromInert(text)
		}
		if table.IsFormulaError(text) && slices.Contains([]Field{Name, FirstName, LastName, Address, Language}, h.columns[i].Field) {
			cells[i], flaw = "", fmt.Errorf("%.40q is %s, which is a spreadsheet's error", h.columns[i].Heading, text)
		}
	}
	m = Member{
		ID: h.cell(cells, ID), Name: h.cell(cells, Name), Email: h.cell(cells, Email),
		Class: h.class(cells), Language: oneLine(h.cell(cells, Language)),
	}
	// Exports write ="007" to keep a spreadsheet from dropping the zeros.
	if len(m.ID) >= 3 && strings.HasPrefix(m.ID, `="`) && strings.HasSuffix(m.ID, `"`) {
		m.ID = trim(m.ID[2 : len(m.ID)-1])
	}
	if first, last := h.text(cells, FirstName), h.text(cells, LastName); m.Name == "" {
		m.Name = first + "\n" + last
	} else if !h.has(LastName) && !holdsPart(m.Name, first) {
		m.Name = first + "\n" + m.Name // Beside a first name, "name" is the surname.
	} else if !h.has(FirstName) && !holdsPart(m.Name, last) {
		m.Name += "\n" + last // Beside a surname, "name" is the given name.
	}
	if i := strings.IndexFunc(m.Name, func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) }); i >= 0 {
		flaw = fmt.Errorf("the name holds the control character %U", []rune(m.Name[i:])[0])
	}
	m.Name = oneLine(m.Name)
	var address []string
	for _, i := range h.fields[Address] {
		address = append(address, splitLines(cell(cells, i))...)
	}
	m.Address = strings.Join(address, "\n")

	noEmail := simplify(h.cell(cells, NoEmail))
	m.NoEmail = h.cell(cells, NoEmail) != "" && !slices.Contains(noes, noEmail)
	if m.NoEmail && !slices.Contains(yeses, noEmail) {
		flaw = h.refuseCell(cells, NoEmail, "write yes or no")
	}
	shifted := m.Email == "" && IsEmail(m.Name)
	if m.Email != "" && !IsEmail(m.Email) {
		m.Email, flaw = "", notEmail(m.Email)
	}
	if !h.has(ID) {
		m.ID = h.derivedID(m)
	}
	switch width := len(h.columns); {
	case len(cells) > width && slices.ContainsFunc(cells[width:], table.IsFilled):
		return m, flaw, fmt.Errorf("the row has %d cells and the header has %d: put quotes around a cell that holds %q", len(cells), width, h.separator)
	case shifted:
		return m, flaw, errors.New("the name is an email address and the email cell is empty: the cells may have shifted")
	case h.isFooter(m):
		return m, flaw, fmt.Errorf("the row %.40q looks like a footer and not a member: delete it", m.Name)
	}
	if err = m.check(); m.ID != "" && m.Name+m.Email+m.Address == "" {
		err = cmp.Or(flaw, err)
	}
	// A member who has no vote is left out whatever their other cells hold, but a row of totals has no status.
	if status := h.checkStatus(cells); status != nil && (err == nil || !errors.As(status, new(unclear))) {
		return m, flaw, status
	}
	return m, flaw, cmp.Or(h.checkVetoes(cells, shapes), err, h.checkVotes(cells))
}

// holdsPart reports whether a name has a part already. "Lee, Ann" has Ann, and "Annable" does not.
func holdsPart(name, part string) bool {
	before, after, found := strings.Cut(name, part)
	left, _ := utf8.DecodeLastRuneInString(before)
	right, _ := utf8.DecodeRuneInString(after)
	// Scripts without case often have no spaces either.
	goesOn := func(r rune) bool { return unicode.IsLower(r) || unicode.IsUpper(r) }
	return part == "" || found && !goesOn(left) && !goesOn(right) || found && strings.Contains(" "+name+" ", " "+part+" ")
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
	case table.IsFormulaError(m.ID):
		return fmt.Errorf("the id %q is a spreadsheet's error", m.ID)
	case m.Email == "" && (slices.Contains(totals, simplify(m.ID)) || strings.HasPrefix(strings.ToLower(m.ID), "total ") && !strings.ContainsFunc(m.Name+m.Address, unicode.IsLetter)):
		return fmt.Errorf("the row %q looks like a total and not a member: delete it", m.ID)
	case m.Name == "" && m.Email == "" && m.Address == "":
		return fmt.Errorf("the row %.40q has no name or address, so no code could reach it", m.ID)
	case len(m.Name) > maxText || len(m.Address) > maxText:
		return fmt.Errorf("the name or postal address is longer than %d bytes", maxText)
	case len(m.Class) > maxText || len(m.Language) > maxID:
		return fmt.Errorf("the class is longer than %d bytes, or the language than %d", maxText, maxID)
	}
	return nil
}

// notInDomains is what the grammar of mail allows after the @, and no domain's name has.
const notInDomains = "[]!#$%&'*+/=?^`{|}~"

// IsEmail reports whether s is one bare email address, which can stand as it is
// in a mail's header and envelope.
func IsEmail(s string) bool {
	at := strings.LastIndexByte(s, '@')
	if at < 0 || len(s) > maxEmail || !strings.Contains(s[at:], ".") || strings.ContainsAny(s[at:], notInDomains) ||
		strings.ContainsFunc(s, func(r rune) bool { return table.IsBlank(r) || unicode.IsControl(r) }) {
		return false
	}
	parsed, err := mail.ParseAddress(s)
	return err == nil && parsed.Address == s
}

// Readdressed returns a member with other addresses, as a person has typed them.
func (m Member) Readdressed(email, address string) (Member, error) {
	m.Email, m.Address = trim(email), strings.Join(splitLines(strings.ToValidUTF8(address, "")), "\n")
	if m.Email != "" && (!IsEmail(m.Email) || table.IsGarbled(m.Email)) {
		return m, notEmail(m.Email)
	}
	return m, m.check()
}

func notEmail(text string) error {
	return fmt.Errorf("%.80q is not one email address such as ann@example.org", text)
}
