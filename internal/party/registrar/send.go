package registrar

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
)

// syncEvery is how often a mailing reads the board again. Millions of mails take
// hours, in which members claim and codes are reissued.
const syncEvery = time.Minute

// Tally counts the mails of one mailing.
type Tally struct {
	// Total is the number that the mailing set out to send.
	Total        int
	Sent, Failed int
}

// Send mails each selected member who has an email address their code. After an
// error, or a crash, another call goes on with those who are left.
func (b *Book) Send(ctx context.Context, server *mailer.Server, s Selection, o letter.Options) (Tally, error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return Tally{}, err
	}
	slots, err := b.selected(s, func(slot int, _ State) bool { return b.hasEmail(slot) })
	if err != nil {
		return Tally{}, err
	}
	for _, slot := range slots {
		if !b.hasEmail(slot) {
			return Tally{}, fmt.Errorf("member %q has no email address: use 'hustings roll letters'", b.rows[slot].ID())
		}
	}
	return b.mail(ctx, server, slots, func(slot int) (event, mailer.Mail) {
		code := b.code(slot)
		return event{kind: Mailed, slot: slot, number: code.Version}, form.Letter(b.rows[slot].Member(), code).Mail()
	})
}

// Remind mails the members whose code has gone out and who, by the verified log,
// have not claimed. Each gets one reminder in a round, and rounds count from 1.
func (b *Book) Remind(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	if round < 1 || round > math.MaxUint8 {
		return Tally{}, fmt.Errorf("the round must be from 1 to %d", math.MaxUint8)
	}
	form, err := b.prepare(ctx, o)
	if err != nil {
		return Tally{}, err
	}
	slots := b.slotsWhere(func(slot int, state State) bool {
		return state.canVote() && !state.Undelivered() && int(b.journal.slot(slot).round) < round && b.hasEmail(slot)
	})
	return b.mail(ctx, server, slots, func(slot int) (event, mailer.Mail) {
		return event{kind: reminded, slot: slot, number: round}, form.Reminder(b.rows[slot].Member())
	})
}

// mail sends what compose gives for each slot, and records the event that goes with it.
func (b *Book) mail(ctx context.Context, server *mailer.Server, slots []int, compose func(slot int) (event, mailer.Mail)) (Tally, error) {
	mails := func(yield func(event, mailer.Mail) bool) {
		synced := time.Now()
		for _, slot := range slots {
			if time.Since(synced) > syncEvery {
				// Members need their codes even while the board is out of reach.
				brief, cancel := context.WithTimeout(ctx, syncEvery/4)
				_ = b.sync(brief)
				cancel()
				synced = time.Now()
			}
			if b.board.LastCall || b.state(slot).canVote() && !yield(compose(slot)) {
				return
			}
		}
	}
	var mu sync.Mutex
	tally := Tally{Total: len(slots)}
	err := mailer.Send(ctx, server, mails, func(e event, refusal *mailer.Refusal) error {
		if refusal != nil && e.kind == Mailed {
			e.kind, e.reason = Failed, cleanReason(refusal.Reason)
		}
		if err := b.journal.record(e); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if refusal == nil {
			tally.Sent++
		} else {
			tally.Failed++
		}
		if b.Progress != nil {
			b.Progress(tally)
		}
		return nil
	})
	return tally, err
}

var codeLike = regexp.MustCompile(`(?i)([0-9A-Z]{4}-){2,}[0-9A-Z]*`)

// cleanReason makes a server's reply one short line. A spam filter may quote the
// mail's link, so anything like a code is cut out.
func cleanReason(reply string) string {
	words := strings.FieldsFunc(codeLike.ReplaceAllString(reply, "…"), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.200s", strings.Join(words, " "))
}
