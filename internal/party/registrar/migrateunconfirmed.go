package registrar

import (
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

const whyUnconfirmed = "the list from which this folder was rebuilt has another name or address for them than the lost folder had: give their right name and addresses to 'hustings roll correct'"

// A stranger is a member who has other details than their codes went to.
type stranger struct {
	store.Entry
	lost lostDetails
}

func (c *comparison) leaveUnconfirmed(s stranger) {
	ev := c.book.event(event.Unconfirmed, s.Slot, int(event.ByCorrection), s.lost.marks.String()+" "+s.lost.prints)
	ev.Was = s.Row
	c.change.Events = append(c.change.Events, ev)
	c.note(lineStranger, s.Row, "")
}

// lostDetails is what is known of those. The backup of an earlier release has no prints.
type lostDetails struct {
	marks  members.Marks
	prints string
}

func (b *Book) printsOf(row members.Row) string { return row.Member().Prints(b.id.Election.ID[:]) }

// doubts says which of a member's details are not the lost ones.
func (b *Book) doubts(lost lostDetails, row members.Row) changes {
	if was, now := strings.Split(lost.prints, ","), strings.Split(b.printsOf(row), ","); len(was) == len(now) {
		return changes{was[0] != now[0], was[1] != now[1], was[2] != now[2]}
	}
	if lost.marks == (members.Marks{}) {
		return changes{}
	}
	marks, hasEmail := b.marksOf(row), row.Member().Email != ""
	hasMoved := lost.marks[1] != marks[1]
	return changes{lost.marks[0] != marks[0], hasMoved && hasEmail, hasMoved && !hasEmail}
}

func lostIn(history []event.Event) (lost lostDetails) {
	for _, ev := range history {
		if ev.Kind == event.Unconfirmed {
			marks, prints, _ := strings.Cut(ev.Detail, " ")
			lost.marks, _ = members.ParseMarks(marks) // The book wrote them.
			lost.prints = prints
		}
	}
	return lost
}

// lostOfUnconfirmed returns, by slot, the lost details of each member who is still in doubt.
func (b *Book) lostOfUnconfirmed() (map[int]lostDetails, error) {
	lost := map[int]lostDetails{}
	_, err := b.db.EventsOfKinds(0, []event.Kind{event.Unconfirmed, event.Confirmed}, func(e event.Event) {
		delete(lost, e.Slot)
		if e.Kind == event.Unconfirmed {
			lost[e.Slot] = lostIn([]event.Event{e})
		}
	})
	return lost, err
}

// settlesDoubt reports whether an edit gives each detail that differs from the lost one.
func (e *edit) settlesDoubt(given changes, now members.Row, history []event.Event) bool {
	doubts := e.book.doubts(lostIn(history), now)
	return given.any() && doubts.and(given) == doubts
}

// confirm takes some details for an unconfirmed member's right ones, and returns what may have gone to others.
func (e *edit) confirm(was store.Entry, now members.Row, history []event.Event) exposure {
	e.change.Events = append(e.change.Events, e.book.event(event.Confirmed, was.Slot, int(e.source), ""))
	e.Confirmed++
	lost := lostIn(history)
	// The marks of a member with an email address leave out their postal one.
	mayHaveMoved := lost.prints == "" && now.Member().Email != "" && was.Member().Address != "" && differences(was.Member(), now.Member()).address
	if !e.view.hasLiveCode(was.Slot) || !e.book.doubts(lost, now).any() && !mayHaveMoved {
		return exposure{}
	}
	return exposure{code: true, mayHavePaper: e.book.id.Election.TakesPaper()}
}
