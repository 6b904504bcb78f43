package postal

import (
	"context"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// CancelPaper is Reissue for members whose letter may be in other hands. No envelope with an earlier return code then counts.
func (b *Office) CancelPaper(ctx context.Context, ids []string) (int, error) {
	if !b.Election().TakesPaper() {
		return 0, paper.ErrNoPaper
	}
	requests, err := b.NoteCancellations(ctx, ids)
	if err != nil {
		return 0, err
	}
	return b.PostNamed(ctx, requests)
}

// NoteCancellations stores each with the duty to replace its code, and returns the requests for those.
func (b *Office) NoteCancellations(ctx context.Context, ids []string) ([]registrar.Request, error) {
	var change store.Change
	requests, err := b.RequestsFor(ctx, ids, func(m registrar.Member) (election.Entry, error) {
		ev := b.NewEvent(event.PaperCancelled, m.Slot, m.CodeVersion+1, "")
		ev.Was = m.Row
		change.Events = append(change.Events, ev)
		change.Owed = append(change.Owed, store.Duty{Slot: m.Slot, Version: m.CodeVersion + 1, Holds: store.HoldsNone})
		return b.NextCode(m)
	})
	if err != nil {
		return nil, err
	}
	return requests, b.DB.Write(change)
}

// paperRoll returns the roll against which to check some envelopes. In the slots that it calls unexplained,
// an envelope has an earlier return code, and nobody has decided whether a replacement cancelled it.
func (b *Office) paperRoll(envelopes []paper.Envelope) (roll paper.Roll, unexplained map[int]bool, err error) {
	v := b.View()
	known, err := b.holdersOf(envelopes)
	if err != nil {
		return nil, nil, err
	}
	oldest, cancelled := map[int]int{}, map[int][]paper.Code{}
	roll = func(slot int) paper.Slot {
		return paper.Slot{OnRoll: slot < v.Size && !v.IsStruck(slot), Claimed: v.Claimed(slot), Oldest: oldest[slot], Cancelled: cancelled[slot], Holder: b.holderOf(known, slot)}
	}
	unexplained = map[int]bool{}
	for _, envelope := range envelopes {
		codes, err := paper.ParseCodes(b.Election(), envelope.Codes)
		if err != nil {
			continue // The check of the envelope gives the error.
		}
		own := codes[b.Identity().Self.Index]
		history, err := b.EventsOf(own.Slot)
		if err != nil {
			return nil, nil, err
		}
		m := v.Member(store.Entry{Slot: own.Slot}, event.SumUp(history))
		oldest[own.Slot] = m.OldestReturnCode()
		if _, isInClub := known[own.Slot]; isInClub && len(b.Restores()) > 0 {
			// A lost machine numbered its later versions otherwise, so checkDoubts asks about those.
			oldest[own.Slot] = min(m.OldestReturnCode(), b.sharedVersion(own.Slot)+1)
		}
		if b.isSurelyCancelled(own, history) || b.decisionOn(own, history) == event.CodeCancelled {
			cancelled[own.Slot] = append(cancelled[own.Slot], own)
		}
		_, refusal := paper.Check(b.Identity(), roll, envelope.Codes)
		if refusal == nil && len(undecided(history, own.Version, m.CodeVersion)) > 0 {
			unexplained[own.Slot] = true
		}
	}
	return roll, unexplained, nil
}
