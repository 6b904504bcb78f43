package registrar

import (
	"context"
	"fmt"
	"math"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
)

// Remind mails the members whose code has gone out and who, by the verified log,
// have not claimed, unless their address is dead. Each gets one
// reminder in a round, and rounds count from 1. A reminder's link holds the code
// only if that code was mailed to the same address.
func (b *Book) Remind(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	if round < 1 || round > math.MaxUint8 {
		return Tally{}, fmt.Errorf("the round must be from 1 to %d", math.MaxUint8)
	}
	return b.remind(ctx, server, round, o, func(m member) bool { return int(m.sent.round) < round })
}

// RemindAsScheduled is Remind for a round that DueRound has given. It goes to the members who have had
// no reminder since that round's time, and uses up none of Remind's rounds.
func (b *Book) RemindAsScheduled(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	due := b.id.Election.Reminders[round-1]
	return b.remind(ctx, server, 0, o, func(m member) bool { return int64(m.sent.remindedAt) < due })
}

func (b *Book) remind(ctx context.Context, server *mailer.Server, round int, o letter.Options, isDue func(member) bool) (Tally, error) {
	r, err := b.begin(ctx, reminding, nil, o, func(m member) bool { return isDue(m) && m.canBeReminded() })
	if err != nil {
		return Tally{}, err
	}
	defer r.end()
	if err := b.plan(r); err != nil {
		return Tally{}, err
	}
	note := func(m member) event.Event { return b.event(event.ReminderBegun, m.Slot, round, "") }
	return b.mail(ctx, server, r, note, func(m member) (posting, mailer.Mail) {
		mail := r.form.Plain(m.Member(), m.Slot).Reminder()
		if (m.state == Mailed || m.state == Failed) && m.wasMailed() {
			mail = b.letterTo(m, r.form).Reminder()
			mail.ID = b.newMailID(m)
		}
		mail.FailedBefore = m.sent.lastTry == tryPutOff || m.sent.deferrals > 0
		return posting{m, event.Reminded, round}, mail
	})
}

func (m member) canBeReminded() bool {
	mayHaveCode := !m.state.Undelivered() || m.state == Failed && m.wasMailed()
	return m.state.isMailedUnasked() && mayHaveCode && !m.sent.mailbox.isDead() && m.hasEmail() && !m.hasPosted()
}
