package helpdesk

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/util/zone"
)

// History is what a help desk needs to know of one member. It holds no code and no slot.
type History struct {
	members.Member
	State registrar.State `json:"state"`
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

var completes = map[event.Kind]Action{
	event.Mailed: Mailing, event.Printed: Printing, event.Reissued: Reissuing,
	event.Readdressed: Correcting, event.Corrected: Correcting, event.Told: Correcting, event.Untold: Correcting, event.Noticed: Correcting, event.Recalled: Correcting,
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
func (b *Desk) History(ctx context.Context, id string) (*History, error) {
	if err := b.Glance(ctx); err != nil {
		return nil, err
	}
	m, events, err := b.Find(id)
	if err != nil {
		return nil, err
	}
	h := &History{Member: m.Member(), State: m.State, Version: m.CodeVersion, Events: []Happening{}, CanVote: (m.State.CanVote() || m.State == registrar.Held) && !b.View().IsEnding(), Seen: b.View().ReadAt}
	h.PaperCancelled = m.CodeVersion > 0 && m.OldestReturnCode() == m.CodeVersion
	h.Zone = zone.Location(b.Election().TimeZone)
	events = event.ToShow(events)
	for i, e := range events {
		later := events[i+1:]
		happening := Happening{What: e.Describe(isConfirmed(m, e, later)) + describeNewValue(m, e, later), Clerk: e.Clerk}
		if e.Time != 0 {
			happening.Time = time.Unix(e.Time, 0).UTC()
		}
		if b.hasLetter(m, e, later) && !b.View().IsEnding() {
			happening.Letter = e.N
		}
		if len(later) == 0 && e.Clerk == b.Clerk && isConfirmed(m, e, nil) {
			h.Last, h.Untold = completes[e.Kind], e.Kind == event.Untold
		}
		h.Events = append(h.Events, happening)
	}
	if before := len(events) - 2; h.Last == Reissuing && event.HasNumbered(events, event.Recalled, m.CodeVersion) && completes[events[before].Kind] == Correcting {
		h.Last = Correcting
		h.Recalled = true
		h.Untold = events[before].Kind == event.Untold
	}
	h.Tell, h.Do = b.advise(m, events)
	g, err := b.Gaps()
	if g.NeedsVouching && h.CanVote {
		h.Do = "Take care: this folder was restored, and may lack a correction, so check the addresses with the member first. " + h.Do
	}
	return h, err
}

// isConfirmed is false for an entry that the board does not show, or that was asked for again.
func isConfirmed(m registrar.Member, e event.Event, later []event.Event) bool {
	retried := slices.ContainsFunc(later, func(again event.Event) bool { return again.Kind == e.Kind && again.Number == e.Number })
	switch e.Kind {
	case event.Reissued:
		return e.Number <= m.CodeVersion && !retried
	case event.StruckOut:
		return m.State == registrar.Struck && !retried
	}
	return true
}

// describeNewValue continues the line of a change to a member's details. An event holds what was replaced, so the next of its kind holds what replaced it.
func describeNewValue(m registrar.Member, e event.Event, later []event.Event) string {
	now := m.Member()
	value, isChange := map[event.Kind]string{event.Readdressed: now.Email, event.Corrected: registrar.OneLine(now.Name + "\n" + now.Address)}[e.Kind]
	if !isChange {
		return ""
	}
	if i := slices.IndexFunc(later, func(next event.Event) bool { return next.Kind == e.Kind }); i >= 0 {
		value = later[i].Detail
	}
	return " to: " + cmp.Or(strings.Trim(value, ", "), "none")
}
