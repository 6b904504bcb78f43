package members

import (
	"slices"
	"strings"
	"unicode"
)

// headings lists what a column may be headed, with only its letters and digits
// kept. Where a file has columns from several groups, the first group wins.
type headings [][]string

var (
	idHeadings = headings{
		{"id"},
		{"memberid", "membernumber", "memberno", "membershipid", "membershipnumber", "membershipno", "voterid"},
	}
	nameHeadings    = headings{{"name"}, {"fullname", "membername", "votername"}}
	givenHeadings   = headings{{"firstname", "givenname", "forename"}}
	familyHeadings  = headings{{"lastname", "familyname", "surname"}}
	emailHeadings   = headings{{"email"}, {"emailaddress", "memberemail", "voteremail"}, {"mail"}}
	addressHeadings = []string{
		"address", "postaladdress", "address1", "addressline1", "street", "address2", "addressline2", "address3", "addressline3",
		"town", "city", "county", "state", "postcode", "postalcode", "zip", "zipcode", "country",
	}
)

// header says how a file's rows are laid out. A column that it lacks is -1.
type header struct {
	// above is the number of lines above the header.
	above     int
	separator rune
	// width is the number of cells in the header.
	width                          int
	id, name, given, family, email int
	address                        []int
	// twice is a heading that stands over two columns, if there is one.
	twice string
}

func simplify(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

// parseHeader returns nil unless text starts with a row that has an id column
// and a column of names or email addresses.
func parseHeader(text string, separator rune) *header {
	cells, err := newCSV(strings.NewReader(text), separator).Read()
	// UTF-16 without a mark has a zero byte beside each letter.
	if err != nil || strings.Contains(strings.Join(cells, ""), "\x00") {
		return nil
	}
	h := &header{separator: separator, width: len(cells)}
	simple := make([]string, len(cells))
	for i, cell := range cells {
		simple[i] = simplify(cell)
	}
	find := func(groups headings) int {
		for _, group := range groups {
			matches := func(s string) bool { return slices.Contains(group, s) }
			if i := slices.IndexFunc(simple, matches); i >= 0 {
				if slices.ContainsFunc(simple[i+1:], matches) {
					h.twice = cells[i]
				}
				return i
			}
		}
		return -1
	}
	h.id, h.name, h.email = find(idHeadings), find(nameHeadings), find(emailHeadings)
	h.given, h.family = find(givenHeadings), find(familyHeadings)
	if h.id < 0 || max(h.name, h.given, h.family, h.email) < 0 {
		return nil
	}
	for _, heading := range addressHeadings {
		if i := slices.Index(simple, heading); i >= 0 {
			h.address = append(h.address, i)
		}
	}
	return h
}

// findHeader returns the first header among a file's first lines, or notes why
// there is none.
func (l *List) findHeader(lines []string) *header {
	rest := strings.Join(lines, "")
	for above, line := range lines {
		for _, separator := range ",;\t|" {
			if !strings.ContainsRune(line, separator) && !strings.Contains(line, `"`) {
				continue
			}
			h := parseHeader(rest, separator)
			if h == nil {
				continue
			}
			if h.twice != "" {
				l.spoil(above+1, "two columns could be the %.40q column: rename or delete one", h.twice)
				return nil
			}
			h.above = above
			l.checkTitles(lines[:above], h)
			return h
		}
		rest = rest[len(line):]
	}
	if slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "\x00") }) {
		l.spoil(1, "the file is not UTF-8 text or UTF-16 with a byte-order mark, and may be a workbook: %s", saveAs)
	} else {
		l.spoil(1, `there is no header: one of the first rows must name the columns, as in "id,name,email"`)
	}
	return nil
}

// checkTitles looks for members above the header, where sorting a sheet can leave them.
func (l *List) checkTitles(lines []string, h *header) {
	for i, line := range lines {
		cells, err := newCSV(strings.NewReader(line), h.separator).Read()
		if err == nil && isFilled(cell(cells, h.id)) && IsEmail(trim(cell(cells, h.email))) {
			l.spoil(i+1, "this looks like a member, but stands above the header on line %d: move the header to the top", h.above+1)
		}
	}
}

// strayEmail returns the column of an email address in a file that seems to
// have none, or -1. Such a file would quietly send every member a letter.
func (h *header) strayEmail(cells []string) int {
	if h.email >= 0 {
		return -1
	}
	return slices.IndexFunc(cells, func(cell string) bool { return IsEmail(trim(cell)) })
}
