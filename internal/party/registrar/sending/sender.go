// Package sending gets members their codes: by mail, in letters, in files for a mail merge, or by signing in. It also
// sends reminders, and reads the reports of mail that has bounced.
package sending

import "hustings/internal/party/registrar"

// A Sender does that from one book.
type Sender struct {
	*registrar.Book
	// Planned, if not nil, is called before a mailing to more than the members who were named. Its error stops it.
	Planned func(Plan) error
	// Progress, if not nil, is called after each mail and each file of letters, by one goroutine at a time.
	Progress func(Tally)
	// Tested, if not nil, is called when the test mail before a book's first mailing
	// has gone to the sender, with the outcome that SendTest returned. Its error stops the mailing.
	Tested func(outcome string) error
}

// New returns a book's sender.
func New(book *registrar.Book) *Sender { return &Sender{Book: book} }
