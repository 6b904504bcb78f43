package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/registrar/store"
)

// State is where a member stands.
type State string

// The states of a member. Those from Mailed to Failed are also kinds of event.
const (
	// Unpublished is a slot that some registrar has yet to publish, or the officer to admit.
	Unpublished State = "unpublished"
	// Held is a member whose code must not go out until the board shows a strike or a replacement.
	Held State = "held"
	// Waiting is a member whose current code has not gone out.
	Waiting State = "waiting"
	// Mailed says that the mail server took the current code.
	Mailed State = "mailed"
	// Printed says that the current code is in a file of letters.
	Printed State = "printed"
	// Exported says that the current code is in a mail-merge file.
	Exported State = "exported"
	// Failed says that the address is dead, that its mail bounced, or that the mail server never answered.
	Failed State = "failed"
	// Claimed is a member who has used their codes.
	Claimed State = "claimed"
	// Striking is a member whom this registrar has asked to strike from the approved roll, and has not listed since.
	// Their codes work until the other registrars and the officer agree.
	Striking State = "striking"
	// Struck is a member who was struck off the roll, or whose class is disputed.
	Struck State = "struck"
)

// States lists the states, in the order in which members pass through them.
var States = []State{Unpublished, Held, Waiting, Failed, Mailed, Printed, Exported, Claimed, Striking, Struck}

// Undelivered reports whether a member in this state still needs a code.
func (s State) Undelivered() bool {
	return s == Unpublished || s == Held || s == Waiting || s == Failed
}

// canVote reports whether a member in this state has a use for a code.
func (s State) canVote() bool {
	return s != Unpublished && s != Held && s != Claimed && s != Struck
}

// isMailedUnasked reports whether such a member belongs in a mailing to everyone. One who is being struck must be named.
func (s State) isMailedUnasked() bool { return s.canVote() && s != Striking }

const noSlot = store.NoSlot

// The other kinds of event.
const (
	// reminded and reminderRefused are the outcomes of a reminder in the event's round.
	reminded        State = "reminded"
	reminderRefused State = "reminder-refused"
	// deferred says that the mail server did not take a code, which may be tried again. The member's state stays.
	deferred State = "deferred"
	// reminderDeferred is the same for a reminder. Earlier releases wrote deferred, or overQuota where they took the reply for a quota.
	reminderDeferred State = "reminder-deferred"
	overQuota        State = "over-quota"
	// bounced says that a mail which the server took has not arrived. Its detail is the mail's serial, a space and the reason.
	bounced State = "bounced"
	// offered says that a mail with the code was begun, to a member who was named.
	offered State = "offered"
	// repeated says that a mailing to everyone again began. It has no slot.
	repeated State = "repeated"
	// drawn names, in its detail, the order of as many slots as its number. It has no slot.
	drawn State = "drawn"
	// readdressed says that the member's email address was changed, and corrected that another detail was.
	readdressed State = "readdressed"
	corrected   State = "corrected"
	// recalled says that a change of name or address calls for the version of the code that is its number.
	recalled State = "recalled"
	// decided says that a person confirmed a list which lacks or changes a member who had claimed.
	decided State = "decided"
	// resumed says that a list has a member whom this registrar meant to strike. It holds until the next struckOut.
	resumed State = "resumed"
	// told and untold say whether an earlier address heard of such a change.
	told   State = "told"
	untold State = "untold"
	// noticed says that a letter can tell the earlier postal address. Its detail is the member's row as it was.
	noticed State = "noticed"
	// reissued and struckOut say that this registrar began to post that entry. Only the board shows whether it arrived.
	reissued  State = "reissued"
	struckOut State = "struck-out"
	// reissueTaken says that this very book got the receipt for a reissue. No history shows it.
	reissueTaken State = "reissue-taken"
)

// onlyBegun is the detail of a reissued event. Earlier releases gave none, and recorded it once they had the receipt.
const onlyBegun = "begun"

// event returns an event that happens now, in the name of the book's clerk.
func (b *Book) event(kind State, slot, number int, detail string) store.Event {
	return store.Event{Slot: slot, Time: time.Now().Unix(), Kind: string(kind), Number: number, Detail: detail, Clerk: b.clerk}
}

// record stores one such event.
func (b *Book) record(kind State, slot, number int, detail string) error {
	return b.db.Write(store.Change{Events: []store.Event{b.event(kind, slot, number, detail)}})
}

// sending is what a slot's events add up to.
type sending struct {
	// state is an index into States, and 0 before any event.
	state, version, round uint8
	// known is the last version of the code up to which the book has missed nothing that matters: it has
	// itself got the receipt for each replacement since it last gave a code out.
	known   uint8
	mailbox mailbox
	// asked is the last version of the code that the board was asked for.
	asked uint8
	// deferrals counts the mailings in a row in which the mail server did not take the code.
	deferrals uint8
	// isResumed says that this registrar no longer wants the member struck. The board cannot take a request back.
	isResumed bool
	// wantsCopy says that the member has asked for their letter again, since the code last went out.
	wantsCopy bool
	// hasEnvelope says that the desk has recorded one, and returned is the version of the last one's code.
	hasEnvelope bool
	returned    uint8
	// cancelled is the version before which return codes are cancelled.
	cancelled uint8
	// at is the number of the event that set state.
	at uint32
}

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
	mailboxRefused
	mailboxBounced
)

func (m mailbox) hasFailed() bool { return m == mailboxRefused || m == mailboxBounced }

func (s *sending) apply(e store.Event) {
	kind := State(e.Kind)
	switch kind {
	case deferred, overQuota:
		s.deferrals = min(s.deferrals+1, maxDeferrals)
	case Mailed:
		s.deferrals = 0
		s.mailbox = mailboxHasCode
	case Failed, reminderRefused:
		s.deferrals = 0
		s.mailbox = mailboxRefused
	case bounced:
		s.deferrals = 0
		s.mailbox = mailboxBounced
		kind = Failed
	case readdressed:
		s.deferrals = 0
		s.mailbox = mailboxUntried
	case reissued:
		s.deferrals = 0
		s.asked = max(s.asked, uint8(e.Number))
	case resumed, struckOut:
		s.isResumed = kind == resumed
	case askedForCopy:
		s.wantsCopy = true
	case paperCancelled:
		s.cancelled = max(s.cancelled, uint8(e.Number))
	case returned:
		s.hasEnvelope = true
		s.returned = max(s.returned, uint8(e.Number))
	}
	// A reissue that was only begun may have failed, and been made again after this folder was copied.
	isTaken := kind == reissueTaken || kind == reissued && e.Detail != onlyBegun
	if kind == Mailed || kind == Printed || kind == Exported || isTaken && e.Number == int(s.known)+1 {
		s.known = max(s.known, uint8(e.Number))
	}
	// A slow mailing may note an earlier code after a clerk has sent its replacement.
	if state := slices.Index(States, kind); state >= 0 && e.Number >= int(s.version) {
		s.state = uint8(state)
		s.version = uint8(e.Number)
		s.at = uint32(e.N)
		s.wantsCopy = false
	} else if kind == reminded || kind == reminderRefused {
		s.round = uint8(e.Number)
	}
}

// A member is a slot's member as the database and a view of the board have them.
type member struct {
	store.Entry
	sent  sending
	state State
	// version is that of the member's current code.
	version    int
	isDisputed bool
}

func (m member) hasEmail() bool { return m.Member().Mailbox() != "" }

// isStranded reports whether a member's code was written out because mail had not reached them, and has no postal address to go to.
func (m member) isStranded() bool {
	mailFailed := m.sent.mailbox.hasFailed() || m.sent.mailbox == mailboxUntried && m.sent.deferrals > 0
	return (m.state == Printed || m.state == Exported) && mailFailed && m.Member().Address == ""
}

const whyStranded = "mail has not reached them, and their letter has no postal address"

// isBeingReplaced reports whether the board was asked to replace the member's code, and does not show that it has.
func (m member) isBeingReplaced() bool { return int(m.sent.asked) > m.version }

// inDoubt reports whether the board shows a replacement that the book has missed. The book is then an old copy,
// and may hold the very address from which the code was taken away.
func (m member) inDoubt() bool { return m.state.canVote() && m.version > int(m.sent.known) }

const doubt = "the code was replaced after this folder was copied, or while the election's servers gave no answer, so the addresses in it may be out of date"

func (v *boardView) member(e store.Entry, sent sending) member {
	return member{e, sent, v.state(e.Slot, sent), v.Versions[e.Slot], v.Disputed[e.Slot]}
}

// find returns the member with an id, and their events. It reads no other member's.
func (b *Book) find(id string) (m member, events []store.Event, err error) {
	if b.db == nil {
		return m, nil, errEmpty
	}
	entry, ok, err := b.db.Find(id)
	if err != nil || !ok {
		return m, nil, cmp.Or(err, fmt.Errorf("%w has the id %.80q", ErrNoMember, id))
	}
	var sent sending
	err = b.db.EventsOf(entry.Slot, func(e store.Event) {
		sent.apply(e)
		if State(e.Kind) != reissueTaken {
			events = append(events, e)
		}
	})
	return b.view().member(entry, sent), events, err
}

// findAll returns the members with some ids, each once.
func (b *Book) findAll(ids []string) ([]member, error) {
	found := make([]member, len(ids))
	for i, id := range ids {
		var err error
		if found[i], _, err = b.find(id); err != nil {
			return nil, err
		}
	}
	return slices.Compact(inOrder(found)), nil
}

// inOrder sorts members by id. A list or a mailing in the order of slots would reveal which member has which slot.
func inOrder(list []member) []member {
	slices.SortFunc(list, func(x, y member) int { return cmp.Compare(x.Row, y.Row) })
	return list
}

// ledger is what the events of all slots add up to.
type ledger struct {
	// pages holds the slots. In one piece, 60 million would overshoot the limit on memory before the collector could run.
	pages []*[ledgerPage]sending
	// reasons holds what the mail server last said against each code that has not gone out since.
	reasons map[int]string
	// last is the number of the last event, and repeated that of the last of its kind.
	last, repeated int64
}

const ledgerPage = 1 << 12

func (b *Book) readLedger() (*ledger, error) {
	l := &ledger{reasons: map[int]string{}}
	return l, b.db.EventsAfter(0, func(e store.Event) {
		l.last = e.N
		if State(e.Kind) == repeated {
			l.repeated = e.N
		}
		if e.Slot == noSlot {
			return
		}
		for e.Slot/ledgerPage >= len(l.pages) {
			l.pages = append(l.pages, new([ledgerPage]sending))
		}
		l.pages[e.Slot/ledgerPage][e.Slot%ledgerPage].apply(e)
		switch State(e.Kind) {
		case Failed, deferred, overQuota:
			l.reasons[e.Slot] = e.Detail
		case bounced:
			_, l.reasons[e.Slot] = splitBounce(e.Detail)
		case Mailed, Printed, Exported:
			delete(l.reasons, e.Slot)
		}
	})
}

func (l *ledger) of(slot int) sending {
	if slot/ledgerPage >= len(l.pages) {
		return sending{}
	}
	return l.pages[slot/ledgerPage][slot%ledgerPage]
}

// each gives every member to use, and returns the ledger that their states come from.
func (b *Book) each(use func(member)) (*ledger, error) {
	l, err := b.readLedger()
	if err != nil {
		return nil, err
	}
	return l, b.eachAsOf(l, b.view(), func(m member) error {
		use(m)
		return nil
	})
}

// eachAsOf gives use every member as a ledger and a view have them, until that fails.
func (b *Book) eachAsOf(l *ledger, v *boardView, use func(member) error) error {
	var sent []sending
	return b.db.MembersInBatches(func(batch []store.Entry) error {
		// In a large ledger each of these misses the processor's cache. With nothing between them, the misses overlap.
		sent = sent[:0]
		for _, e := range batch {
			sent = append(sent, l.of(e.Slot))
		}
		for i, e := range batch {
			if err := use(v.member(e, sent[i])); err != nil {
				return err
			}
		}
		return nil
	})
}

// where returns the members who pass keep, in the order of their ids. They must be few enough for the memory, or else need gather.
func (b *Book) where(keep func(member) bool) (kept []member, l *ledger, err error) {
	l, err = b.each(func(m member) {
		if keep(m) {
			kept = append(kept, m)
		}
	})
	return inOrder(kept), l, err
}
