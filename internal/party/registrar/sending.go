package registrar

import (
	"math"
	"slices"
	"strings"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
)

// sending is what a slot's events add up to.
type sending struct {
	// state is an index into States, and 0 before any event.
	state, version, round uint8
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
	// at is the number of the event that set state.
	at uint32
	// remindedAt is the time of the last reminder.
	remindedAt uint32
}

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
func sumUp(history []store.Event) (s sending) {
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

func (s *sending) apply(e store.Event) {
	kind, number := State(e.Kind), uint8(e.Number)
	switch kind {
	case Mailed, Printed, Exported:
		s.hasMissed = s.hasMissed || number > s.known
		s.known = max(s.known, number)
		s.enter(kind, e)
	case Failed, bounced, delayed:
		s.enter(Failed, e)
	case quoted:
		s.isQuoted = number == s.version
	case reissued:
		s.asked = max(s.asked, number)
	case reissueUnanswered:
		if number > s.version { // If that code has gone out, the board had it before the copy.
			s.known = min(s.known, number-1)
		}
	case reminded, reminderRefused:
		s.round = max(s.round, number)
		s.remindedAt = uint32(e.Time)
	case resumed, struckOut:
		s.isResumed = kind == resumed
	case unconfirmed, confirmed:
		s.isUnconfirmed = kind == unconfirmed
	case askedForMail:
		s.wants = byMail
	case askedForCopy:
		s.wants = inFile
	case paperCancelled:
		s.cancelled = max(s.cancelled, number)
	case paperKept:
		s.hasMissed = false
	case returned:
		s.hasEnvelope = true
		s.returned = max(s.returned, number)
	}
	// Without a journal, a reissue that was only begun may have failed, and been made again after this folder was copied.
	isTaken := kind == reissueTaken || kind == reissued && e.Detail != onlyBegun
	if isTaken && number == s.known+1 {
		s.known = number
	}
	s.applyToMailbox(e)
	s.applyToNotice(e)
}

// enter notes what has become of a code. A slow mailing may note an earlier code after a clerk has sent its replacement.
func (s *sending) enter(state State, e store.Event) {
	if e.Number < int(s.version) {
		return
	}
	if e.Number > int(s.version) {
		s.mails = 0
		s.isQuoted = false
	}
	s.state = uint8(slices.Index(States, state))
	s.version = uint8(e.Number)
	s.at = uint32(e.N)
	s.wants = noWay
}

func (s *sending) applyToMailbox(e store.Event) {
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
	switch kind := State(e.Kind); {
	case kind == offered || kind == reminderBegun:
		s.lastTry = max(s.lastTry, tryBegun)
	case kind == deferred || kind == overQuota:
		s.deferrals = min(s.deferrals+1, maxDeferrals)
	case kind == reminderDeferred:
		s.lastTry = tryPutOff
	case kind == reminded || kind == reminderRefused && mayHaveArrived:
		s.lastTry = trySettled
	case kind == Mailed:
		countMail()
		learn(mailboxHasCode)
	case kind == Failed && mayHaveArrived:
		countMail()
		learn(mailboxUnsure)
	case kind == Failed || kind == reminderRefused:
		learn(mailboxRefused)
	case kind == delayed:
		learn(mailboxUnsure)
	case kind == quoted:
		learn(mailboxOwed)
	case kind == bounced && s.mails > 1: // The report may be older than a mail that has arrived.
		s.mails--
		learn(mailboxUnsure)
	case kind == bounced:
		s.mails = 0
		learn(mailboxBounced)
	case kind == readdressed:
		s.mails = 0
		learn(mailboxUntried)
	case kind == reissued:
		s.deferrals = 0
	}
}

// awaits reports whether a version of the code has yet to go out, with any notice that is due.
func (s *sending) awaits(version int) bool {
	return s.state == 0 || int(s.version) != version || s.isQuoted || s.notice.isDue() && States[s.state] != Failed
}
