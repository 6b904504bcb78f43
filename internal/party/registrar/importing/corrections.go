package importing

import (
	"context"
	"errors"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// aboutDetails holds the kinds of event that bear on a member's details, whichever slot they have.
var aboutDetails = []event.Kind{event.Readdressed, event.Corrected, event.Unconfirmed, event.Confirmed}

// CorrectAll gives some members the names and addresses in a file of corrections, and adds and strikes nobody.
// A code that may have gone to an earlier name or address is replaced by the next Settle.
func (b *Importer) CorrectAll(ctx context.Context, list *members.List, c Confirmer) (*Difference, error) {
	if err := errors.Join(FitClasses(list, &b.Election().Manifest, false), list.Err()); err != nil {
		return nil, err
	}
	e, err := b.beginEdit(ctx, event.ByCorrection, c.Papers)
	if err != nil {
		return nil, err
	}
	hasName := list.Has(members.Name) || list.Has(members.FirstName) || list.Has(members.LastName)
	e.vouched = registrar.Changes{Name: hasName, Email: list.Has(members.Email), Address: list.Has(members.Address)}
	err = list.Each(func(listed members.Listed) error {
		m, history, err := b.Find(listed.ID())
		if errors.Is(err, registrar.ErrNoMember) {
			e.problems.Add(listed.Line, "%v: only 'hustings roll import' adds members", err)
			return checkDiffering(len(e.problems))
		} else if err != nil {
			return err
		}
		row := list.Over(listed.Row, m.Row)
		if b.slotClass(row) != b.slotClass(m.Row) {
			e.problems.Add(listed.Line, "member %q is in the class %q, which only 'hustings roll import' can change", m.ID(), m.Member().Class)
		}
		if was, now := m.Member().Address, row.Member().Address; strings.Contains(was, "\n") && now != "" && !strings.ContainsAny(now, "\n,") {
			e.problems.Add(listed.Line, "this would replace all of the address %q by one line: give the whole new one, in several columns or with commas", registrar.OneLine(was))
		}
		if err := e.earlier.CheckCorrectable(m.ID()); err != nil && row != m.Row {
			e.problems.Add(listed.Line, "%v", err)
		}
		e.update(m.Entry, row, history)
		return checkDiffering(len(e.lines))
	})
	if err != nil {
		return nil, err
	}
	if err := e.problems.Err(); err != nil {
		return nil, err
	}
	return &e.Difference, e.apply(ctx, c, nil)
}

// corrections returns the events for a change to a member's details. Each holds the member as they were before it.
func (b *Importer) corrections(slot int, before, after members.Row, from event.Source) (events []event.Event) {
	was, now := before.Member(), after.Member()
	add := func(kind event.Kind, detail string) {
		ev := b.NewEvent(kind, slot, int(from), detail)
		ev.Was = was.Row()
		events = append(events, ev)
	}
	if was.Email != now.Email {
		add(event.Readdressed, was.Email)
		was.Email = now.Email
	}
	if was != now {
		add(event.Corrected, registrar.OneLine(was.Name+"\n"+was.Address))
	}
	return events
}

// keepCorrections returns a listed member with the present detail wherever the list still gives one that a correction replaced.
// The membership system has then not heard of the correction. Any other detail is the list's to change.
// Under another name, the id may be another person's, for whom the corrections were not made. The list then undoes them, if a person agrees.
func keepCorrections(listed, present members.Row, history []event.Event) (row members.Row, undoes bool) {
	given, now := listed.Member(), present.Member()
	kept, after := given, now
	for _, e := range slices.Backward(history) {
		was := after
		switch kind := e.Kind; {
		case kind != event.Readdressed && kind != event.Corrected:
		case e.Was != "":
			was = e.Was.Member()
		case kind == event.Readdressed:
			was.Email = e.Detail
		case members.SameWords(e.Detail, given.Name+"\n"+given.Address):
			// Earlier releases kept the name and the postal address as one text, and not the wish for no email.
			was.Name = given.Name
			was.Address = given.Address
			was.NoEmail = given.NoEmail && now.NoEmail
		}
		if event.Source(e.Number) == event.ByCorrection {
			keep(&kept.Name, members.SameWords(given.Name, was.Name) && was.Name != after.Name, now.Name)
			keep(&kept.Email, members.SameEmail(given.Email, was.Email) && was.Email != after.Email, now.Email)
			keep(&kept.Address, members.SameWords(given.Address, was.Address) && was.Address != after.Address, now.Address)
			keep(&kept.Language, given.Language == was.Language && was.Language != after.Language, now.Language)
			keep(&kept.NoEmail, given.NoEmail == was.NoEmail && was.NoEmail != after.NoEmail, now.NoEmail)
		}
		after = was
	}
	if !members.SameWords(kept.Name, now.Name) {
		return listed, kept != given
	}
	return kept.Row(), false
}

func keep[T any](detail *T, isOutdated bool, present T) {
	if isOutdated {
		*detail = present
	}
}

// keepAddresses returns a listed member as a later list may leave them. A portal lets its users change their addresses, so
// a thief of one account would otherwise get the mailed code too. Only a correction, which a person has confirmed, moves that.
func (c *comparison) keepAddresses(present store.Entry, listed members.Row) members.Row {
	if len(c.book.Election().PortalOwners()) == 0 || c.book.HasPortal() || c.facts.Owned == 0 || c.view.Claimed(present.Slot) {
		return listed
	}
	was, now := present.Member(), listed.Member()
	if changed := registrar.Differences(was, now); !changed.Email && !changed.Address {
		return listed
	}
	c.Unconfirmed++
	c.note(lineUnconfirmed, present.Row, listed)
	now.Name = was.Name
	now.Email = was.Email
	now.Address = was.Address
	now.NoEmail = was.NoEmail
	return now.Row()
}
