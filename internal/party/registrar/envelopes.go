package registrar

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// returned says that the desk recorded an envelope with a version of the member's return code. Its detail is the envelope's number.
const returned State = "returned"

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
func (b *Book) returnCode(c election.Code) string {
	if !b.id.Election.TakesPaper() {
		return ""
	}
	return paper.NewSaltedCode(b.id, c.Slot, c.Version, c.Class, b.salt(c.Slot, c.Version)).Format(b.id.Election)
}

// RecordEnvelope notes a returned envelope, and returns the number to write on it. If one with the same codes has come before, it returns that one's.
func (b *Book) RecordEnvelope(ctx context.Context, typed []string) (number int, isNew bool, err error) {
	if err := b.HasAllEnvelopes(); err != nil {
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
	if b.view().isEnding() {
		err = paper.CheckInTime(ctx, b.id, codes[0].Slot)
	}
	if err != nil {
		return 0, false, err
	}
	return b.addEnvelope(0, codes)
}

func (b *Book) addEnvelope(number int, codes []paper.Code) (stored int, isNew bool, err error) {
	var spelt []string
	for _, code := range codes {
		spelt = append(spelt, code.Format(b.id.Election))
	}
	own := codes[b.id.Self.Index]
	return b.db.AddEnvelope(store.Envelope{N: number, Codes: strings.Join(spelt, " "), Clerk: b.clerk}, b.event(returned, own.Slot, own.Version, ""))
}

// RefusedEnvelope is the error of recording an envelope that cannot count.
type RefusedEnvelope struct{ error }

// Envelopes returns those that clerks have recorded, as no registrar has checked them yet.
func (b *Book) Envelopes() (envelopes []paper.Envelope, err error) {
	if b.db == nil {
		return nil, errEmpty
	}
	stored, err := b.db.Envelopes()
	for _, e := range stored {
		codes := strings.Fields(e.Codes)
		envelopes = append(envelopes, paper.Envelope{Number: strconv.Itoa(e.N), Codes: codes, Checks: make([]string, len(codes))})
	}
	return envelopes, withRemedy(err)
}

// CheckEnvelopes checks envelopes against the log of a closed poll.
func (b *Book) CheckEnvelopes(ctx context.Context, envelopes []paper.Envelope) (*paper.Marking, error) {
	closes, err := b.id.Board.AllEntries(ctx, election.KindClose)
	if err != nil {
		return nil, err
	}
	if len(closes) == 0 {
		return nil, paper.ErrPollOpen
	}
	// The receipt keeps a replica that lags from hiding the last claims.
	receipts, err := b.id.Board.Entries(ctx, 0, 1, election.KindClose)
	if err != nil {
		return nil, err
	}
	if err := b.sync(ctx, receipts...); err != nil {
		return nil, err
	}
	roll, unexplained, err := b.paperRoll(envelopes)
	if err != nil {
		return nil, err
	}
	if len(unexplained) > 0 {
		return nil, b.askToDecide(unexplained)
	}
	return paper.NewMarking(ctx, b.id, roll, envelopes)
}
