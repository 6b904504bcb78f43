// Package event says what a registrar records of each member, and what those records add up to. It does no I/O.
//
// A member's history is the events of their slot, oldest first. Events are never changed, and the names of their kinds are stored.
package event

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/members"
)

// An Event is something that was done for the member in a slot.
type Event struct {
	// N numbers the events in the order in which they were stored.
	N    int64
	Slot int
	// Time is in seconds since 1970, and 0 in an event of version 1.
	Time int64
	// Kind says what Number and Detail are.
	Kind   Kind
	Number int
	Detail string
	// Clerk is empty for what a command did.
	Clerk string
	// Was is the member as they were before a change to their details. Earlier releases did not keep it.
	Was members.Row
}

// NoSlot is the slot of an event that concerns no one member.
const NoSlot = -1

// Is reports whether an event is of one of some kinds.
func (e Event) Is(kinds ...Kind) bool { return slices.Contains(kinds, e.Kind) }

// Bounce takes the detail of a Bounced or Delayed event apart.
func (e Event) Bounce() (serial, reason string) {
	serial, reason, _ = strings.Cut(e.Detail, " ")
	return serial, reason
}

// Has reports whether a history has an event of one of some kinds.
func Has(history []Event, kinds ...Kind) bool {
	return slices.ContainsFunc(history, func(e Event) bool { return e.Is(kinds...) })
}

// HasNumbered reports whether a history has an event with a kind and a number.
func HasNumbered(history []Event, kind Kind, number int) bool {
	return slices.ContainsFunc(history, func(e Event) bool { return e.Kind == kind && e.Number == number })
}

// ToShow leaves out the book's own notes, and the beginning of each mail or file whose outcome is recorded.
func ToShow(history []Event) (kept []Event) {
	for _, e := range history {
		for i, begun := range slices.Backward(kept) {
			if begun.Kind == beginnings[e.Kind] && begun.Number == e.Number && begun.Clerk == e.Clerk {
				kept = slices.Delete(kept, i, i+1)
				break
			}
		}
		if !e.Is(ReissueTaken, ReissueUnanswered, ReminderBegun) {
			kept = append(kept, e)
		}
	}
	return kept
}

// beginnings maps each outcome of a mail or a file to the event that began it.
var beginnings = map[Kind]Kind{Mailed: Offered, Failed: Offered, Deferred: Offered, OverQuota: Offered, Printed: Drafted, Exported: Drafted}

// Describe returns a sentence for a clerk. isConfirmed is false for a Reissued or StruckOut whose entry the board does not show.
func (e Event) Describe(isConfirmed bool) string {
	code, from, to := "the code", " from: none", "."
	if e.Number > 0 {
		code = fmt.Sprintf("replacement code %d", e.Number)
	}
	if e.Detail != "" {
		from = " from: " + strings.Trim(e.Detail, ", ")
		to = " for " + e.Detail + "."
	}
	sentence := sentences[e.Kind]
	switch {
	case e.Kind == PaperStruck && e.Detail != "":
		sentence = "Envelope {detail} came back, and will not count, since the member has since been given a new place on the roll."
	case e.Kind == Reissued && !isConfirmed:
		sentence = "The election's servers were asked to cancel the code in favour of {code}, and did not confirm it."
	case e.Kind == StruckOut && !isConfirmed:
		sentence = "This registrar asked the election's servers to strike the member out."
	}
	_, reason := e.Bounce()
	return strings.NewReplacer("{code}", code, "{from}", from, "{to}", to, "{detail}", e.Detail, "{reason}", reason, "{round}", strconv.Itoa(e.Number)).Replace(sentence)
}
