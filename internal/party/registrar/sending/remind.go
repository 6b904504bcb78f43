package sending

import (
	"context"
	"errors"
	"fmt"
	"math"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
)

// Remind mails the members whose code has gone out and who, by the verified log,
// have not claimed, unless their address is dead. Each gets one
// reminder in a round, and rounds count from 1. A reminder's link holds the code
// only if that code was mailed to the same address.
func (b *Sender) Remind(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	if round < 1 || round > math.MaxUint8 {
		return Tally{}, fmt.Errorf("the round must be from 1 to %d", math.MaxUint8)
	} else if b.Election().IsMeeting() {
		return Tally{}, errors.New("a meeting has no reminders, since members vote only once it has begun")
	}
	return b.remind(ctx, server, round, o, func(m registrar.Member) bool { return int(m.Sent.Round) < round })
}

// RemindAsScheduled is Remind for a round that DueRound has given. It goes to the members who have had
// no reminder since that round's time, and uses up none of Remind's rounds.
func (b *Sender) RemindAsScheduled(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	due := b.Election().Reminders[round-1]
	return b.remind(ctx, server, 0, o, func(m registrar.Member) bool { return int64(m.Sent.RemindedAt) < due })
}

func (b *Sender) remind(ctx context.Context, server *mailer.Server, round int, o letter.Options, isDue func(registrar.Member) bool) (Tally, error) {
	r, err := b.begin(ctx, registrar.Reminding, nil, o, func(m registrar.Member) bool { return isDue(m) && canBeReminded(m) })
	if err != nil {
		return Tally{}, err
	}
	defer r.end()
	if err := b.plan(r); err != nil {
		return Tally{}, err
	}
	note := func(m registrar.Member) event.Event { return b.NewEvent(event.ReminderBegun, m.Slot, round, "") }
	return b.mail(ctx, server, r, note, func(m registrar.Member) (posting, mailer.Mail) {
		mail := r.form.Plain(m.Member(), m.Slot).Reminder()
		if (m.State == registrar.Mailed || m.State == registrar.Failed) && m.WasMailed() {
			mail = b.LetterTo(m, r.form).Reminder()
			mail.ID = b.newMailID(m)
		}
		mail.FailedBefore = m.Sent.LastTry == event.TryPutOff || m.Sent.Deferrals > 0
		return posting{m, event.Reminded, round}, mail
	})
}

func canBeReminded(m registrar.Member) bool {
	mayHaveCode := !m.State.Undelivered() || m.State == registrar.Failed && m.WasMailed()
	return m.State.IsMailedUnasked() && mayHaveCode && !m.Sent.Mailbox.IsDead() && m.HasEmail() && !m.HasPosted()
}
