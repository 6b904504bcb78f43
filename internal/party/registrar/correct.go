package registrar

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
)

// Addresses are where a member is reached.
type Addresses struct{ Email, Postal string }

// Edit is a member's addresses as a clerk was shown them, and as the clerk left them.
type Edit struct {
	Shown, Typed Addresses
	// Paper is what the clerk says of one that went to an address which changes.
	Paper PaperChoice
}

// ErrVoidsEnvelope is the error of a correction that would cancel a recorded envelope, unless the clerk has chosen so.
var ErrVoidsEnvelope = errors.New("an envelope has come with the return code that went to the old address")

// Over returns the present addresses with each that the clerk has changed in its place.
// stale says that someone else has changed one of those since it was shown.
func (e Edit) Over(present Addresses) (merged Addresses, stale bool) {
	merge := func(shown, typed, present string) string {
		if typed == shown {
			return present
		}
		stale = stale || present != shown
		return typed
	}
	merged = Addresses{merge(e.Shown.Email, e.Typed.Email, present.Email), merge(e.Shown.Postal, e.Typed.Postal, present.Postal)}
	return merged, stale
}

// Correct changes those of a member's addresses that a clerk has changed. Whoever can do that can have a code
// sent to themselves, so the member's email address as it was is told first. If they had none, or the mail does not go,
// their history gets a letter for any postal address that they had. server may be nil.
// A code that may have gone to an address which changes is replaced.
func (b *Book) Correct(ctx context.Context, server *mailer.Server, id string, edit Edit, o letter.Options) error {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return err
	}
	e, m, err := b.planCorrection(ctx, id, edit)
	if e == nil {
		return err
	}
	notices := b.tellOldAddress(ctx, server, form, m)
	for told := m.Entry; ; {
		e.change.Events = append(e.change.Events, notices...)
		err = b.db.Write(e.change)
		if err == nil && e.Replace > 0 {
			return b.replaceSoon(ctx)
		} else if !errors.Is(err, store.ErrChanged) {
			return err
		}
		// The code has gone out meanwhile, or a double click has made the same change.
		e, m, err = b.planCorrection(ctx, id, edit)
		if e == nil {
			return err
		} else if m.Entry != told {
			return store.ErrChanged
		}
	}
}

// planCorrection returns no edit if it fails, or if nothing changes.
func (b *Book) planCorrection(ctx context.Context, id string, typed Edit) (*edit, member, error) {
	e, err := b.beginEdit(ctx, event.ByCorrection, typed.Paper)
	if err != nil {
		return nil, member{}, err
	}
	e.vouched = changes{email: true, address: true}
	m, history, err := b.find(id)
	if err != nil {
		return nil, m, err
	}
	was := m.Member()
	merged, stale := typed.Over(Addresses{was.Email, was.Address})
	now, err := was.Readdressed(merged.Email, merged.Postal)
	if err != nil || now == was {
		return nil, m, err
	} else if stale {
		return nil, m, store.ErrChanged
	}
	if err := e.earlier.checkCorrectable(m.ID()); err != nil {
		return nil, m, err
	}
	e.update(m.Entry, now.Row(), history)
	if err := e.checkInTime(); err != nil {
		return nil, m, err
	}
	if e.Voided > 0 && typed.Paper != CancelPapers {
		return nil, m, ErrVoidsEnvelope
	}
	return e, m, nil
}

// tellOldAddress mails a member that their addresses are being changed, and returns the events that say how that went.
func (b *Book) tellOldAddress(ctx context.Context, server *mailer.Server, form *letter.Form, m member) (events []event.Event) {
	was := m.Member()
	if was.Mailbox() != "" {
		// An address that is being corrected is often a dead one.
		reason := sendNotice(ctx, server, form.Plain(was, m.Slot).Notice())
		if reason == "" {
			return []event.Event{b.event(event.Told, m.Slot, 0, "A mail told "+was.Email+" of the change.")}
		}
		events = append(events, b.event(event.Untold, m.Slot, 0, reason))
	}
	if was.Address != "" {
		events = append(events, b.event(event.Noticed, m.Slot, 0, string(m.Row)))
	}
	return events
}

// noticeTime is how long a correction waits for the mail server, and then for the board.
const noticeTime = 10 * time.Second

// replaceSoon posts the replacement that a correction calls for. If that fails, the next mailing or letter tries again.
func (b *Book) replaceSoon(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, noticeTime)
	defer cancel()
	if err := b.Settle(ctx); err != nil {
		return fmt.Errorf("the addresses are saved, and the old code may still work, since %w", errors.Join(ErrUnconfirmed, err))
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
		return cleanReason(failure.Reason)
	case errors.Is(err, mailer.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded):
		return "the mail server did not answer."
	case err != nil:
		return cleanReason(err.Error())
	}
	return ""
}

const lineSeparator = ", "

func oneLine(text string) string { return strings.ReplaceAll(text, "\n", lineSeparator) }
