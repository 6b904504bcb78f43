package registrar

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/zone"
)

// History is what a help desk needs to know of one member. It holds no code and no slot.
type History struct {
	members.Member
	State State `json:"state"`
	// Events says what this registrar did for the member, oldest first.
	Events []Happening `json:"events"`
	// Tell is what to say to the member, and Do what the registrar can do next, if anything.
	Tell string `json:"tell"`
	Do   string `json:"do,omitempty"`
	// CanVote says that the member has a use for a code, as far as the board showed at the time Seen.
	CanVote bool      `json:"-"`
	Seen    time.Time `json:"-"`
	// Last is the action that the last event completed, if this clerk took it.
	Last Action `json:"-"`
	// Untold says that the last event changed an address, of which neither a mail nor a letter tells the member.
	Untold bool `json:"-"`
	// Recalled says that the last action was a correction, which has replaced the code.
	Recalled bool `json:"-"`
	// Version is that of the member's present code.
	Version int `json:"-"`
	// Zone is the election's time zone.
	Zone *time.Location `json:"-"`
	// PaperCancelled says that the last replacement of the code cancelled the earlier return codes.
	PaperCancelled bool `json:"-"`
}

// Action is something that a clerk does for a member.
type Action string

// The actions of a clerk.
const (
	Mailing    Action = "mail"
	Printing   Action = "print"
	Reissuing  Action = "reissue"
	Correcting Action = "correct"
)

var completes = map[State]Action{
	Mailed: Mailing, Printed: Printing, reissued: Reissuing,
	readdressed: Correcting, corrected: Correcting, told: Correcting, untold: Correcting, noticed: Correcting, recalled: Correcting,
}

// Happening is one line of a History.
type Happening struct {
	// Time is zero for what a release that kept no times did.
	Time time.Time `json:"time,omitzero"`
	What string    `json:"what"`
	// Clerk is empty for what a command did.
	Clerk string `json:"clerk,omitempty"`
	// Letter, if not 0, is the number of a letter for WriteLetter.
	Letter int64 `json:"-"`
}

// History reads the board, and returns one member's history.
func (b *Book) History(ctx context.Context, id string) (*History, error) {
	if err := b.glance(ctx); err != nil {
		return nil, err
	}
	m, events, err := b.find(id)
	if err != nil {
		return nil, err
	}
	h := &History{Member: m.Member(), State: m.state, Version: m.version, Events: []Happening{}, CanVote: (m.state.canVote() || m.state == Held) && !b.view().isEnding(), Seen: b.view().asked}
	h.PaperCancelled = m.version > 0 && m.oldestReturnCode() == m.version
	h.Zone = zone.Location(b.id.Election.TimeZone)
	events = toShow(events)
	for i, e := range events {
		later := events[i+1:]
		happening := Happening{What: describe(e, isConfirmed(m, e, later)) + describeNewValue(m, e, later), Clerk: e.Clerk}
		if e.Time != 0 {
			happening.Time = time.Unix(e.Time, 0).UTC()
		}
		if b.hasLetter(m, e, later) && !b.view().isEnding() {
			happening.Letter = e.N
		}
		if len(later) == 0 && e.Clerk == b.clerk && isConfirmed(m, e, nil) {
			h.Last, h.Untold = completes[State(e.Kind)], State(e.Kind) == untold
		}
		h.Events = append(h.Events, happening)
	}
	if before := len(events) - 2; h.Last == Reissuing && hasEvent(events, recalled, m.version) && completes[State(events[before].Kind)] == Correcting {
		h.Last = Correcting
		h.Recalled = true
		h.Untold = State(events[before].Kind) == untold
	}
	h.Tell, h.Do = b.advise(m, events)
	g, err := b.gaps()
	if g.needsVouching && h.CanVote {
		h.Do = "Take care: this folder was restored, and may lack a correction, so check the addresses with the member first. " + h.Do
	}
	return h, err
}

func hasEvent(events []store.Event, kind State, number int) bool {
	return slices.ContainsFunc(events, func(e store.Event) bool { return State(e.Kind) == kind && e.Number == number })
}

func hasKind(events []store.Event, kinds ...State) bool {
	return slices.ContainsFunc(events, func(e store.Event) bool { return slices.Contains(kinds, State(e.Kind)) })
}

// beginnings maps each outcome of a mail or a file to the event that began it.
var beginnings = map[State]State{Mailed: offered, Failed: offered, deferred: offered, overQuota: offered, Printed: drafted, Exported: drafted}

// toShow leaves out the book's own notes, and the beginning of each mail or file whose outcome is recorded.
func toShow(events []store.Event) (kept []store.Event) {
	for _, e := range events {
		kind := State(e.Kind)
		for i, begun := range slices.Backward(kept) {
			if State(begun.Kind) == beginnings[kind] && begun.Number == e.Number && begun.Clerk == e.Clerk {
				kept = slices.Delete(kept, i, i+1)
				break
			}
		}
		if kind != reissueTaken && kind != reissueUnanswered && kind != reminderBegun {
			kept = append(kept, e)
		}
	}
	return kept
}

// isConfirmed is false for an entry that the board does not show, or that was asked for again.
func isConfirmed(m member, e store.Event, later []store.Event) bool {
	retried := slices.ContainsFunc(later, func(again store.Event) bool { return again.Kind == e.Kind && again.Number == e.Number })
	switch State(e.Kind) {
	case reissued:
		return e.Number <= m.version && !retried
	case struckOut:
		return m.state == Struck && !retried
	}
	return true
}

// describeNewValue continues the line of a change to a member's details. An event holds what was replaced, so the next of its kind holds what replaced it.
func describeNewValue(m member, e store.Event, later []store.Event) string {
	now := m.Member()
	value, isChange := map[State]string{readdressed: now.Email, corrected: oneLine(now.Name + "\n" + now.Address)}[State(e.Kind)]
	if !isChange {
		return ""
	}
	if i := slices.IndexFunc(later, func(next store.Event) bool { return next.Kind == e.Kind }); i >= 0 {
		value = later[i].Detail
	}
	return " to: " + cmp.Or(strings.Trim(value, ", "), "none")
}

func describe(e store.Event, confirmed bool) string {
	code, was, to := "the code", " from: none", "."
	if e.Number > 0 {
		code = fmt.Sprintf("replacement code %d", e.Number)
	}
	if e.Detail != "" {
		was = " from: " + strings.Trim(e.Detail, ", ")
		to = " for " + e.Detail + "."
	}
	_, reason := splitBounce(e.Detail)
	if State(e.Kind) == paperStruck && e.Detail != "" {
		return "Envelope " + e.Detail + " came back, and will not count, since the member has since been given a new place on the roll."
	}
	if !confirmed {
		return map[State]string{
			reissued:  "The election's servers were asked to cancel the code in favour of " + code + ", and did not confirm it.",
			struckOut: "This registrar asked the election's servers to strike the member out.",
		}[State(e.Kind)]
	}
	return map[State]string{
		offered:          "A mail with " + code + " was begun" + to + " The mail server has not confirmed it, but it may have gone.",
		drafted:          "A file with " + code + " was begun. It is not known to be finished, but it may have been used.",
		bounced:          "A report says that a mail with " + code + " has not arrived: " + reason,
		delayed:          "A report says that a mail with " + code + " is delayed: " + reason,
		quoted:           "The report shows " + code + ", so another is to be mailed in its place.",
		paperUndecided:   "A return code from before " + code + " may have gone to a wrong name or address. The registrar must decide whether its paper counts.",
		paperStruck:      "The member was given a new place on the roll, so a paper from an earlier letter does not count.",
		paperMaybeStruck: "The member was once given a new place on the roll. A paper from a letter for the earlier place does not count.",
		signedIn:         "Someone signed in as the member, and got " + code + ".",
		askedForMail:     "Someone asked on the public form for " + code + " to be mailed again.",
		askedForCopy:     "Someone asked on the public form for " + code + " to be written out again.",
		returned:         "Envelope " + e.Detail + " came back, with the return code that goes with " + code + ".",
		paperCancelled:   "The return codes from before " + code + " were cancelled, so a paper that is posted with one does not count.",
		paperKept:        "It was decided to keep the return codes from before " + code + ", other than any that were cancelled.",
		codeKept:         "It was decided that a return code from before the club went back to a copy counts.",
		codeCancelled:    "It was decided that one return code from before the club went back to a copy does not count.",
		paperSpared:      "It was decided that the change which calls for " + code + " cancels no return code.",
		noticed:          "A letter is to tell the old postal address of the change.",
		Mailed:           "The mail server took " + code + to,
		Printed:          "A letter with " + code + " was written.",
		Exported:         "A mail-merge file with " + code + " was written.",
		Failed:           "The mail with " + code + " failed: " + e.Detail,
		deferred:         "The mail server did not take a mail, which may be tried again: " + e.Detail,
		reminderDeferred: fmt.Sprintf("The mail server did not take reminder %d, which may be tried again: %s", e.Number, e.Detail),
		overQuota:        "The mail server took no more mail from the sender: " + e.Detail,
		reminded:         fmt.Sprintf("The mail server took reminder %d.", e.Number),
		reminderRefused:  fmt.Sprintf("Reminder %d failed: %s", e.Number, e.Detail),
		readdressed:      "The email address was changed" + was,
		corrected:        "The name, postal address or another detail was changed" + was,
		recalled:         "The code is to be replaced, since it was meant for the earlier name or address.",
		decided:          "The member list no longer matched the member, who had used their code. The registrar confirmed it.",
		resumed:          "The member is on the list again, so this registrar no longer wants them struck out.",
		told:             e.Detail,
		untold:           "The mail about the change to the old address failed: " + e.Detail,
		reissued:         "The code was cancelled in favour of " + code + ".",
		struckOut:        "This registrar struck the member out.",
	}[State(e.Kind)]
}
