package helpdesk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/store"
)

// Correct changes those of a member's addresses that a clerk has changed. Whoever can do that can have a code
// sent to themselves, so the member's email address as it was is told first. If they had none, or the mail does not go,
// their history gets a letter for any postal address that they had. server may be nil.
// A code that may have gone to an address which changes is replaced.
func (b *Desk) Correct(ctx context.Context, server *mailer.Server, id string, edit importing.Edit, o letter.Options) error {
	form, err := b.Form(ctx, o)
	if err != nil {
		return err
	}
	e, m, err := importing.New(b.Book).PlanCorrection(ctx, id, edit)
	if e == nil {
		return err
	}
	notices := b.tellOldAddress(ctx, server, form, m)
	for told := m.Entry; ; {
		e.Change.Events = append(e.Change.Events, notices...)
		err = b.DB.Write(e.Change)
		if err == nil && e.Replace > 0 {
			return b.replaceSoon(ctx)
		} else if !errors.Is(err, store.ErrChanged) {
			return err
		}
		// The code has gone out meanwhile, or a double click has made the same change.
		e, m, err = importing.New(b.Book).PlanCorrection(ctx, id, edit)
		if e == nil {
			return err
		} else if m.Entry != told {
			return store.ErrChanged
		}
	}
}

// tellOldAddress mails a member that their addresses are being changed, and returns the events that say how that went.
func (b *Desk) tellOldAddress(ctx context.Context, server *mailer.Server, form *letter.Form, m registrar.Member) (events []event.Event) {
	was := m.Member()
	if was.Mailbox() != "" {
		// An address that is being corrected is often a dead one.
		reason := sendNotice(ctx, server, form.Plain(was, m.Slot).Notice())
		if reason == "" {
			return []event.Event{b.NewEvent(event.Told, m.Slot, 0, "A mail told "+was.Email+" of the change.")}
		}
		events = append(events, b.NewEvent(event.Untold, m.Slot, 0, reason))
	}
	if was.Address != "" {
		events = append(events, b.NewEvent(event.Noticed, m.Slot, 0, string(m.Row)))
	}
	return events
}

// noticeTime is how long a correction waits for the mail server, and then for the board.
const noticeTime = 10 * time.Second

// replaceSoon posts the replacement that a correction calls for. If that fails, the next mailing or letter tries again.
func (b *Desk) replaceSoon(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, noticeTime)
	defer cancel()
	if err := b.Settle(ctx); err != nil {
		return fmt.Errorf("the addresses are saved, and the old code may still work, since %w", errors.Join(registrar.ErrUnconfirmed, err))
	}
	return nil
}

// sendNotice returns why a mail did not go, or nothing if it did. server may be nil.
func sendNotice(ctx context.Context, server *mailer.Server, notice mailer.Mail) (reason string) {
	if server == nil {
		return "this desk has no mail server."
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTime)
	defer cancel()
	switch failure, err := server.SendOne(ctx, notice); {
	case failure != nil:
		return sending.CleanReason(failure.Reason)
	case errors.Is(err, mailer.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded):
		return "the mail server did not answer."
	case err != nil:
		return sending.CleanReason(err.Error())
	}
	return ""
}
