// Package helpdesk is what a clerk can do for one member: find them, read their history with advice, and correct their
// addresses. Package desk has the pages.
package helpdesk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/store"
)

// A Desk does that with one book. It can also send codes and record envelopes.
type Desk struct {
	*registrar.Book
	*sending.Sender
	*postal.Office
	// CannotMail keeps a History from advising a mail.
	CannotMail bool
}

// New returns a book's desk.
func New(book *registrar.Book) *Desk {
	return &Desk{Book: book, Sender: sending.New(book), Office: postal.New(book)}
}

// As returns the same desk, which names a clerk in what it records.
func (b *Desk) As(clerk string) *Desk {
	office := b.Office.As(clerk)
	return &Desk{office.Book, sending.New(office.Book), office, b.CannotMail}
}

// Title names the election and this registrar.
func (b *Desk) Title() string {
	return b.Election().Title + " (" + b.Election().Registrars[b.Identity().Self.Index].Name + ")"
}

// hasLetter reports whether an event stands for a letter that the book's clerk may see.
// One with a code is out of date once the code or an address has changed.
func (b *Desk) hasLetter(m registrar.Member, e event.Event, later []event.Event) bool {
	return e.Kind == event.Noticed || e.Kind == event.Printed && b.Clerk != "" && e.Clerk == b.Clerk &&
		e.Number == m.CodeVersion && m.State.CanVote() && !m.IsBeingReplaced() && !event.Has(later, event.Corrected)
}

// WriteLetter writes the page of a Happening's Letter.
func (b *Desk) WriteLetter(ctx context.Context, w io.Writer, id string, number int64, o letter.Options) error {
	form, err := b.Form(ctx, o)
	if err != nil {
		return err
	}
	m, events, err := b.Find(id)
	if err != nil {
		return err
	}
	switch i := slices.IndexFunc(events, func(e event.Event) bool { return e.N == number }); {
	case i < 0 || !b.hasLetter(m, events[i], events[i+1:]):
		return errors.New("that letter is out of date, or is another clerk's")
	case events[i].Kind == event.Noticed:
		return form.WriteNotices(w, slices.Values([]letter.Letter{form.Plain(members.Row(events[i].Detail).Member(), m.Slot)}))
	}
	return form.WritePages(w, slices.Values([]letter.Letter{b.LetterTo(m, form)}))
}

// Search returns the member whose id is text, and then others who have each of its words in their
// id, name or addresses. It returns at most limit, and needs Index.
func (b *Desk) Search(ctx context.Context, text string, limit int) (found []registrar.Standing, err error) {
	if err := b.Glance(ctx); err != nil {
		return nil, err
	}
	entries, err := b.DB.Search(text, limit)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(x, y store.Entry) int { return cmp.Compare(x.Row, y.Row) })
	ids := []string{text}
	for _, e := range entries {
		ids = append(ids, e.ID())
	}
	for _, id := range ids {
		if m, _, err := b.Find(id); err == nil && (found == nil || m.ID() != found[0].ID) {
			found = append(found, registrar.Standing{Member: m.Member(), State: m.State})
		} else if err != nil && !errors.Is(err, registrar.ErrNoMember) {
			return nil, err
		}
	}
	return found[:min(limit, len(found))], nil
}
