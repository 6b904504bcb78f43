package registrar

import (
	"context"
	"errors"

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

// HasRead reports whether the book's view of the board accounts for an entry.
func (b *Book) HasRead(index int64) bool { return b.view().Read > index }

var LongestLog = longestLog
