package registrar

import (
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A book that is built again may be given a list with other details for a member than the lost one had. Either may be the later.
// So the member keeps their code, and is sent nothing, until a person or a further change says which details are right.
const (
	// unconfirmed has, as its detail, the marks of the details that were lost, a space, and their postal marks if those are known.
	unconfirmed State = "unconfirmed"
	confirmed   State = "confirmed"
)

const whyUnconfirmed = "the list from which this folder was rebuilt has another name or address for them than the lost folder had: give their right name and addresses to 'hustings roll correct'"

// A stranger is a member who has other details than their codes went to.
type stranger struct {
	store.Entry
	// lost is zero if marks cannot tell the two apart.
	lost       members.Marks
	lostPostal string
}

func (b *Book) marksOf(row members.Row) members.Marks { return row.Member().Marks(b.id.Election.ID[:]) }

// postalMarksOf returns the marks that a member would have with no email address. It is empty unless they have both kinds.
func (b *Book) postalMarksOf(row members.Row) string {
	m := row.Member()
	if m.Email == "" || m.Address == "" {
		return ""
	}
	m.Email = ""
	return m.Marks(b.id.Election.ID[:]).String()
}

// findStranger compares a member who is new to the book with what this registrar has saved of them.
func (c *comparison) findStranger(e store.Entry, f filing) (s stranger, found bool) {
	if saved, wasCorrected := c.saved[members.KeyOf(e.ID())]; wasCorrected {
		s = stranger{e, c.book.marksOf(saved.Row), c.book.postalMarksOf(saved.Row)}
		if s.lost != c.book.marksOf(e.Row) || s.lostPostal != c.book.postalMarksOf(e.Row) {
			return s, true
		}
		return stranger{Entry: e}, differences(saved.Row.Member(), e.Member()).any()
	}
	hasMoved := f.postalMarks != "" && f.postalMarks != c.book.postalMarksOf(e.Row)
	return stranger{e, f.marks, f.postalMarks}, f.marks != (members.Marks{}) && f.marks != c.book.marksOf(e.Row) || hasMoved
}

func (c *comparison) leaveUnconfirmed(s stranger) {
	event := c.book.event(unconfirmed, s.Slot, int(byCorrection), s.lost.String()+" "+s.lostPostal)
	event.Was = s.Row
	c.change.Events = append(c.change.Events, event)
	c.Doubt++
	c.note(lineStranger, s.Row, "")
}

func lostMarks(history []store.Event) (marks, postal string) {
	for _, event := range history {
		if State(event.Kind) == unconfirmed {
			marks, postal, _ = strings.Cut(event.Detail, " ")
		}
	}
	return marks, postal
}

// settlesDoubt reports whether an edit gives each detail that differs from the lost one.
func (e *edit) settlesDoubt(given changes, now members.Row, history []store.Event) bool {
	text, postalText := lostMarks(history)
	lost, _ := members.ParseMarks(text) // The book wrote both.
	lostPostal, _ := members.ParseMarks(postalText)
	m, marks := now.Member(), e.book.marksOf(now)
	givesFirstAddress := given.email || m.Email == "" && given.address
	m.Email = ""
	switch {
	case lost == members.Marks{}:
	case lost[0] != marks[0] && !given.name, lost[1] != marks[1] && !givesFirstAddress:
		return false
	case postalText != "" && lostPostal[1] != e.book.marksOf(m.Row())[1] && !given.address:
		return false
	}
	return given.any()
}

// confirm takes some details for an unconfirmed member's right ones, and returns what may have gone to others.
func (e *edit) confirm(was store.Entry, now members.Row, history []store.Event) exposure {
	e.change.Events = append(e.change.Events, e.book.event(confirmed, was.Slot, int(e.source), ""))
	e.Confirmed++
	lost, lostPostal := lostMarks(history)
	// The marks of a member with an email address leave out their postal one.
	mayHaveMoved := now.Member().Email != "" && was.Member().Address != "" && differences(was.Member(), now.Member()).address
	if lostPostal != "" {
		mayHaveMoved = lostPostal != e.book.postalMarksOf(now)
	}
	if !e.view.hasLiveCode(was.Slot) || lost == e.book.marksOf(now).String() && !mayHaveMoved {
		return exposure{}
	}
	return exposure{code: true, mayHavePaper: e.book.id.Election.TakesPaper()}
}
