package importing

import (
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A stranger is a member who has other details than their codes went to.
type stranger struct {
	store.Entry
	lost lostDetails
}

func (c *comparison) leaveUnconfirmed(s stranger) {
	ev := c.book.NewEvent(event.Unconfirmed, s.Slot, int(event.ByCorrection), s.lost.marks.String()+" "+s.lost.prints)
	ev.Was = s.Row
	c.Change.Events = append(c.Change.Events, ev)
	c.note(lineStranger, s.Row, "")
}

// lostDetails is what is known of those. The backup of an earlier release has no prints.
type lostDetails struct {
	marks  members.Marks
	prints string
}

// doubts says which of a member's details are not the lost ones.
func (b *Importer) doubts(lost lostDetails, row members.Row) registrar.Changes {
	if was, now := strings.Split(lost.prints, ","), strings.Split(b.PrintsOf(row), ","); len(was) == len(now) {
		return registrar.Changes{Name: was[0] != now[0], Email: was[1] != now[1], Address: was[2] != now[2]}
	}
	if lost.marks == (members.Marks{}) {
		return registrar.Changes{}
	}
	marks, hasEmail := b.MarksOf(row), row.Member().Email != ""
	hasMoved := lost.marks[1] != marks[1]
	return registrar.Changes{Name: lost.marks[0] != marks[0], Email: hasMoved && hasEmail, Address: hasMoved && !hasEmail}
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
func (b *Importer) lostOfUnconfirmed() (map[int]lostDetails, error) {
	lost := map[int]lostDetails{}
	_, err := b.DB.EventsOfKinds(0, []event.Kind{event.Unconfirmed, event.Confirmed}, func(e event.Event) {
		delete(lost, e.Slot)
		if e.Kind == event.Unconfirmed {
			lost[e.Slot] = lostIn([]event.Event{e})
		}
	})
	return lost, err
}

// settlesDoubt reports whether an edit gives each detail that differs from the lost one.
func (e *edit) settlesDoubt(given registrar.Changes, now members.Row, history []event.Event) bool {
	doubts := e.book.doubts(lostIn(history), now)
	return given.Any() && doubts.And(given) == doubts
}

// confirm takes some details for an unconfirmed member's right ones, and returns what may have gone to others.
func (e *edit) confirm(was store.Entry, now members.Row, history []event.Event) exposure {
	e.Change.Events = append(e.Change.Events, e.book.NewEvent(event.Confirmed, was.Slot, int(e.source), ""))
	e.Confirmed++
	lost := lostIn(history)
	// The marks of a member with an email address leave out their postal one.
	mayHaveMoved := lost.prints == "" && now.Member().Email != "" && was.Member().Address != "" && registrar.Differences(was.Member(), now.Member()).Address
	if !e.view.HasLiveCode(was.Slot) || !e.book.doubts(lost, now).Any() && !mayHaveMoved {
		return exposure{}
	}
	return exposure{code: true, mayHavePaper: e.book.Election().TakesPaper()}
}
