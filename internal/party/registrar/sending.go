package registrar

import (
	"math"
	"slices"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/mailer"
)

// sending is what a slot's events add up to.
type sending struct {
	// outcome is an index into outcomes. It is that of the code with a version.
	outcome, version, round uint8
	// known is the last version of the code up to which the book has missed nothing that matters: it has
	// itself got the receipt for each replacement since it last gave a code out.
	known uint8
	// hasMissed says that a code went out after a replacement that the book had missed, and nobody has kept the earlier papers since.
	hasMissed bool
	mailbox   mailbox
	// asked is the last version of the code that the board was asked for.
	asked uint8
	// deferrals counts the mailings in a row in which the mail server did not take the code.
	deferrals uint8
	// isResumed says that this registrar no longer wants the member struck. The board cannot take a request back.
	isResumed bool
	// wants is the way in which the member has asked for their code again, since it last went out.
	wants way
	// mails counts those that took this version of the code to the present address, and have not bounced.
	mails uint8
	// isQuoted says that this version must be replaced before it goes out again.
	isQuoted      bool
	isUnconfirmed bool
	lastTry       try
	notice        notice
	draft         draft
	// hasEnvelope says that the desk has recorded one, and returned is the version of the last one's code.
	hasEnvelope bool
	returned    uint8
	// cancelled is the version before which return codes are cancelled.
	cancelled uint8
	// at is the number of the event that set outcome.
	at uint32
	// remindedAt is the time of the last reminder.
	remindedAt uint32
}

// outcomes is all that can become of a code. A summary holds an index, since there is one summary for each of millions of slots.
var outcomes = []event.Kind{"", event.Mailed, event.Printed, event.Exported, event.Failed}

// last returns what has last become of a code, or nothing if none has gone out.
func (s *sending) last() event.Kind { return outcomes[s.outcome] }

// A try is how far the last mail or reminder to a member came.
type try uint8

const (
	trySettled try = iota
	tryBegun
	tryPutOff
)

// rank puts the members whose mail may be put off again behind the others, whom they could hold up.
func (m member) rank() uint8 { return m.sent.deferrals + uint8(m.sent.lastTry) }

// sumUp returns what one slot's events add up to.
func sumUp(history []event.Event) (s sending) {
	for _, e := range history {
		s.apply(e)
	}
	return s
}

// mailbox is what is known of a member's present email address.
type mailbox uint8

const (
	mailboxUntried mailbox = iota
	mailboxHasCode
	// mailboxUnsure may or may not have the code, and is worth another mail.
	mailboxUnsure
	// mailboxOwed has had a code that a report shows, and is owed the next.
	mailboxOwed
	mailboxRefused
	mailboxBounced
)

func (m mailbox) isDead() bool { return m == mailboxRefused || m == mailboxBounced }

func (m mailbox) hasFailed() bool { return m.isDead() || m == mailboxUnsure || m == mailboxOwed }

func (s *sending) apply(e event.Event) {
	kind, number := e.Kind, uint8(e.Number)
	switch kind {
	case event.Mailed, event.Printed, event.Exported:
		s.hasMissed = s.hasMissed || number > s.known
		s.known = max(s.known, number)
		s.enter(kind, e)
	case event.Failed, event.Bounced, event.Delayed:
		s.enter(event.Failed, e)
	case event.Quoted:
		s.isQuoted = number == s.version
	case event.Reissued:
		s.asked = max(s.asked, number)
	case event.ReissueUnanswered:
		if number > s.version { // If that code has gone out, the board had it before the copy.
			s.known = min(s.known, number-1)
		}
	case event.Reminded, event.ReminderRefused:
		s.round = max(s.round, number)
		s.remindedAt = uint32(e.Time)
	case event.Resumed, event.StruckOut:
		s.isResumed = kind == event.Resumed
	case event.Unconfirmed, event.Confirmed:
		s.isUnconfirmed = kind == event.Unconfirmed
	case event.AskedForMail:
		s.wants = byMail
	case event.AskedForCopy:
		s.wants = inFile
	case event.PaperCancelled:
		s.cancelled = max(s.cancelled, number)
	case event.PaperKept:
		s.hasMissed = false
	case event.Returned:
		s.hasEnvelope = true
		s.returned = max(s.returned, number)
	}
	// Without a journal, a reissue that was only begun may have failed, and been made again after this folder was copied.
	isTaken := kind == event.ReissueTaken || kind == event.Reissued && e.Detail != event.OnlyBegun
	if isTaken && number == s.known+1 {
		s.known = number
	}
	s.applyToMailbox(e)
	s.applyToNotice(e)
}

// enter notes what has become of a code. A slow mailing may note an earlier code after a clerk has sent its replacement.
func (s *sending) enter(outcome event.Kind, e event.Event) {
	if e.Number < int(s.version) {
		return
	}
	if e.Number > int(s.version) {
		s.mails = 0
		s.isQuoted = false
	}
	s.outcome = uint8(slices.Index(outcomes, outcome))
	s.version = uint8(e.Number)
	s.at = uint32(e.N)
	s.wants = noWay
}

func (s *sending) applyToMailbox(e event.Event) {
	learn := func(m mailbox) {
		s.mailbox = m
		s.deferrals = 0
		s.lastTry = trySettled
	}
	countMail := func() {
		if e.Number == int(s.version) && s.mails < math.MaxUint8 {
			s.mails++
		}
	}
	mayHaveArrived := strings.HasPrefix(e.Detail, mailer.MayHaveArrived)
	switch kind := e.Kind; {
	case kind == event.Offered || kind == event.ReminderBegun:
		s.lastTry = max(s.lastTry, tryBegun)
	case kind == event.Deferred || kind == event.OverQuota:
		s.deferrals = min(s.deferrals+1, maxDeferrals)
	case kind == event.ReminderDeferred:
		s.lastTry = tryPutOff
	case kind == event.Reminded || kind == event.ReminderRefused && mayHaveArrived:
		s.lastTry = trySettled
	case kind == event.Mailed:
		countMail()
		learn(mailboxHasCode)
	case kind == event.Failed && mayHaveArrived:
		countMail()
		learn(mailboxUnsure)
	case kind == event.Failed || kind == event.ReminderRefused:
		learn(mailboxRefused)
	case kind == event.Delayed:
		learn(mailboxUnsure)
	case kind == event.Quoted:
		learn(mailboxOwed)
	case kind == event.Bounced && s.mails > 1: // The report may be older than a mail that has arrived.
		s.mails--
		learn(mailboxUnsure)
	case kind == event.Bounced:
		s.mails = 0
		learn(mailboxBounced)
	case kind == event.Readdressed:
		s.mails = 0
		learn(mailboxUntried)
	case kind == event.Reissued:
		s.deferrals = 0
	}
}

// awaits reports whether a version of the code has yet to go out, with any notice that is due.
func (s *sending) awaits(version int) bool {
	return s.outcome == 0 || int(s.version) != version || s.isQuoted || s.notice.isDue() && s.last() != event.Failed
}
