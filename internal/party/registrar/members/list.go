// Package members reads a member list as spreadsheets save it.
//
// Each row below the header that is not empty is either loaded once, named by a Problem,
// or left out as the options say. Ids are text: 007 and 7 are two members. Two ids that differ only
// in case or spaces are one id, so the later row is refused.
package members

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/util/spill"
	"hustings/internal/util/table"
)

// Member is one row of a list. Only ID is never empty. No field holds a control
// character, but for the line feeds between the lines of Address.
type Member struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	Email string `json:"email"`
	// Address is the postal address.
	Address string `json:"-"`
	// Class is the id of the member's class, if the election has classes.
	Class string `json:"class,omitempty"`
	// Language is a tag or a name, as the list gives it.
	Language string `json:"language,omitempty"`
	// NoEmail says that the member wants no mail, even if they have an address.
	NoEmail bool `json:"no_email,omitempty"`
}

// Mailbox returns the address to which the member may be mailed, or nothing.
func (m Member) Mailbox() string {
	if m.NoEmail {
		return ""
	}
	return m.Email
}

// Describe gives a member's name and addresses on one line, for a person to recognise them by.
func (m Member) Describe() string {
	return strings.Join(splitLines(m.Name+"\n"+m.Email+"\n"+m.Address), ", ")
}

// Row is a Member packed into one line of text, to save memory: the id, the name, the
// email address and the lines of the postal address, separated by tabs. If any is set,
// the class, the language and a mark for no email follow, each after a unit separator.
// Rows sort by id.
type Row string

const unitSeparator = "\x1f"

// Row packs a member.
func (m Member) Row() Row {
	rest := ""
	if m.Class != "" || m.Language != "" || m.NoEmail {
		rest = unitSeparator + m.Class + unitSeparator + m.Language
	}
	if m.NoEmail {
		rest += unitSeparator
	}
	return Row(m.ID + "\t" + m.Name + "\t" + m.Email + "\t" + strings.ReplaceAll(m.Address, "\n", "\t") + rest)
}

// Member unpacks a row.
func (r Row) Member() (m Member) {
	rest := string(r)
	m.ID, rest, _ = strings.Cut(rest, "\t")
	m.Name, rest, _ = strings.Cut(rest, "\t")
	m.Email, rest, _ = strings.Cut(rest, "\t")
	m.Address, rest, _ = strings.Cut(rest, unitSeparator)
	m.Address = strings.ReplaceAll(m.Address, "\t", "\n")
	m.Class, rest, _ = strings.Cut(rest, unitSeparator)
	m.Language, _, m.NoEmail = strings.Cut(rest, unitSeparator)
	return m
}

// ID returns the member's id.
func (r Row) ID() string {
	id, _, _ := strings.Cut(string(r), "\t")
	return id
}

// Class returns the member's class.
func (r Row) Class() string {
	_, rest, _ := strings.Cut(string(r), unitSeparator)
	class, _, _ := strings.Cut(rest, unitSeparator)
	return class
}

// Key is what two ids share if they differ only in case, spaces, or the way
// that Unicode spells a character.
type Key [16]byte

// KeyOf returns the key of an id.
func KeyOf(id string) Key {
	sum := sha256.Sum256(table.AppendFolded(make([]byte, 0, 128), id))
	return Key(sum[:])
}

// Problem is a reason why a row, or the whole file, was refused.
type Problem struct {
	// Line counts from 1, as a text editor does.
	Line    int    `json:"line"`
	Message string `json:"message"`
}

func (p Problem) String() string { return fmt.Sprintf("line %d: %s", p.Line, p.Message) }

// Problems is an error that lists what was refused.
type Problems []Problem

// Error shows the first few problems.
func (ps Problems) Error() string {
	const shown = 20
	lines := ps.Grouped()
	text := "the member list has problems:\n  " + strings.Join(lines[:min(len(lines), shown)], "\n  ")
	if len(lines) > shown {
		text += fmt.Sprintf("\n  and %d more", len(lines)-shown)
	}
	return text
}

// Grouped returns a line of text for each message, however many of the file's lines have it.
func (ps Problems) Grouped() (lines []string) {
	repeats := map[string]int{}
	for _, p := range ps {
		repeats[p.Message]++
	}
	for _, p := range ps {
		switch n := repeats[p.Message]; {
		case n == 1:
			lines = append(lines, p.String())
		case n > 1:
			lines = append(lines, fmt.Sprintf("%s (and on %d later lines)", p, n-1))
		}
		delete(repeats, p.Message)
	}
	return lines
}

// Add notes a problem.
func (ps *Problems) Add(line int, format string, args ...any) {
	*ps = append(*ps, Problem{line, fmt.Sprintf(format, args...)})
}

// Err puts the problems in the order of their lines, and returns them, or nil if there are none.
func (ps Problems) Err() error {
	if len(ps) == 0 {
		return nil
	}
	slices.SortStableFunc(ps, func(a, b Problem) int { return cmp.Compare(a.Line, b.Line) })
	return ps
}

// List is the members that a file holds. Only its problems and warnings stay in memory.
type List struct {
	Problems Problems
	// Partial says that a problem cannot be skipped, since nobody can tell who the members are without it.
	Partial bool
	// Questions must all be answered before the list is used.
	Questions Questions
	// Warnings tell of rows that were loaded, but that a person should look at.
	Warnings Problems
	// Columns says what became of each of the file's columns.
	Columns []Column
	// Weights holds the first line of each pair of a class and a number of votes.
	Weights map[Weight]int

	header *header
	strays strayEmails
	// skipped holds the ids of the rows that were refused for how they are written.
	skipped map[Key]bool
	// rows holds a record for each row that is sound by itself, and refused the lines of those that are no members after all.
	rows    *spill.Sorter
	refused map[int]bool
	// likenesses holds those of the rows, until the duplicates have been found.
	likenesses *spill.Sorter
	// mailboxes and ends are needed only while the file is read.
	mailboxes *spill.Sorter
	ends      rowEnds
	scratch   string
	firstLine int
	// classes holds what SpellClass was given.
	classes map[string]string
	// vetoed counts the rows that another column than the status has left out.
	vetoed int
	// surveys and marks have an item for each column. oneWordNames counts the surveyed rows with such a name.
	surveys      []survey
	marks        []marks
	oneWordNames int
	// worded holds the keys of the columns that --leave-out must read by their words.
	worded []string

	voting, notVoting statuses
	// noStatus is the first line whose status is empty.
	noStatus int
}

// Weight is the number of votes that a list gives to a member of a class.
type Weight struct {
	Class string
	Votes float64
}

// Has reports whether the file has a column for a field.
func (l *List) Has(f Field) bool { return l.header != nil && l.header.has(f) }

// Len is the number of members.
func (l *List) Len() int { return l.rows.Len() - len(l.refused) }

// FirstLine returns the line on which the first member starts.
func (l *List) FirstLine() int { return l.firstLine }

// Skips reports whether the file has a row with an id, which was refused for how it is written.
func (l *List) Skips(id string) bool { return len(l.skipped) > 0 && l.skipped[KeyOf(id)] }

// Refuse takes out a member for how their row is written. That changes the indexes of those who follow.
// It fails once the list has too many problems.
func (l *List) Refuse(m Listed, format string, args ...any) error {
	l.refused[m.Line] = true
	l.skipped[KeyOf(m.ID())] = true
	l.Problems.Add(m.Line, format, args...)
	if len(l.Problems) > maxTroubles {
		l.spoil(1, "%v", errTroubles)
		return l.Err()
	}
	return nil
}

// Over returns one of the list's rows. For each column that the file lacks, it keeps
// the value from the member's earlier row.
func (l *List) Over(listed, earlier Row) Row {
	if listed == earlier {
		return earlier
	}
	m, was, h := listed.Member(), earlier.Member(), l.header
	if !h.has(Name, FirstName, LastName) {
		m.Name = was.Name
	}
	if !h.has(Email) {
		m.Email = was.Email
	}
	if !h.has(Address) {
		m.Address = was.Address
	}
	if !h.has(Class) {
		m.Class = was.Class
	}
	if !h.has(Language) {
		m.Language = was.Language
	}
	if !h.has(NoEmail) {
		m.NoEmail = was.NoEmail
	}
	return m.Row()
}

// Err returns the list's problems, or nil if there are none.
func (l *List) Err() error { return l.Problems.Err() }

// Refusal returns what keeps the list from being imported, if anything. With skipProblems, that is no problem which concerns only its own row.
func (l *List) Refusal(skipProblems bool) (err error) {
	if !skipProblems || l.Partial || l.Len() == 0 {
		err = l.Err()
	}
	if len(l.Questions) > 0 {
		return errors.Join(l.Questions, err)
	}
	return err
}

// add keeps a row that is sound by itself. Whether it repeats another shows only at the end.
func (l *List) add(r *parsedRow) error {
	l.firstLine = cmp.Or(l.firstLine, r.line)
	if !l.header.options.Corrections {
		if err := l.addLikenesses(r); err != nil {
			return err
		}
	}
	return l.rows.Add(r.record)
}

// spoil notes a problem that may hide other rows.
func (l *List) spoil(line int, format string, args ...any) {
	l.Problems.Add(line, format, args...)
	l.Partial = true
}
