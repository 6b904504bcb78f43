package sending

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

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/wait"
)

const (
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
func (b *Sender) SendTest(ctx context.Context, server *mailer.Server, o letter.Options) (outcome string, refused bool, err error) {
	form, err := b.Form(ctx, o)
	if err != nil {
		return "", false, err
	}
	for _, sample := range form.Samples(server.Sender()) {
		if failure, err := server.SendOne(ctx, sample); err != nil {
			return "", false, err
		} else if failure != nil {
			return fmt.Sprintf("The test mail to %s failed, so you may not see bounces either: %s", server.Sender(), CleanReason(failure.Reason)), true, nil
		}
	}
	return fmt.Sprintf("A test mail went to %s. Check its wording, and that it is not taken for spam.", server.Sender()), false, nil
}

// testFirst sends the test mail, unless this book has done so before.
func (b *Sender) testFirst(ctx context.Context, server *mailer.Server, o letter.Options) error {
	if facts, err := b.Facts(); err != nil || facts.Tested {
		return err
	}
	outcome, _, err := b.SendTest(ctx, server, o)
	if err == nil && b.Tested != nil {
		err = b.Tested(outcome)
	}
	if err != nil {
		return err
	}
	return b.DB.Write(store.Change{Tested: true})
}

// Send mails each selected member who has an email address their code, after a
// test mail to the sender if this is the first mailing. After an error, or a crash, another call goes on with those who are left.
func (b *Sender) Send(ctx context.Context, server *mailer.Server, s Selection, o letter.Options) (Tally, error) {
	r, err := b.begin(ctx, registrar.SendingCodes, s.Members, o, func(m registrar.Member) bool {
		return (s.includes(m) || isOwedMail(m) || m.AwaitsMail()) && m.HasEmail()
	})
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
		r.members = r.members.First(s.Limit)
	}
	if len(s.Members) > 0 {
		if err := r.members.Each(checkHasEmail); err != nil {
			return Tally{}, err
		}
	}
	if err := b.plan(r); err != nil {
		return Tally{}, err
	}
	if r.members.Len() > 0 {
		if err := b.testFirst(ctx, server, o); err != nil {
			return Tally{}, err
		}
	}
	note := func(m registrar.Member) event.Event {
		return b.NewEvent(event.Offered, m.Slot, m.CodeVersion, m.Member().Email)
	}
	return b.mail(ctx, server, r, note, func(m registrar.Member) (posting, mailer.Mail) {
		mail := b.LetterTo(m, r.form).Mail()
		mail.ID = b.newMailID(m)
		mail.FailedBefore = m.Sent.Deferrals > 0 || m.Sent.Mailbox.HasFailed()
		return posting{m, event.Mailed, m.CodeVersion}, mail
	})
}

func checkHasEmail(m registrar.Member) error {
	if !m.HasEmail() {
		return fmt.Errorf("member %q has no email address, or wants no email, so they need a letter", m.ID())
	}
	return nil
}

// isOwedMail reports whether a member got a letter because their mail was put off. Mail is quicker, and the letter may have nowhere to go.
func isOwedMail(m registrar.Member) bool {
	wasPutOff := m.Sent.Deferrals > 0 || m.Sent.Mailbox == event.MailboxOwed
	return (m.State == registrar.Printed || m.State == registrar.Exported) && wasPutOff && m.Sent.Deferrals < event.MaxDeferrals
}

// resume leaves in a run only the members whom the last mailing to everyone again has yet to reach. If it has left none, the run is the next.
func (b *Sender) resume(r *run) (err error) {
	isDone := func(m registrar.Member) bool { return int64(m.Sent.At) > r.repeated.N && m.State != registrar.Waiting }
	// A member who has never been tried may have joined since, and a mailbox may stay full for good.
	isLeft := func(m registrar.Member) bool {
		return !isDone(m) && (m.State != registrar.Waiting || m.Sent.Deferrals > 0 || m.Sent.Last() == "" && m.Slot < r.repeated.Number) && m.Sent.Deferrals < event.MaxDeferrals
	}
	if r.repeated.N > 0 {
		_, r.resumed, err = r.members.Find(isLeft)
		if err != nil {
			return err
		}
	}
	if !r.resumed {
		return b.Record(event.Repeated, event.NoSlot, b.View().Size, "")
	}
	r.members, err = r.members.Without(isDone)
	return err
}

// posting is a mail to a member, with the kind and number of the event that it makes if it goes.
type posting struct {
	to     registrar.Member
	kind   event.Kind
	number int
}

func (b *Sender) plan(r *run) error {
	if b.Planned == nil || r.turn == nil || r.members.Len() == 0 {
		return nil
	}
	return b.Planned(Plan{Mails: r.members.Len(), Resumed: r.resumed, Opens: time.Unix(b.Election().Opens, 0), Closes: time.Unix(b.View().Deadline, 0)})
}

// mail sends what compose gives for each member of a run, after storing what note gives, and records what becomes of it.
func (b *Sender) mail(ctx context.Context, server *mailer.Server, r *run, note func(registrar.Member) event.Event, compose func(registrar.Member) (posting, mailer.Mail)) (Tally, error) {
	sending, stop := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		b.KeepUp(sending, registrar.SyncEvery, func() {
			if err := b.View().TooLate(); err != nil {
				stop(err)
			}
		})
	})
	watchers.Go(func() { b.FollowMoves(sending) })
	watchers.Go(func() {
		for wait.Sleep(sending, registrar.ReportEvery) {
			b.ReportDelivery(sending, nil)
		}
	})
	// begun holds the mails to named members, which the history shows as begun.
	var begun []posting
	mails := func(yield func(posting, mailer.Mail) bool) {
		err := b.eachDue(sending, r, min(server.PerSecond(), maxNotedAhead), note, func(m registrar.Member) bool {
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
	tally := Tally{Total: r.members.Len(), Held: r.held, Began: time.Now()}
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
			err = errors.Join(err, b.Record(event.Deferred, p.to.Slot, p.number, "it could not be reached."))
		}
	}
	stop(nil)
	watchers.Wait()
	b.ReportAfter(ctx, r.members.Len())
	return tally, err
}

// eachDue gives use each member of a run who, as they stand when their turn comes, is still to get a mail. It notes some of them ahead.
func (b *Sender) eachDue(ctx context.Context, r *run, ahead int, note func(registrar.Member) event.Event, use func(registrar.Member) bool) error {
	var seen *registrar.View
	return registrar.UnlessEnough(r.members.InParts(ahead, func(next []registrar.Member) error {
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
				v := b.View()
				if v != seen {
					seen = v
					r.form = r.form.Amended(v.Deadline, v.Titles).Moved(b.Identity().Addresses())
				}
				switch {
				case !r.wants(now) || !now.HasEmail():
				case v.IsEnding():
					return v.TooLate()
				case now.Entry != m.Entry || now.CodeVersion != m.CodeVersion || now.Sent.Notice != m.Sent.Notice:
					next = append(next, now)
				case !use(m):
					return registrar.ErrEnough
				}
			}
		}
		return nil
	}))
}

// outcome returns the kind and the detail of the event that records what became of a posting.
func (p posting) outcome(failure *mailer.Failure) (event.Kind, string) {
	if failure == nil {
		return p.kind, p.to.Member().Email
	}
	reason := CleanReason(failure.Reason)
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
	if failure.Later && p.kind == event.Mailed && isOwedMail(p.to) {
		t.OnPaper++
	}
	if len(t.Troubles) < maxTroubles {
		t.Troubles = append(t.Troubles, fmt.Sprintf("member %q (%s): %s", p.to.ID(), p.to.Member().Email, CleanReason(failure.Reason)))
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

// CleanReason makes a server's reply one short line. A spam filter may quote the
// mail's link, so anything like a code is cut out.
func CleanReason(reply string) string {
	words := strings.FieldsFunc(codeLike.ReplaceAllString(reply, "…"), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.200s", strings.Join(words, " "))
}
