package registrar

import (
	"context"
	"errors"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// NoteReissueBegun posts a member's next replacement with a key that the board refuses.
func (b *Book) NoteReissueBegun(id string) error {
	m, _, err := b.Find(id)
	if err != nil {
		return err
	}
	if _, err := b.post(context.Background(), m.Slot, &election.Reissue{Registrar: b.id.Self.Index, Slot: m.Slot, Version: m.CodeVersion + 1}); err == nil {
		return errors.New("the board took a replacement with no key")
	}
	return nil
}

// HasRead reports whether the book's view of the board accounts for an entry.
func (b *Book) HasRead(index int64) bool { return b.View().Read > index }

var LongestLog = longestLog

// NoteUpgrade makes all that the book has done so far the work of release 5.0.0.
func (b *Book) NoteUpgrade() error { return b.Record(event.Upgraded, event.NoSlot, b.Owned(), "") }

// NoteOldExport records the export of a member's code as release 5.0.0 did.
func (b *Book) NoteOldExport(id string) error {
	m, _, err := b.Find(id)
	if err != nil {
		return err
	}
	return b.Record(event.Exported, m.Slot, m.CodeVersion, "")
}

// NoteMailBegun records as much as a mailing that is killed before the mail server answers.
func (b *Book) NoteMailBegun(id string) error {
	m, _, err := b.Find(id)
	if err != nil {
		return err
	}
	return b.Record(event.Offered, m.Slot, m.CodeVersion, m.Member().Email)
}

// NoteUnconfirmed records what release 6 did if the list that it restored a book from had other details for a member than these.
func (b *Book) NoteUnconfirmed(lost members.Member) error {
	m, _, err := b.Find(lost.ID)
	if err != nil {
		return err
	}
	ev := b.NewEvent(event.Unconfirmed, m.Slot, int(event.ByCorrection), b.MarksOf(lost.Row()).String()+" "+b.PrintsOf(lost.Row()))
	ev.Was = m.Row
	return b.DB.Write(store.Change{Events: []event.Event{ev}})
}

// NoteReissueBegunWithoutAJournal records what release 6 did before it posted a member's next replacement.
func (b *Book) NoteReissueBegunWithoutAJournal(id string) error {
	m, _, err := b.Find(id)
	if err != nil {
		return err
	}
	return b.Record(event.Reissued, m.Slot, m.CodeVersion+1, event.OnlyBegun)
}

// ReissueAndDie replaces a member's code, and does not record the board's answer.
func (b *Book) ReissueAndDie(ctx context.Context, id string) error {
	m, _, err := b.Find(id)
	if err != nil {
		return err
	}
	if err := b.Record(event.Reissued, m.Slot, m.CodeVersion+1, event.InJournal); err != nil {
		return err
	}
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(b.reissueEntry(m.Entry, m.CodeVersion+1)))
	if err != nil {
		return err
	}
	return b.Sync(ctx, receipt)
}
