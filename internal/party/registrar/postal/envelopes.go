package postal

import (
	"context"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
)

// RecordEnvelope notes a returned envelope, and returns the number to write on it. If one with the same codes has come before,
// it returns that one's, and calls it new only if it came in the same form.
func (b *Office) RecordEnvelope(ctx context.Context, typed []string, form string) (number int, isNew bool, err error) {
	if err := b.CatchUp(); err != nil {
		return 0, false, err
	}
	typed, err = b.presentCodes(typed)
	if err != nil {
		return 0, false, err
	}
	// If a replacement is unexplained, the registrar decides before it marks.
	roll, _, err := b.paperRoll([]paper.Envelope{{Codes: typed}})
	if err != nil {
		return 0, false, err
	}
	codes, err := paper.Check(b.Identity(), roll, typed)
	if err != nil {
		return 0, false, &RefusedEnvelope{err}
	}
	ctx, cancel := context.WithTimeout(ctx, registrar.ClerksWait)
	defer cancel()
	turn, err := b.AwaitPaperTurn(ctx)
	if err != nil {
		return 0, false, err
	}
	defer turn.Close()
	return b.addEnvelope(store.Envelope{Form: form}, typed, func() error { return b.admitEnvelope(ctx, codes[0].Slot) })
}

// addEnvelope stores an envelope with some codes if it is new, and admit agrees.
func (b *Office) addEnvelope(e store.Envelope, typed []string, admit func() error) (number int, isNew bool, err error) {
	codes, err := b.checkGenuine(typed)
	if err != nil {
		return 0, false, err
	}
	e.Codes = paper.Spell(b.Election(), codes)
	e.Clerk = b.Clerk
	stored, err := b.DB.FindEnvelope(e.Codes)
	if err == nil && stored.N == 0 {
		if err := admit(); err != nil {
			return 0, false, err
		}
		own := codes[b.Identity().Self.Index]
		stored, err = b.DB.AddEnvelope(e, b.NewEvent(event.Returned, own.Slot, own.Version, ""))
		isNew = stored.Form == e.Form
	}
	return stored.N, isNew || e.Form != "" && stored.Form == e.Form, err
}

// admitEnvelope refuses an envelope that comes too late. For any other, it keeps the papers from being published without it.
func (b *Office) admitEnvelope(ctx context.Context, slot int) error {
	isEnding := b.View().IsEnding()
	if isEnding {
		if err := paper.CheckInTime(ctx, b.Identity(), slot); err != nil {
			return err
		}
	}
	return b.withdraw(ctx, isEnding)
}

// RefusedEnvelope is the error of recording an envelope that cannot count.
type RefusedEnvelope struct{ error }

// LatestEnvelopes counts the desk's envelopes, and returns the last few.
func (b *Office) LatestEnvelopes(most int) (total int, latest []store.Envelope, err error) {
	return b.DB.LatestEnvelopes(most)
}
