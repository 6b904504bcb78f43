package postal

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
)

// This file holds a registrar's turn with the envelope file.

// Envelopes returns those that clerks have recorded, as no registrar has checked them yet.
func (b *Office) Envelopes() (envelopes []paper.Envelope, err error) {
	if b.DB == nil {
		return nil, registrar.ErrEmpty
	}
	stored, err := b.DB.Envelopes()
	for _, e := range stored {
		codes := strings.Fields(e.Codes)
		envelopes = append(envelopes, paper.Envelope{Number: strconv.Itoa(e.N), Desk: b.Identity().Self.String(), Codes: codes, Checks: make([]string, len(codes))})
	}
	return envelopes, err
}

// allEnvelopes returns all the envelopes of the book's register, its desk and a file.
func (b *Office) allEnvelopes(ctx context.Context, filed []paper.Envelope) ([]paper.Envelope, error) {
	filed, err := b.withPresentCodes(ctx, filed)
	if err != nil {
		return nil, err
	}
	recorded, err := b.Envelopes()
	if err != nil {
		return nil, err
	}
	register, err := b.register()
	if err != nil {
		return nil, err
	}
	return paper.Gather(b.Election(), register, filed, recorded)
}

func (b *Office) register() ([]paper.Envelope, error) {
	rows, err := b.DB.Register()
	if err != nil {
		return nil, err
	}
	register := make([]paper.Envelope, len(rows))
	for i, row := range rows {
		if err := json.Unmarshal([]byte(row), &register[i]); err != nil {
			return nil, err
		}
	}
	return register, nil
}

// SaveRegister stores the envelopes that this registrar has checked. MarkEnvelopes does so before and after the marks.
func (b *Office) SaveRegister(envelopes []paper.Envelope) error {
	rows := make([]string, len(envelopes))
	for i, envelope := range envelopes {
		row, err := json.Marshal(envelope)
		if err != nil {
			return err
		}
		rows[i] = string(row)
	}
	return b.DB.SaveRegister(rows)
}

// CheckEnvelopes checks a file's envelopes, with all that the book knows of, against the log of a closed poll. It changes nothing.
func (b *Office) CheckEnvelopes(ctx context.Context, filed []paper.Envelope) (*paper.Marking, error) {
	envelopes, err := b.allEnvelopes(ctx, filed)
	if err != nil {
		return nil, err
	}
	return b.newMarking(ctx, envelopes)
}

func (b *Office) newMarking(ctx context.Context, envelopes []paper.Envelope) (*paper.Marking, error) {
	closes, err := b.Identity().Board.AllEntries(ctx, election.KindClose)
	if err != nil {
		return nil, err
	}
	if len(closes) == 0 {
		return nil, paper.ErrPollOpen
	}
	// The receipt keeps a replica that lags from hiding the last claims.
	receipts, err := b.Identity().Board.Entries(ctx, 0, 1, election.KindClose)
	if err != nil {
		return nil, err
	}
	if err := b.Sync(ctx, receipts...); err != nil {
		return nil, err
	}
	roll, unexplained, err := b.paperRoll(envelopes)
	if err != nil {
		return nil, err
	}
	if len(unexplained) > 0 {
		return nil, b.askToDecide(unexplained)
	}
	if err := b.checkDoubts(roll, envelopes); err != nil {
		return nil, err
	}
	return paper.NewMarking(ctx, b.Identity(), roll, envelopes)
}

// MarkEnvelopes is CheckEnvelopes, and puts the outcome on the log and in the register. It can safely be repeated.
func (b *Office) MarkEnvelopes(ctx context.Context, filed []paper.Envelope) (*paper.Marking, error) {
	turn, err := b.AwaitPaperTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	envelopes, err := b.allEnvelopes(ctx, filed)
	if err != nil {
		return nil, err
	}
	marking, err := b.newMarking(ctx, envelopes)
	if err != nil {
		return nil, err
	}
	if err := b.CheckCounted(); err != nil {
		return nil, err
	}
	if err := b.prepareToMark(ctx, marking); err != nil {
		return nil, err
	}
	// if the marks now fail, the file's envelopes still keep this registrar from attesting.
	if err := b.SaveRegister(marking.Begun()); err != nil {
		return nil, err
	}
	if err := marking.Post(ctx); err != nil {
		return nil, err
	}
	return marking, b.SaveRegister(marking.Envelopes)
}

// prepareToMark ends what a marking shows to have come too early: any keying before the first marks, and an attestation before the last.
func (b *Office) prepareToMark(ctx context.Context, marking *paper.Marking) error {
	if marking.IsFirst() { // The fifth release took readings at any time, as when clerks tried the page.
		if err := b.DB.DropKeyings(); err != nil {
			return err
		}
	}
	if marking.LeavesUndecided() {
		return b.withdraw(ctx, true)
	}
	return nil
}
