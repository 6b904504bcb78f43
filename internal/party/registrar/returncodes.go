package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A member's earlier return codes outlive a replacement of their voting code, since they may be in the post. They are cancelled only if
// they may be in other hands: they went to a name or address that was wrong, or a person says so. Where the book cannot know, a person decides.
// The number of each of these events is the version before which it speaks of the return codes.
const (
	paperCancelled State = "paper-cancelled"
	// paperKept says that a person has kept those that the book does not show as cancelled.
	paperKept State = "paper-kept"
	// paperSpared says that a person lets that one replacement cancel none. It says nothing of an earlier one.
	paperSpared State = "paper-spared"
	// paperUndecided leaves them to a person. So does a replacement that the book has missed.
	paperUndecided State = "paper-undecided"
)

// paperStruck says that the return codes of the member's earlier slot no longer count. Its detail is the numbers of that slot's envelopes.
const paperStruck State = "paper-struck"

// PaperChoice is what a person says of a paper that went to a name or address which changes. If they
// say nothing, it is cancelled if the book shows that it went there, and left undecided if the book cannot tell.
type PaperChoice string

// The choices.
const (
	KeepPapers   PaperChoice = "keep"
	CancelPapers PaperChoice = "cancel"
	// AskAboutPapers leaves them undecided, since a person may have given their choice to a folder that is lost.
	AskAboutPapers PaperChoice = "ask"
)

// oldestReturnCode is the first version that an envelope may hold. A cancellation stands even if the board never takes the new code.
func (m member) oldestReturnCode() int { return int(m.sent.cancelled) }

// CancelPaper is Reissue for members whose letter may be in other hands. No envelope with an earlier return code then counts.
func (b *Book) CancelPaper(ctx context.Context, ids []string) (int, error) {
	if !b.id.Election.TakesPaper() {
		return 0, paper.ErrNoPaper
	}
	requests, err := b.noteCancellations(ctx, ids)
	if err != nil {
		return 0, err
	}
	return b.postNamed(ctx, requests)
}

// noteCancellations stores each with the duty to replace its code, and returns the requests for those.
func (b *Book) noteCancellations(ctx context.Context, ids []string) ([]request, error) {
	var change store.Change
	requests, err := b.requestsFor(ctx, ids, func(m member) (election.Entry, error) {
		event := b.event(paperCancelled, m.Slot, m.version+1, "")
		event.Was = m.Row
		change.Events = append(change.Events, event)
		change.Owed = append(change.Owed, store.Duty{Slot: m.Slot, Version: m.version + 1, Holds: store.HoldsNone})
		return b.nextCode(m)
	})
	if err != nil {
		return nil, err
	}
	return requests, b.db.Write(change)
}

// paperRoll returns the roll against which to check some envelopes. In the slots that it calls unexplained,
// an envelope has an earlier return code, and nobody has decided whether a replacement cancelled it.
func (b *Book) paperRoll(envelopes []paper.Envelope) (roll paper.Roll, unexplained map[int]bool, err error) {
	v := b.view()
	known, err := b.holdersOf(envelopes)
	if err != nil {
		return nil, nil, err
	}
	oldest, cancelled := map[int]int{}, map[int][]paper.Code{}
	roll = func(slot int) paper.Slot {
		return paper.Slot{OnRoll: slot < v.Size && !v.isStruck(slot), Claimed: v.claimed(slot), Oldest: oldest[slot], Cancelled: cancelled[slot], Holder: b.holderOf(known, slot)}
	}
	unexplained = map[int]bool{}
	for _, envelope := range envelopes {
		codes, err := paper.ParseCodes(b.id.Election, envelope.Codes)
		if err != nil {
			continue // The check of the envelope gives the error.
		}
		own := codes[b.id.Self.Index]
		history, err := b.eventsOf(own.Slot)
		if err != nil {
			return nil, nil, err
		}
		m := v.member(store.Entry{Slot: own.Slot}, sumUp(history))
		oldest[own.Slot] = m.oldestReturnCode()
		if _, isInClub := known[own.Slot]; isInClub && len(b.restores()) > 0 {
			// A lost machine numbered its later versions otherwise, so checkDoubts asks about those.
			oldest[own.Slot] = min(m.oldestReturnCode(), b.sharedVersion(own.Slot)+1)
		}
		if b.isSurelyCancelled(own, history) || b.decisionOn(own, history) == codeCancelled {
			cancelled[own.Slot] = append(cancelled[own.Slot], own)
		}
		_, refusal := paper.Check(b.id, roll, envelope.Codes)
		if refusal == nil && len(undecided(history, own.Version, m.version)) > 0 {
			unexplained[own.Slot] = true
		}
	}
	return roll, unexplained, nil
}

// undecided returns the replacements between two versions of which a history does not show what they did to the return codes.
func undecided(history []store.Event, from, to int) (versions []int) {
	for _, e := range history {
		if State(e.Kind) == paperKept {
			from = max(from, e.Number)
		}
	}
	for version := from + 1; version <= to; version++ {
		isExplained := hasEvent(history, reissueTaken, version) || hasEvent(history, paperSpared, version)
		if hasEvent(history, paperUndecided, version) || !isExplained {
			versions = append(versions, version)
		}
	}
	return versions
}

func (b *Book) askToDecide(slots map[int]bool) error {
	var ids []string
	name := func(e store.Entry) {
		if slots[e.Slot] {
			ids = append(ids, strconv.Quote(e.ID()))
		}
	}
	superseded, err := b.db.Superseded()
	if err := errors.Join(err, b.db.Members(name)); err != nil {
		return err
	}
	for _, e := range superseded {
		name(e)
	}
	slices.Sort(ids)
	return fmt.Errorf("these members have an envelope with an earlier return code, and this folder does not show why their code was replaced: %s\n"+
		"Give those whose letter may have been in other hands to 'hustings paper decide cancel', and the others to 'hustings paper decide keep'", strings.Join(ids, " "))
}

// DecidePaper says whether some members' undecided return codes count. To keep a member's earliest keeps them all.
// To cancel it leaves any later one undecided, since that may be the member's own. A club may name single return codes among the ids.
func (b *Book) DecidePaper(ctx context.Context, ids []string, cancel bool) error {
	if err := b.sync(ctx); err != nil {
		return err
	}
	events, ids, err := b.decideCodes(ids, cancel)
	if err != nil {
		return err
	}
	found, err := b.findAll(ids)
	if err != nil {
		return err
	}
	earlier, err := b.earlierSlots(b.view())
	if err != nil {
		return err
	}
	for _, m := range found {
		decisions, err := b.decideSlots(append(earlier[members.KeyOf(m.ID())], m.Entry), cancel)
		if err != nil {
			return err
		}
		if len(decisions) == 0 {
			return fmt.Errorf("there is nothing to decide for member %q: their history shows what became of each return code", m.ID())
		}
		events = append(events, decisions...)
	}
	return b.db.Record(events)
}

// decideSlots returns an event for each of a member's slots that has undecided return codes.
func (b *Book) decideSlots(slots []store.Entry, cancel bool) (events []store.Event, err error) {
	for _, e := range slots {
		history, err := b.eventsOf(e.Slot)
		if err != nil {
			return nil, err
		}
		m := b.view().member(e, sumUp(history))
		open := undecided(history, m.oldestReturnCode(), m.version)
		switch {
		case len(open) == 0:
		case cancel:
			events = append(events, b.event(paperCancelled, m.Slot, open[0], ""))
		default:
			events = append(events, b.event(paperKept, m.Slot, slices.Max(open), ""))
		}
		if cancel && len(open) > 1 {
			b.warn(fmt.Errorf("for member %q this cancels the letters from before replacement code %d: decide once more, for the letter with that code", m.ID(), open[0]))
		}
	}
	return events, nil
}
