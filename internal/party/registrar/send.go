package registrar

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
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
	Total int
	// Failed counts the mails that were refused or never answered, and Deferred
	// those that the server wants later.
	Sent, Failed, Deferred int
	// Troubles names the first few members whose mail failed or was deferred, with the reason.
	Troubles []string
}

// maxTroubles is the most members that a Tally names.
const maxTroubles = 10

// SendTest mails the sender a sample in each of the election's languages. It
// returns the server's reason if the sender's own mailbox refused one.
func (b *Book) SendTest(ctx context.Context, server *mailer.Server, o letter.Options) (refusal string, err error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return "", err
	}
	var once sync.Once
	err = mailer.Send(ctx, server, slices.All(form.Samples(server.Sender())), func(_ int, failure *mailer.Failure) error {
		if failure != nil {
			once.Do(func() { refusal = cleanReason(failure.Reason) })
		}
		return nil
	})
	return refusal, err
}

// DescribeTest tells the registrar the outcome of SendTest.
func DescribeTest(server *mailer.Server, refusal string) string {
	if refusal != "" {
		return fmt.Sprintf("The test mail to %s failed, so you may not see bounces either: %s", server.Sender(), refusal)
	}
	return fmt.Sprintf("A test mail went to %s. Check its wording, and that it is not taken for spam.", server.Sender())
}

// testFirst sends the test mail, unless this book has done so before.
func (b *Book) testFirst(ctx context.Context, server *mailer.Server, o letter.Options) error {
	if b.journal.tested {
		return nil
	}
	refusal, err := b.SendTest(ctx, server, o)
	if err == nil && b.Tested != nil {
		err = b.Tested(refusal)
	}
	if err != nil {
		return err
	}
	return b.journal.record(event{kind: tested})
}

// Send mails each selected member who has an email address their code, after a
// test mail to the sender if this is the first mailing. After an error, or a crash, another call goes on with those who are left.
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
			return Tally{}, fmt.Errorf("member %q has no email address, or wants no email: use 'hustings roll letters'", b.rows[slot].ID())
		}
	}
	if len(slots) > 0 {
		if err := b.testFirst(ctx, server, o); err != nil {
			return Tally{}, err
		}
	}
	return b.mail(ctx, server, slots, func(slot int) (event, mailer.Mail) {
		code := b.code(slot)
		return event{kind: Mailed, slot: slot, number: code.Version}, form.Letter(b.rows[slot].Member(), code).Mail()
	})
}

// Remind mails the members whose code has gone out and who, by the verified log,
// have not claimed, unless the server refused their address. Each gets one
// reminder in a round, and rounds count from 1. A reminder's link holds the code
// only if that code was mailed to the same address.
func (b *Book) Remind(ctx context.Context, server *mailer.Server, round int, o letter.Options) (Tally, error) {
	if round < 1 || round > math.MaxUint8 {
		return Tally{}, fmt.Errorf("the round must be from 1 to %d", math.MaxUint8)
	}
	form, err := b.prepare(ctx, o)
	if err != nil {
		return Tally{}, err
	}
	slots := b.slotsWhere(func(slot int, state State) bool {
		sent := b.journal.slot(slot)
		return state.canVote() && !state.Undelivered() && int(sent.round) < round && sent.mailbox != mailboxRefused && b.hasEmail(slot)
	})
	return b.mail(ctx, server, b.deferredLast(slots), func(slot int) (event, mailer.Mail) {
		l := form.Plain(b.rows[slot].Member(), slot)
		if b.state(slot) == Mailed && b.journal.slot(slot).mailbox == mailboxHasCode {
			l = form.Letter(l.Member, b.code(slot))
		}
		return event{kind: reminded, slot: slot, number: round}, l.Reminder()
	})
}

// mail sends what compose gives for each slot, and records the event that goes with it.
func (b *Book) mail(ctx context.Context, server *mailer.Server, slots []int, compose func(slot int) (event, mailer.Mail)) (Tally, error) {
	mails := func(yield func(event, mailer.Mail) bool) {
		synced, reported, saved := time.Now(), time.Now(), b.boardSaved()
		for _, slot := range slots {
			// Read the board again after a while, or when another process has struck
			// out or reissued a code, which updates the saved view.
			if time.Since(synced) > syncEvery || !b.boardSaved().Equal(saved) {
				// Members need their codes even while the board is out of reach.
				brief, cancel := context.WithTimeout(ctx, syncEvery/4)
				_ = b.sync(brief)
				cancel()
				synced, saved = time.Now(), b.boardSaved()
			}
			if time.Since(reported) > reportEvery {
				b.report(ctx)
				reported = time.Now()
			}
			if b.board.LastCall || b.state(slot).canVote() && !yield(compose(slot)) {
				return
			}
		}
	}
	var mu sync.Mutex
	tally := Tally{Total: len(slots)}
	err := mailer.Send(ctx, server, mails, func(e event, failure *mailer.Failure) error {
		count := &tally.Sent
		switch {
		case failure == nil:
		case failure.Later:
			e.kind, e.reason, count = deferred, cleanReason(failure.Reason), &tally.Deferred
		case e.kind == Mailed:
			e.kind, e.reason, count = Failed, cleanReason(failure.Reason), &tally.Failed
		default:
			e.kind, e.reason, count = reminderRefused, cleanReason(failure.Reason), &tally.Failed
		}
		if err := b.journal.record(e); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if *count++; failure != nil && len(tally.Troubles) < maxTroubles {
			m := b.rows[e.slot].Member()
			tally.Troubles = append(tally.Troubles, fmt.Sprintf("member %q (%s): %s", m.ID, m.Email, e.reason))
		}
		if b.Progress != nil {
			b.Progress(tally)
		}
		return nil
	})
	b.report(ctx)
	return tally, err
}

// deferredLast puts the members whose mail was deferred before behind the others, whom they could hold up.
func (b *Book) deferredLast(slots []int) []int {
	var first, last []int
	for _, slot := range slots {
		if b.journal.slot(slot).deferred {
			last = append(last, slot)
		} else {
			first = append(first, slot)
		}
	}
	return append(first, last...)
}

// String gives the counts in a line, and then a line for each of the Troubles.
func (t Tally) String() string {
	text := fmt.Sprintf("Mails sent: %d of %d. Refused: %d.", t.Sent, t.Total, t.Failed)
	if t.Deferred > 0 {
		text += fmt.Sprintf(" To be tried later: %d.", t.Deferred)
	}
	return strings.Join(append([]string{text}, t.Troubles...), "\n  set aside: ")
}

var codeLike = regexp.MustCompile(`(?i)([0-9A-Z]{4}-){2,}[0-9A-Z]*`)

// cleanReason makes a server's reply one short line. A spam filter may quote the
// mail's link, so anything like a code is cut out.
func cleanReason(reply string) string {
	words := strings.FieldsFunc(codeLike.ReplaceAllString(reply, "…"), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.200s", strings.Join(words, " "))
}
