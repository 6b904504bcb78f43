package registrar

import (
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A book that is built again may be given a list with other details for a member than the lost one had. Either may be the later.
// So the member keeps their code, and is sent nothing, until a person or a further change says which details are right.
const (
	// unconfirmed has, as its detail, the marks of the details that were lost.
	unconfirmed State = "unconfirmed"
	confirmed   State = "confirmed"
)

const whyUnconfirmed = "the list from which this folder was rebuilt has another name or address for them than the lost folder had: give the right ones to 'hustings roll correct'"

// A stranger is a member who has other details than their codes went to.
type stranger struct {
	store.Entry
	// lost is zero if marks cannot tell the two apart.
	lost members.Marks
}

func (b *Book) marksOf(row members.Row) members.Marks { return row.Member().Marks(b.id.Election.ID[:]) }

// findStranger compares a member who is new to the book with what this registrar has saved of them.
func (c *comparison) findStranger(e store.Entry, f filing) (s stranger, found bool) {
	marks := c.book.marksOf(e.Row)
	saved, wasCorrected := c.saved[members.KeyOf(e.ID())]
	switch {
	case !wasCorrected:
		return stranger{e, f.marks}, f.marks != (members.Marks{}) && f.marks != marks
	case c.book.marksOf(saved.Row) != marks:
		return stranger{e, c.book.marksOf(saved.Row)}, true
	}
	return stranger{Entry: e}, differences(saved.Row.Member(), e.Member()).any()
}

func (c *comparison) leaveUnconfirmed(s stranger) {
	event := c.book.event(unconfirmed, s.Slot, int(byCorrection), s.lost.String())
	event.Was = s.Row
	c.change.Events = append(c.change.Events, event)
	c.Doubt++
	c.note(lineStranger, s.Row, "")
}

// confirm takes some details for an unconfirmed member's right ones, and returns what may have gone to others.
func (e *edit) confirm(was store.Entry, now members.Row, history []store.Event) exposure {
	e.change.Events = append(e.change.Events, e.book.event(confirmed, was.Slot, int(e.source), ""))
	e.Confirmed++
	lost := ""
	for _, event := range history {
		if State(event.Kind) == unconfirmed {
			lost = event.Detail
		}
	}
	// The marks of a member with an email address leave out their postal one.
	mayHaveMoved := now.Member().Email != "" && was.Member().Address != "" && differences(was.Member(), now.Member()).address
	if !e.view.hasLiveCode(was.Slot) || lost == e.book.marksOf(now).String() && !mayHaveMoved {
		return exposure{}
	}
	return exposure{code: true, mayHavePaper: e.book.id.Election.TakesPaper()}
}
