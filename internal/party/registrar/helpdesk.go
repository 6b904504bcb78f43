package registrar

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/wait"
)

// As returns the same book, which names a clerk in what it records.
func (b *Book) As(clerk string) *Book {
	named := *b
	named.clerk = clerk
	return &named
}

// Index reads the board, and prepares the book for Search. The first time, it calls begin
// and takes a while.
func (b *Book) Index(ctx context.Context, begin func()) error {
	if err := b.sync(ctx); err != nil {
		return err
	}
	return b.db.Index(begin)
}

// keepIndex adds to any index the members whom other commands change, until ctx ends, so that no clerk waits for that.
func (b *Book) keepIndex(ctx context.Context) {
	for wait.Sleep(ctx, followEvery) {
		if err := b.db.UpdateIndex(); err != nil {
			b.warn(err) // The next search tries again.
			return
		}
	}
}

// Title names the election and this registrar.
func (b *Book) Title() string {
	return b.id.Election.Title + " (" + b.id.Election.Registrars[b.id.Self.Index].Name + ")"
}

// Print adds to a member's history a letter with their code, which the same clerk can then get from WriteLetter.
func (b *Book) Print(ctx context.Context, id string, o letter.Options) error {
	r, err := b.begin(ctx, writingCodes, []string{id}, o, nil)
	if err != nil {
		return err
	}
	err = r.members.inParts(1, func(part []member) error {
		noted, err := b.noteFirst(ctx, r, part, func(m member) event.Event { return b.event(event.Drafted, m.Slot, m.version, "") })
		if err != nil || len(noted) == 0 {
			return cmp.Or(err, store.ErrChanged)
		}
		return b.db.Write(store.Change{Expected: []members.Row{noted[0].Row}, Events: []event.Event{b.event(event.Printed, noted[0].Slot, noted[0].version, "")}})
	})
	if err != nil {
		return err
	}
	b.reportAfter(ctx, 1)
	return nil
}

// hasLetter reports whether an event stands for a letter that the book's clerk may see.
// One with a code is out of date once the code or an address has changed.
func (b *Book) hasLetter(m member, e event.Event, later []event.Event) bool {
	return e.Kind == event.Noticed || e.Kind == event.Printed && b.clerk != "" && e.Clerk == b.clerk &&
		e.Number == m.version && m.state.canVote() && !m.isBeingReplaced() && !event.Has(later, event.Corrected)
}

// WriteLetter writes the page of a Happening's Letter.
func (b *Book) WriteLetter(ctx context.Context, w io.Writer, id string, number int64, o letter.Options) error {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return err
	}
	m, events, err := b.find(id)
	if err != nil {
		return err
	}
	switch i := slices.IndexFunc(events, func(e event.Event) bool { return e.N == number }); {
	case i < 0 || !b.hasLetter(m, events[i], events[i+1:]):
		return errors.New("that letter is out of date, or is another clerk's")
	case events[i].Kind == event.Noticed:
		return form.WriteNotices(w, slices.Values([]letter.Letter{form.Plain(members.Row(events[i].Detail).Member(), m.Slot)}))
	}
	return form.WritePages(w, slices.Values([]letter.Letter{b.letterTo(m, form)}))
}
