package event

import (
	"math"
	"slices"
	"strings"

	"hustings/internal/party/registrar/mailer"
)

// Summary is what a slot's events add up to.
type Summary struct {
	// outcome is an index into outcomes, for the code with this Version.
	outcome, Version uint8
	// Round is that of the last reminder.
	Round uint8
	// Known is the last version of the code up to which the book has missed nothing that matters: it has
	// itself got the receipt for each replacement since it last gave a code out.
	Known uint8
	// HasMissed says that a code went out after a replacement that the book had missed, and nobody has kept the earlier papers since.
	HasMissed bool
	Mailbox   mailbox
	// Asked is the last version of the code that the board was asked for.
	Asked uint8
	// Deferrals counts the mailings in a row in which the mail server did not take the code.
	Deferrals uint8
	// IsResumed says that this registrar no longer wants the member struck. The board cannot take a request back.
	IsResumed bool
	// Wants is the way in which the member has asked for their code again, since it last went out.
	Wants way
	// Mails counts those that took this version of the code to the present address, and have not bounced.
	Mails uint8
	// IsQuoted says that this version must be replaced before it goes out again.
	IsQuoted      bool
	IsUnconfirmed bool
	LastTry       try
	Notice        notice
	draft         draft
	// HasEnvelope says that the desk has recorded one, and Returned is the version of the last one's code.
	HasEnvelope bool
	Returned    uint8
	// Cancelled is the version before which return codes are cancelled.
	Cancelled uint8
	// At is the number of the event that set outcome.
	At uint32
	// RemindedAt is the time of the last reminder.
	RemindedAt uint32
}

// outcomes is all that can become of a code. A summary holds an index, since there is one summary for each of millions of slots.
var outcomes = []Kind{"", Mailed, Printed, Exported, Failed}

// Last returns what has last become of a code, or nothing if none has gone out.
func (s *Summary) Last() Kind { return outcomes[s.outcome] }

// A try is how far the last mail or reminder to a member came.
type try uint8

// How far it came.
const (
	trySettled try = iota
	tryBegun
	TryPutOff
)

// SumUp returns what one slot's events add up to.
func SumUp(history []Event) (s Summary) {
	for _, e := range history {
		s.Apply(e)
	}
	return s
}

// mailbox is what is known of a member's present email address.
type mailbox uint8

// What can be known.
const (
	MailboxUntried mailbox = iota
	mailboxHasCode
	// MailboxUnsure may or may not have the code, and is worth another mail.
	MailboxUnsure
	// MailboxOwed has had a code that a report shows, and is owed the next.
	MailboxOwed
	mailboxRefused
	MailboxBounced
)

func (m mailbox) IsDead() bool { return m == mailboxRefused || m == MailboxBounced }

func (m mailbox) HasFailed() bool { return m.IsDead() || m == MailboxUnsure || m == MailboxOwed }

// Apply adds a slot's next event.
func (s *Summary) Apply(e Event) {
	kind, number := e.Kind, uint8(e.Number)
	switch kind {
	case Mailed, Printed, Exported:
		s.HasMissed = s.HasMissed || number > s.Known
		s.Known = max(s.Known, number)
		s.enter(kind, e)
	case Failed, Bounced, Delayed:
		s.enter(Failed, e)
	case Quoted:
		s.IsQuoted = number == s.Version
	case Reissued:
		s.Asked = max(s.Asked, number)
	case ReissueUnanswered:
		if number > s.Version { // If that code has gone out, the board had it before the copy.
			s.Known = min(s.Known, number-1)
		}
	case Reminded, ReminderRefused:
		s.Round = max(s.Round, number)
		s.RemindedAt = uint32(e.Time)
	case Resumed, StruckOut:
		s.IsResumed = kind == Resumed
	case Unconfirmed, Confirmed:
		s.IsUnconfirmed = kind == Unconfirmed
	case AskedForMail:
		s.Wants = ByMail
	case AskedForCopy:
		s.Wants = InFile
	case PaperCancelled:
		s.Cancelled = max(s.Cancelled, number)
	case PaperKept:
		s.HasMissed = false
	case Returned:
		s.HasEnvelope = true
		s.Returned = max(s.Returned, number)
	}
	// Without a journal, a reissue that was only begun may have failed, and been made again after this folder was copied.
	isTaken := kind == ReissueTaken || kind == Reissued && e.Detail != OnlyBegun
	if isTaken && number == s.Known+1 {
		s.Known = number
	}
	s.applyToMailbox(e)
	s.applyToNotice(e)
}

// enter notes what has become of a code. A slow mailing may note an earlier code after a clerk has sent its replacement.
func (s *Summary) enter(outcome Kind, e Event) {
	if e.Number < int(s.Version) {
		return
	}
	if e.Number > int(s.Version) {
		s.Mails = 0
		s.IsQuoted = false
	}
	s.outcome = uint8(slices.Index(outcomes, outcome))
	s.Version = uint8(e.Number)
	s.At = uint32(e.N)
	s.Wants = noWay
}

func (s *Summary) applyToMailbox(e Event) {
	learn := func(m mailbox) {
		s.Mailbox = m
		s.Deferrals = 0
		s.LastTry = trySettled
	}
	countMail := func() {
		if e.Number == int(s.Version) && s.Mails < math.MaxUint8 {
			s.Mails++
		}
	}
	mayHaveArrived := strings.HasPrefix(e.Detail, mailer.MayHaveArrived)
	switch kind := e.Kind; {
	case kind == Offered || kind == ReminderBegun:
		s.LastTry = max(s.LastTry, tryBegun)
	case kind == Deferred || kind == OverQuota:
		s.Deferrals = min(s.Deferrals+1, MaxDeferrals)
	case kind == ReminderDeferred:
		s.LastTry = TryPutOff
	case kind == Reminded || kind == ReminderRefused && mayHaveArrived:
		s.LastTry = trySettled
	case kind == Mailed:
		countMail()
		learn(mailboxHasCode)
	case kind == Failed && mayHaveArrived:
		countMail()
		learn(MailboxUnsure)
	case kind == Failed || kind == ReminderRefused:
		learn(mailboxRefused)
	case kind == Delayed:
		learn(MailboxUnsure)
	case kind == Quoted:
		learn(MailboxOwed)
	case kind == Bounced && s.Mails > 1: // The report may be older than a mail that has arrived.
		s.Mails--
		learn(MailboxUnsure)
	case kind == Bounced:
		s.Mails = 0
		learn(MailboxBounced)
	case kind == Readdressed:
		s.Mails = 0
		learn(MailboxUntried)
	case kind == Reissued:
		s.Deferrals = 0
	}
}

// Awaits reports whether a version of the code has yet to go out, with any notice that is due.
func (s *Summary) Awaits(version int) bool {
	return s.outcome == 0 || int(s.Version) != version || s.IsQuoted || s.Notice.IsDue() && s.Last() != Failed
}

// MaxDeferrals is the number of mailings in a row after which a member who has a letter is not tried
// again, and no member keeps a mailing to everyone again unfinished.
const MaxDeferrals = 3
