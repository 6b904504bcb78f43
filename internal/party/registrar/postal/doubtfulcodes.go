package postal

import (
	"fmt"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
)

// A club that went on from a copy with no journal does not know what its lost machine cancelled.
// A paper counts unless something suggests that it was cancelled, or went to a stranger.
// A person then decides about that very code, since its member may have a good one too.

// A returnedCode is one that would count, but for any doubt.
type returnedCode struct {
	paper.Code
	envelope paper.Envelope
	row      members.Row
	history  []event.Event
}

// decisionOn returns the last that a history has about a code, or nothing.
func (b *Office) decisionOn(code paper.Code, history []event.Event) event.Kind {
	for _, e := range slices.Backward(history) {
		if kind := e.Kind; (kind == event.CodeKept || kind == event.CodeCancelled) && e.Detail == code.Format(b.Election()) {
			return kind
		}
	}
	return ""
}

// isLost reports whether a genuine code is one that this book's log has never published.
func (b *Office) isLost(code paper.Code) bool {
	return code.Version > b.View().Versions[code.Slot] || code.Era != b.Era(code.Slot, code.Version)
}

// isSurelyCancelled reports whether this book both made a code and cancelled it.
func (b *Office) isSurelyCancelled(code paper.Code, history []event.Event) bool {
	return code.Version < int(event.SumUp(history).Cancelled) && !b.isLost(code)
}

// knowsWhereItWent reports whether the book has ever had the details that a code went to.
func (b *Office) knowsWhereItWent(c returnedCode, g registrar.Gaps) bool {
	// if only the book has gone back, the log shows each replacement, and those are put to a person already.
	if onlyBookForgot := c.Slot < g.Forgotten && len(b.Restores()) == 0; onlyBookForgot || c.IsPlain(b.Identity()) {
		return !b.isLost(c.Code)
	}
	return b.Label(c.row) == c.Label() || !b.isLost(c.Code) && slices.ContainsFunc(c.history, func(e event.Event) bool {
		return e.Was != "" && b.Label(e.Was) == c.Label()
	})
}

// isCancelledSinceCopy reports whether a slot has a cancellation that a lost machine may not have shared.
func (b *Office) isCancelledSinceCopy(slot int, history []event.Event) bool {
	return int(event.SumUp(history).Cancelled) > b.sharedVersion(slot)
}

// sharedVersion returns the last version of a slot's code that every history has.
func (b *Office) sharedVersion(slot int) int {
	if restores := b.Restores(); len(restores) > 0 {
		return restores[0].Versions[slot]
	}
	return 0
}

// listDoubts returns a line for each code about which a person has yet to decide.
func (b *Office) listDoubts(good []returnedCode) (lines []string, err error) {
	g, err := b.Gaps()
	if err != nil {
		return nil, err
	}
	latestLost := map[int]int{}
	for _, c := range good {
		if b.isLost(c.Code) {
			latestLost[c.Slot] = max(latestLost[c.Slot], c.Version)
		}
	}
	for _, c := range good {
		var why string
		switch {
		case c.envelope.Action() == paper.Open || b.decisionOn(c.Code, c.history) == event.CodeKept:
			continue
		case !b.knowsWhereItWent(c, g):
			why = "it may have gone to another name or address than the member has now"
		case b.isLost(c.Code) && b.isCancelledSinceCopy(c.Slot, c.history):
			why = "a paper of theirs was cancelled, and this may be that one or the one that replaced it"
		case c.Version < latestLost[c.Slot]:
			why = "another envelope shows that the lost machine replaced it, and perhaps cancelled it"
		default:
			continue
		}
		lines = append(lines, fmt.Sprintf("%s in envelope %.40q of member %q: %s", c.Format(b.Election()), c.envelope.Number, c.row.ID(), why))
	}
	return lines, nil
}

// checkDoubts fails until a person has decided about each code that is in doubt.
func (b *Office) checkDoubts(roll paper.Roll, envelopes []paper.Envelope) error {
	known, err := b.holdersOf(envelopes)
	if err != nil || len(known) == 0 {
		return err
	}
	var good []returnedCode
	for _, envelope := range envelopes {
		codes, refusal := paper.Check(b.Identity(), roll, envelope.Codes)
		if refusal != nil {
			continue
		}
		history, err := b.EventsOf(codes[0].Slot)
		if err != nil {
			return err
		}
		good = append(good, returnedCode{codes[0], envelope, known[codes[0].Slot], history})
	}
	lines, err := b.listDoubts(good)
	if err != nil || lines == nil {
		return err
	}
	return fmt.Errorf("%w, and does not show whether these return codes count:\n%s\n"+
		"Ask each member whether the envelope is theirs. Give this command again with --keep CODE for each that is, and with --cancel CODE for each other", ErrUndecidedPapers, strings.Join(lines, "\n"))
}

// decideCodes returns the events for the return codes among some words, and the other words.
func (b *Office) decideCodes(words []string, cancel bool) (events []event.Event, ids []string, err error) {
	decision := event.CodeKept
	if cancel {
		decision = event.CodeCancelled
	}
	for _, word := range words {
		if _, mistake := paper.ParseCode(b.Election(), word); mistake != nil || b.DB == nil || !paper.MayLabel(b.Election()) {
			ids = append(ids, word)
			continue
		}
		typed, err := b.presentCodes([]string{word})
		if err != nil {
			return nil, nil, err
		}
		codes, err := b.checkGenuine(typed)
		if err != nil {
			return nil, nil, err
		}
		history, err := b.EventsOf(codes[0].Slot)
		if err != nil {
			return nil, nil, err
		}
		if !cancel && b.isSurelyCancelled(codes[0], history) {
			return nil, nil, fmt.Errorf("return code %s was cancelled on this machine, so it cannot be kept", word)
		}
		events = append(events, b.NewEvent(decision, codes[0].Slot, codes[0].Version, codes[0].Format(b.Election())))
	}
	return events, ids, nil
}
