// Package postal takes a registrar's paper ballots from the post to the record: it records and marks the envelopes, stores
// the clerks' keyings, and attests the papers. Package paper has the rules and formats, which need no book.
package postal

import (
	"sync/atomic"

	"hustings/internal/party/registrar"
)

// An Office does that with one book.
type Office struct {
	*registrar.Book
	*known
}

// known is what spares an Office questions to the board.
type known struct {
	// marked is at most the number of envelopes that are marked on the log.
	marked atomic.Int64
	// hasKeyed says that this process has stored a keying.
	hasKeyed atomic.Bool
}

// New returns a book's office.
func New(book *registrar.Book) *Office { return &Office{book, new(known)} }

// As returns the same office, which names a clerk in what it records.
func (b *Office) As(clerk string) *Office { return &Office{b.Book.As(clerk), b.known} }
