package registrar

import (
	"context"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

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
		ev := b.event(event.PaperCancelled, m.Slot, m.version+1, "")
		ev.Was = m.Row
		change.Events = append(change.Events, ev)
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
		if b.isSurelyCancelled(own, history) || b.decisionOn(own, history) == event.CodeCancelled {
			cancelled[own.Slot] = append(cancelled[own.Slot], own)
		}
		_, refusal := paper.Check(b.id, roll, envelope.Codes)
		if refusal == nil && len(undecided(history, own.Version, m.version)) > 0 {
			unexplained[own.Slot] = true
		}
	}
	return roll, unexplained, nil
}
