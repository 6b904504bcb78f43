package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/wait"
)

const (
	// syncEvery is how often a mailing reads the board again. Millions of mails take
	// hours, in which members claim, codes are reissued, and the officer may stop the poll.
	syncEvery = 5 * time.Second
	// maxDeferrals is the number of mailings in a row after which a member who has a letter is not tried
	// again, and no member keeps a mailing to everyone again unfinished.
	maxDeferrals = 3
	// maxNotedAhead is the most mails that are noted as begun with one write. After a crash, the history says of each that it may have gone.
	maxNotedAhead = 500
)

// Tally counts the mails of one mailing.
type Tally struct {
	// Total is the number that the mailing set out to send.
	Total int
	// Failed counts the mails whose address is dead or that were never answered, and Deferred
	// those that the server did not take for any other reason.
	Sent, Failed, Deferred int
	// OnPaper counts the members among Deferred whose code is in a letter.
	OnPaper int
	// Held counts the members who are not in Total because their addresses may be out of date.
	Held int
	// Troubles names the first few members whose mail failed or was deferred, with the reason.
	Troubles []string
	// Began is when the first was begun.
	Began time.Time
}

// Finish returns when the rest will be done, at the pace so far.
func (t Tally) Finish() time.Time {
	done := max(1, t.Sent+t.Failed+t.Deferred)
	return t.Began.Add(time.Duration(float64(time.Since(t.Began)) * float64(t.Total) / float64(done)))
}

// Plan is a mailing that is about to begin.
type Plan struct {
	Mails int
	// Resumed says that they are the rest of a mailing to everyone again.
	Resumed bool
	// Opens and Closes are the poll's times.
	Opens, Closes time.Time
}

// maxTroubles is the most members that a Tally names.
const maxTroubles = 10

// SendTest mails the sender a sample in each of the election's languages. It returns
// a sentence for the registrar, and whether the sender's own mailbox refused one.
func (b *Book) SendTest(ctx context.Context, server *mailer.Server, o letter.Options) (outcome string, refused bool, err error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return "", false, err
	}
	for _, sample := range form.Samples(server.Sender()) {
		if failure, err := server.SendOne(ctx, sample); err != nil {
			return "", false, err
		} else if failure != nil {
			return fmt.Sprintf("The test mail to %s failed, so you may not see bounces either: %s", server.Sender(), cleanReason(failure.Reason)), true, nil
		}
	}
	return fmt.Sprintf("A test mail went to %s. Check its wording, and that it is not taken for spam.", server.Sender()), false, nil
}

// testFirst sends the test mail, unless this book has done so before.
func (b *Book) testFirst(ctx context.Context, server *mailer.Server, o letter.Options) error {
	if facts, err := b.facts(); err != nil || facts.Tested {
		return err
	}
	outcome, _, err := b.SendTest(ctx, server, o)
	if err == nil && b.Tested != nil {
		err = b.Tested(outcome)
	}
	if err != nil {
		return err
	}
	return b.db.Write(store.Change{Tested: true})
}

// Send mails each selected member who has an email address their code, after a
// test mail to the sender if this is the first mailing. After an error, or a crash, another call goes on with those who are left.
func (b *Book) Send(ctx context.Context, server *mailer.Server, s Selection, o letter.Options) (Tally, error) {
	r, err := b.begin(ctx, sendingCodes, s.Members, o, func(m member) bool { return (s.includes(m) || m.isOwedMail() || m.awaitsMail()) && m.hasEmail() })
	if err != nil {
		return Tally{}, err
	}
	defer r.end()
	if s.Again && len(s.Members) == 0 {
		if err := b.resume(r); err != nil {
			return Tally{}, err
		}
	}
	if s.Limit > 0 && len(s.Members) == 0 {
		r.members = r.members.first(s.Limit)
	}
	if len(s.Members) > 0 {
		if err := r.members.each(checkHasEmail); err != nil {
			return Tally{}, err
		}
	}
	if err := b.plan(r); err != nil {
		return Tally{}, err
	}
	if r.members.len() > 0 {
		if err := b.testFirst(ctx, server, o); err != nil {
			return Tally{}, err
		}
	}
	note := func(m member) event.Event { return b.event(event.Offered, m.Slot, m.version, m.Member().Email) }
	return b.mail(ctx, server, r, note, func(m member) (posting, mailer.Mail) {
		mail := b.letterTo(m, r.form).Mail()
		mail.ID = b.newMailID(m)
		mail.FailedBefore = m.sent.deferrals > 0 || m.sent.mailbox.hasFailed()
		return posting{m, event.Mailed, m.version}, mail
	})
}

func checkHasEmail(m member) error {
	if !m.hasEmail() {
		return fmt.Errorf("member %q has no email address, or wants no email, so they need a letter", m.ID())
	}
	return nil
}

// isOwedMail reports whether a member got a letter because their mail was put off. Mail is quicker, and the letter may have nowhere to go.
func (m member) isOwedMail() bool {
	wasPutOff := m.sent.deferrals > 0 || m.sent.mailbox == mailboxOwed
	return (m.state == Printed || m.state == Exported) && wasPutOff && m.sent.deferrals < maxDeferrals
}

// resume leaves in a run only the members whom the last mailing to everyone again has yet to reach. If it has left none, the run is the next.
func (b *Book) resume(r *run) (err error) {
	isDone := func(m member) bool { return int64(m.sent.at) > r.repeated.N && m.state != Waiting }
	// A member who has never been tried may have joined since, and a mailbox may stay full for good.
	isLeft := func(m member) bool {
		return !isDone(m) && (m.state != Waiting || m.sent.deferrals > 0 || m.sent.last() == "" && m.Slot < r.repeated.Number) && m.sent.deferrals < maxDeferrals
	}
	if r.repeated.N > 0 {
		_, r.resumed, err = r.members.find(isLeft)
		if err != nil {
			return err
		}
	}
	if !r.resumed {
		return b.record(event.Repeated, event.NoSlot, b.view().Size, "")
	}
	r.members, err = r.members.without(isDone)
	return err
}

// posting is a mail to a member, with the kind and number of the event that it makes if it goes.
type posting struct {
	member
	kind   event.Kind
	number int
}

func (b *Book) plan(r *run) error {
	if b.Planned == nil || r.turn == nil || r.members.len() == 0 {
		return nil
	}
	return b.Planned(Plan{Mails: r.members.len(), Resumed: r.resumed, Opens: time.Unix(b.id.Election.Opens, 0), Closes: time.Unix(b.view().Deadline, 0)})
}

// mail sends what compose gives for each member of a run, after storing what note gives, and records what becomes of it.
func (b *Book) mail(ctx context.Context, server *mailer.Server, r *run, note func(member) event.Event, compose func(member) (posting, mailer.Mail)) (Tally, error) {
	sending, stop := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		b.keepUp(sending, syncEvery, func() {
			if err := b.view().tooLate(); err != nil {
				stop(err)
			}
		})
	})
	watchers.Go(func() { b.followMoves(sending) })
	watchers.Go(func() {
		for wait.Sleep(sending, reportEvery) {
			b.report(sending, nil)
		}
	})
	// begun holds the mails to named members, which the history shows as begun.
	var begun []posting
	mails := func(yield func(posting, mailer.Mail) bool) {
		err := b.eachDue(sending, r, min(server.PerSecond(), maxNotedAhead), note, func(m member) bool {
			p, mail := compose(m)
			if r.turn == nil {
				begun = append(begun, p)
			}
			return yield(p, mail)
		})
		if err != nil {
			stop(err)
		}
	}
	tally := Tally{Total: r.members.len(), Held: r.held, Began: time.Now()}
	// The tally counts a mail once its outcome is in the journal. The progress does not wait for that.
	var mu sync.Mutex
	progress, count := tally, func(o outcome) { tally.add(o.posting, o.failure) }
	outcomes, recorded := make(chan outcome, maxQueuedOutcomes), make(chan error, 1)
	go func() { recorded <- b.recordOutcomes(outcomes, count, stop) }()
	err := mailer.Send(sending, server, mails, func(p posting, failure *mailer.Failure) error {
		outcomes <- outcome{p, failure}
		mu.Lock()
		defer mu.Unlock()
		progress.add(p, failure)
		if b.Progress != nil {
			b.Progress(progress)
		}
		return nil
	})
	close(outcomes)
	err = cmp.Or(<-recorded, err, context.Cause(sending))
	if errors.Is(err, mailer.ErrUnreachable) && tally.Sent+tally.Failed+tally.Deferred == 0 {
		for _, p := range begun {
			err = errors.Join(err, b.record(event.Deferred, p.Slot, p.number, "it could not be reached."))
		}
	}
	stop(nil)
	watchers.Wait()
	b.reportAfter(ctx, r.members.len())
	return tally, err
}

// eachDue gives use each member of a run who, as they stand when their turn comes, is still to get a mail. It notes some of them ahead.
func (b *Book) eachDue(ctx context.Context, r *run, ahead int, note func(member) event.Event, use func(member) bool) error {
	var seen *boardView
	return unlessEnough(r.members.inParts(ahead, func(next []member) error {
		for len(next) > 0 {
			noted, err := b.noteFirst(ctx, r, next, note)
			if err != nil {
				return err
			}
			next = nil
			for _, m := range noted {
				now, err := b.lookAgain(ctx, m)
				if err != nil {
					return err
				}
				v := b.view()
				if v != seen {
					seen = v
					r.form = r.form.Amended(v.Deadline, v.Titles).Moved(b.id.Addresses())
				}
				switch {
				case !r.wants(now) || !now.hasEmail():
				case v.isEnding():
					return v.tooLate()
				case now.Entry != m.Entry || now.version != m.version || now.sent.notice != m.sent.notice:
					next = append(next, now)
				case !use(m):
					return errEnough
				}
			}
		}
		return nil
	}))
}

// outcome returns the kind and the detail of the event that records what became of a posting.
func (p posting) outcome(failure *mailer.Failure) (event.Kind, string) {
	if failure == nil {
		return p.kind, p.Member().Email
	}
	reason := cleanReason(failure.Reason)
	switch {
	case p.kind == event.Mailed && failure.Later:
		return event.Deferred, reason
	case p.kind == event.Mailed:
		return event.Failed, reason
	case failure.Later:
		return event.ReminderDeferred, reason
	}
	return event.ReminderRefused, reason
}

func (t *Tally) add(p posting, failure *mailer.Failure) {
	switch {
	case failure == nil:
		t.Sent++
		return
	case failure.Later:
		t.Deferred++
	default:
		t.Failed++
	}
	if failure.Later && p.kind == event.Mailed && p.isOwedMail() {
		t.OnPaper++
	}
	if len(t.Troubles) < maxTroubles {
		t.Troubles = append(t.Troubles, fmt.Sprintf("member %q (%s): %s", p.ID(), p.Member().Email, cleanReason(failure.Reason)))
	}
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
