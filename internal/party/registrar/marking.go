package registrar

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
)

// This file holds a registrar's turn with the envelope file.

// Envelopes returns those that clerks have recorded, as no registrar has checked them yet.
func (b *Book) Envelopes() (envelopes []paper.Envelope, err error) {
	if b.db == nil {
		return nil, errEmpty
	}
	stored, err := b.db.Envelopes()
	for _, e := range stored {
		codes := strings.Fields(e.Codes)
		envelopes = append(envelopes, paper.Envelope{Number: strconv.Itoa(e.N), Desk: b.id.Self.String(), Codes: codes, Checks: make([]string, len(codes))})
	}
	return envelopes, err
}

// allEnvelopes returns all the envelopes of the book's register, its desk and a file.
func (b *Book) allEnvelopes(ctx context.Context, filed []paper.Envelope) ([]paper.Envelope, error) {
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
	return paper.Gather(b.id.Election, register, filed, recorded)
}

func (b *Book) register() ([]paper.Envelope, error) {
	rows, err := b.db.Register()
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

func (b *Book) saveRegister(envelopes []paper.Envelope) error {
	rows := make([]string, len(envelopes))
	for i, envelope := range envelopes {
		row, err := json.Marshal(envelope)
		if err != nil {
			return err
		}
		rows[i] = string(row)
	}
	return b.db.SaveRegister(rows)
}

// CheckEnvelopes checks a file's envelopes, with all that the book knows of, against the log of a closed poll. It changes nothing.
func (b *Book) CheckEnvelopes(ctx context.Context, filed []paper.Envelope) (*paper.Marking, error) {
	envelopes, err := b.allEnvelopes(ctx, filed)
	if err != nil {
		return nil, err
	}
	return b.newMarking(ctx, envelopes)
}

func (b *Book) newMarking(ctx context.Context, envelopes []paper.Envelope) (*paper.Marking, error) {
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
	if err := b.checkDoubts(roll, envelopes); err != nil {
		return nil, err
	}
	return paper.NewMarking(ctx, b.id, roll, envelopes)
}

// MarkEnvelopes is CheckEnvelopes, and puts the outcome on the log and in the register. It can safely be repeated.
func (b *Book) MarkEnvelopes(ctx context.Context, filed []paper.Envelope) (*paper.Marking, error) {
	turn, err := b.awaitPaperTurn(ctx)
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
	// If the marks now fail, the file's envelopes still keep this registrar from attesting.
	if err := b.saveRegister(marking.Begun()); err != nil {
		return nil, err
	}
	if err := marking.Post(ctx); err != nil {
		return nil, err
	}
	return marking, b.saveRegister(marking.Envelopes)
}

// prepareToMark ends what a marking shows to have come too early: any keying before the first marks, and an attestation before the last.
func (b *Book) prepareToMark(ctx context.Context, marking *paper.Marking) error {
	if marking.IsFirst() { // The fifth release took readings at any time, as when clerks tried the page.
		if err := b.db.DropKeyings(); err != nil {
			return err
		}
	}
	if marking.LeavesUndecided() {
		return b.withdraw(ctx, true)
	}
	return nil
}
