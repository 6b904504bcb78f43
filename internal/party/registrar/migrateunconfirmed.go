package registrar

import (
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A book that is lost with its journal is built again from a list, which may have other details for a member than the lost one had. Either may be the later.
// So the member keeps their code, and is sent nothing, until a person or a further change says which details are right.
const (
	// unconfirmed has, as its detail, the marks of the details that were lost, a space, and their prints if those are known.
	unconfirmed State = "unconfirmed"
	confirmed   State = "confirmed"
)

const whyUnconfirmed = "the list from which this folder was rebuilt has another name or address for them than the lost folder had: give their right name and addresses to 'hustings roll correct'"

// A stranger is a member who has other details than their codes went to.
type stranger struct {
	store.Entry
	lost lostDetails
}

func (c *comparison) leaveUnconfirmed(s stranger) {
	event := c.book.event(unconfirmed, s.Slot, int(byCorrection), s.lost.marks.String()+" "+s.lost.prints)
	event.Was = s.Row
	c.change.Events = append(c.change.Events, event)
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

func lostIn(history []store.Event) (lost lostDetails) {
	for _, event := range history {
		if State(event.Kind) == unconfirmed {
			marks, prints, _ := strings.Cut(event.Detail, " ")
			lost.marks, _ = members.ParseMarks(marks) // The book wrote them.
			lost.prints = prints
		}
	}
	return lost
}

// lostOfUnconfirmed returns, by slot, the lost details of each member who is still in doubt.
func (b *Book) lostOfUnconfirmed() (map[int]lostDetails, error) {
	lost := map[int]lostDetails{}
	_, err := b.db.EventsOfKinds(0, []string{string(unconfirmed), string(confirmed)}, func(e store.Event) {
		delete(lost, e.Slot)
		if State(e.Kind) == unconfirmed {
			lost[e.Slot] = lostIn([]store.Event{e})
		}
	})
	return lost, err
}

// settlesDoubt reports whether an edit gives each detail that differs from the lost one.
func (e *edit) settlesDoubt(given changes, now members.Row, history []store.Event) bool {
	doubts := e.book.doubts(lostIn(history), now)
	return given.any() && doubts.and(given) == doubts
}

// confirm takes some details for an unconfirmed member's right ones, and returns what may have gone to others.
func (e *edit) confirm(was store.Entry, now members.Row, history []store.Event) exposure {
	e.change.Events = append(e.change.Events, e.book.event(confirmed, was.Slot, int(e.source), ""))
	e.Confirmed++
	lost := lostIn(history)
	// The marks of a member with an email address leave out their postal one.
	mayHaveMoved := lost.prints == "" && now.Member().Email != "" && was.Member().Address != "" && differences(was.Member(), now.Member()).address
	if !e.view.hasLiveCode(was.Slot) || !e.book.doubts(lost, now).any() && !mayHaveMoved {
		return exposure{}
	}
	return exposure{code: true, mayHavePaper: e.book.id.Election.TakesPaper()}
}
