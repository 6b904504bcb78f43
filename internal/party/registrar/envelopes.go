package registrar

import (
	"context"
	"errors"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// hasPosted reports whether the desk has an envelope from the member, whose return code was not cancelled.
func (m member) hasPosted() bool {
	return m.sent.hasEnvelope && int(m.sent.returned) >= m.oldestReturnCode()
}

// adviseOnEnvelope adds to the advice for a member who can vote.
func (m member) adviseOnEnvelope(tell, do string) (string, string) {
	switch {
	case m.hasPosted():
		return "An envelope with your return code has come. If you also use your code online, it will be set aside.",
			"If the member did not post it, replace the code and cancel the paper. " + do
	case m.sent.hasEnvelope:
		return "An envelope came with your earlier return code, and will not count, since that code was cancelled. Please vote again. " + tell, do
	}
	return tell, do
}

// withPaper adds the ballot paper, as it now reads, to the first registrar's form.
func (b *Book) withPaper(ctx context.Context, form *letter.Form) error {
	if !b.id.Election.TakesPaper() || b.id.Self.Index != 0 {
		return nil
	}
	changes, err := b.id.Board.AllEntries(ctx, election.KindWithdraw, election.KindCorrect)
	if err != nil {
		return errors.Join(ErrNoBoard, err)
	}
	form.AddBallotPaper(changes)
	return nil
}

// returnCode is the one that goes with a voting code, or is empty if the election takes no paper.
func (b *Book) returnCode(c election.Code, to members.Row) string {
	if !b.id.Election.TakesPaper() {
		return ""
	}
	return b.newReturnCode(c, to).Format(b.id.Election)
}

// RecordEnvelope notes a returned envelope, and returns the number to write on it. If one with the same codes has come before,
// it returns that one's, and calls it new only if it came in the same form.
func (b *Book) RecordEnvelope(ctx context.Context, typed []string, form string) (number int, isNew bool, err error) {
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
	codes, err := paper.Check(b.id, roll, typed)
	if err != nil {
		return 0, false, &RefusedEnvelope{err}
	}
	ctx, cancel := context.WithTimeout(ctx, clerksWait)
	defer cancel()
	turn, err := b.awaitPaperTurn(ctx)
	if err != nil {
		return 0, false, err
	}
	defer turn.Close()
	return b.addEnvelope(store.Envelope{Form: form}, typed, func() error { return b.admitEnvelope(ctx, codes[0].Slot) })
}

// addEnvelope stores an envelope with some codes if it is new, and admit agrees.
func (b *Book) addEnvelope(e store.Envelope, typed []string, admit func() error) (number int, isNew bool, err error) {
	codes, err := b.checkGenuine(typed)
	if err != nil {
		return 0, false, err
	}
	e.Codes = paper.Spell(b.id.Election, codes)
	e.Clerk = b.clerk
	stored, err := b.db.FindEnvelope(e.Codes)
	if err == nil && stored.N == 0 {
		if err := admit(); err != nil {
			return 0, false, err
		}
		own := codes[b.id.Self.Index]
		stored, err = b.db.AddEnvelope(e, b.event(event.Returned, own.Slot, own.Version, ""))
		isNew = stored.Form == e.Form
	}
	return stored.N, isNew || e.Form != "" && stored.Form == e.Form, err
}

// admitEnvelope refuses an envelope that comes too late. For any other, it keeps the papers from being published without it.
func (b *Book) admitEnvelope(ctx context.Context, slot int) error {
	isEnding := b.view().isEnding()
	if isEnding {
		if err := paper.CheckInTime(ctx, b.id, slot); err != nil {
			return err
		}
	}
	return b.withdraw(ctx, isEnding)
}

// RefusedEnvelope is the error of recording an envelope that cannot count.
type RefusedEnvelope struct{ error }

// LatestEnvelopes counts the desk's envelopes, and returns the last few.
func (b *Book) LatestEnvelopes(most int) (total int, latest []store.Envelope, err error) {
	return b.db.LatestEnvelopes(most)
}
