package registrar

import (
	"time"
)

// AttestationsNote holds, in digits, the highest number that the registrar has given an attestation.
const AttestationsNote = "attestations"

// Note makes a book a paper.Notes, with NotedAt and SetNotes.
func (b *Book) Note(name string) ([]byte, error) {
	if b.DB == nil {
		return nil, ErrEmpty
	}
	return b.DB.Note(name)
}

// NotedAt returns when a note was last set.
func (b *Book) NotedAt(name string) (time.Time, error) {
	if b.DB == nil {
		return time.Time{}, ErrEmpty
	}
	return b.DB.NotedAt(name)
}

// SetNotes returns once some notes are in the journal.
func (b *Book) SetNotes(notes map[string][]byte) error {
	if b.DB == nil {
		return ErrEmpty
	}
	return b.DB.SetNotes(notes)
}
