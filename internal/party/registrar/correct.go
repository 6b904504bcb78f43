package registrar

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// Correct changes a member's addresses. Whoever can do that can have a code sent to themselves,
// so the member's email address as it was is told first. If they had none, or it is refused,
// Correct returns a page to print and post to any postal address that they had. server may be nil.
func (b *Book) Correct(ctx context.Context, server *mailer.Server, id, email, address string, o letter.Options) (notice []byte, err error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return nil, err
	}
	m, _, err := b.find(id)
	if err != nil {
		return nil, err
	}
	was := m.Member()
	now, err := was.Readdressed(email, address)
	if err != nil || now == was {
		return nil, err
	}
	change, plain := store.Change{Updated: []members.Row{now.Row()}, Events: b.corrections(m.Slot, was, now)}, form.Plain(was, m.Slot)
	mailed := false
	if was.Mailbox() != "" && server == nil {
		return nil, errors.New("the old address must be told of a change, and this desk has no mail server: it needs --smtp and --from")
	} else if was.Mailbox() != "" {
		failure, err := server.SendOne(ctx, plain.Notice())
		if err != nil {
			return nil, fmt.Errorf("nothing was changed, since the old address could not be told: %w", err)
		}
		// An address that is being corrected is often a dead one.
		if mailed = failure == nil; mailed {
			change.Events = append(change.Events, b.event(told, m.Slot, 0, "A mail told "+was.Email+" of the change."))
		} else {
			change.Events = append(change.Events, b.event(untold, m.Slot, 0, cleanReason(failure.Reason)))
		}
	}
	var page bytes.Buffer
	if !mailed && was.Address != "" {
		if err := form.WriteNotices(&page, slices.Values([]letter.Letter{plain})); err != nil {
			return nil, err
		}
		change.Events = append(change.Events, b.event(told, m.Slot, 0, "A letter was written to tell the old postal address of the change."))
	}
	return page.Bytes(), b.db.Write(change)
}

// corrections returns the events for a change to a member's details.
func (b *Book) corrections(slot int, was, now members.Member) (events []store.Event) {
	if was.Email != now.Email {
		events = append(events, b.event(readdressed, slot, 0, was.Email))
	}
	if was.Email = now.Email; was != now {
		events = append(events, b.event(corrected, slot, 0, strings.ReplaceAll(was.Name+"\n"+was.Address, "\n", ", ")))
	}
	return events
}
