package registrar

import (
	"context"
	"errors"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// NoteReissueBegun posts a member's next replacement with a key that the board refuses.
func (b *Book) NoteReissueBegun(id string) error {
	m, _, err := b.find(id)
	if err != nil {
		return err
	}
	if _, err := b.post(context.Background(), m.Slot, &election.Reissue{Registrar: b.id.Self.Index, Slot: m.Slot, Version: m.version + 1}); err == nil {
		return errors.New("the board took a replacement with no key")
	}
	return nil
}

// SaveRegister is the step of MarkEnvelopes that comes before the marks.
func (b *Book) SaveRegister(envelopes []paper.Envelope) error { return b.saveRegister(envelopes) }

// HasRead reports whether the book's view of the board accounts for an entry.
func (b *Book) HasRead(index int64) bool { return b.view().Read > index }

var LongestLog = longestLog

// NoteUpgrade makes all that the book has done so far the work of release 5.0.0.
func (b *Book) NoteUpgrade() error { return b.record(event.Upgraded, event.NoSlot, b.Owned(), "") }

// ReturnCodeOf returns the one that goes with a voting code.
func (b *Book) ReturnCodeOf(code election.Code) string { return b.returnCode(code, "") }

// CancelPaperAndDie does as much of CancelPaper as needs no answer from the board.
func (b *Book) CancelPaperAndDie(id string) error {
	_, err := b.noteCancellations(context.Background(), []string{id})
	return err
}

// NoteOldExport records the export of a member's code as release 5.0.0 did.
func (b *Book) NoteOldExport(id string) error {
	m, _, err := b.find(id)
	if err != nil {
		return err
	}
	return b.record(event.Exported, m.Slot, m.version, "")
}

// NoteMailBegun records as much as a mailing that is killed before the mail server answers.
func (b *Book) NoteMailBegun(id string) error {
	m, _, err := b.find(id)
	if err != nil {
		return err
	}
	return b.record(event.Offered, m.Slot, m.version, m.Member().Email)
}

// NoteUnconfirmed records what release 6 did if the list that it restored a book from had other details for a member than these.
func (b *Book) NoteUnconfirmed(lost members.Member) error {
	m, _, err := b.find(lost.ID)
	if err != nil {
		return err
	}
	ev := b.event(event.Unconfirmed, m.Slot, int(event.ByCorrection), b.marksOf(lost.Row()).String()+" "+b.printsOf(lost.Row()))
	ev.Was = m.Row
	return b.db.Write(store.Change{Events: []event.Event{ev}})
}

// NoteReissueBegunWithoutAJournal records what release 6 did before it posted a member's next replacement.
func (b *Book) NoteReissueBegunWithoutAJournal(id string) error {
	m, _, err := b.find(id)
	if err != nil {
		return err
	}
	return b.record(event.Reissued, m.Slot, m.version+1, event.OnlyBegun)
}

// ReissueAndDie replaces a member's code, and does not record the board's answer.
func (b *Book) ReissueAndDie(ctx context.Context, id string) error {
	m, _, err := b.find(id)
	if err != nil {
		return err
	}
	if err := b.record(event.Reissued, m.Slot, m.version+1, event.InJournal); err != nil {
		return err
	}
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(b.reissueEntry(m.Entry, m.version+1)))
	if err != nil {
		return err
	}
	return b.sync(ctx, receipt)
}
