package sending

import (
	"context"
	"errors"
	"strings"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
)

// Anyone can ask in a member's name, so these limit what a stranger can put in their mailbox, and make the registrar pay in postage.
const (
	resendGap       = 10 * time.Minute
	maxResendsInDay = 3
	maxCopies       = 2
)

const (
	// maxHousehold is the most members whom one email address finds.
	maxHousehold = 20
	// maxPadded is the longest id that is found without its leading zeros.
	maxPadded = 16
	// MaxResent is the most members for one call of Resend. After more, the book would count its whole roll again.
	MaxResent = registrar.SmallRoll / 1000
)

// Asked is what a request for a lost code has led to.
type Asked struct {
	// Mails holds the ids of the members for Resend.
	Mails []string
	// Copies counts the members whom the next Letters or Export includes again.
	Copies int
}

// AskAgain takes a stranger's request for the code of the members who have an id or an email address. A code goes again only in the way
// that it last went to an address, and is never replaced. The book must be indexed, and follow the board.
func (b *Sender) AskAgain(typed string, now time.Time) (asked Asked, err error) {
	if b.View().IsEnding() {
		return asked, nil
	}
	ids, err := b.idsFor(strings.Map(asTyped, typed))
	if err != nil {
		return asked, err
	}
	for _, id := range ids {
		m, events, err := b.Find(id)
		if err != nil {
			return asked, err
		}
		kind := m.WayToResend()
		if kind == "" || isAskedTooOften(events, kind, now) {
			continue
		}
		ev := b.NewEvent(kind, m.Slot, m.CodeVersion, "")
		ev.Time = now.Unix()
		if err := b.DB.Write(store.Change{Events: []event.Event{ev}}); err != nil {
			return asked, err
		}
		if kind == event.AskedForMail {
			asked.Mails = append(asked.Mails, id)
		} else {
			asked.Copies++
		}
	}
	return asked, nil
}

// asTyped reads the digits of an Arabic or Persian keyboard as a list has them.
func asTyped(r rune) rune {
	for _, zero := range "٠۰" {
		if zero <= r && r <= zero+9 {
			return '0' + r - zero
		}
	}
	return r
}

// idsFor returns the ids that a text may mean.
func (b *Sender) idsFor(typed string) (ids []string, err error) {
	if strings.Contains(typed, "@") {
		found, err := b.DB.WithEmail(typed, maxHousehold)
		for _, e := range found {
			ids = append(ids, e.ID())
		}
		if err != nil || ids != nil {
			return ids, err
		}
	}
	isNumber := strings.Trim(typed, "0123456789") == ""
	for {
		e, found, err := b.DB.Find(typed)
		if found {
			return []string{e.ID()}, err
		}
		if err != nil || !isNumber || len(typed) >= maxPadded {
			return nil, err
		}
		typed = "0" + typed
	}
}

func isAskedTooOften(history []event.Event, kind event.Kind, now time.Time) bool {
	ever, today := 0, 0
	for _, e := range history {
		if e.Kind != kind {
			continue
		}
		age := now.Sub(time.Unix(e.Time, 0))
		if age < resendGap {
			return true
		}
		ever++
		if age < 24*time.Hour {
			today++
		}
	}
	return today >= maxResendsInDay || kind == event.AskedForCopy && ever >= maxCopies
}

// AwaitingMail returns those of some members who have asked for a mail, and have not been mailed or claimed since.
func (b *Sender) AwaitingMail(ids []string) (due []string, err error) {
	found, err := b.FindAll(ids)
	for _, m := range found {
		if m.AwaitsMail() {
			due = append(due, m.ID())
		}
	}
	return due, err
}

// AllAwaitingMail is AwaitingMail for the whole roll.
func (b *Sender) AllAwaitingMail() (due []string, err error) {
	found, _, err := b.MembersWhere(registrar.Member.AwaitsMail)
	for _, m := range found {
		due = append(due, m.ID())
	}
	return due, err
}

// Resend mails those of some members who are AwaitingMail. So it can be repeated after a failure.
func (b *Sender) Resend(ctx context.Context, server *mailer.Server, ids []string, o letter.Options) (Tally, error) {
	// Send would mail a member who has just claimed.
	if err := b.SyncAndLearn(ctx); err != nil {
		return Tally{}, err
	}
	due, err := b.AwaitingMail(ids)
	if err != nil {
		return Tally{}, err
	}
	if len(due) == 0 {
		return Tally{}, nil // An empty selection would be everyone.
	}
	tally, err := b.Send(ctx, server, Selection{Members: due}, o)
	if errors.Is(err, registrar.ErrTooLate) {
		return tally, nil
	}
	return tally, err
}
