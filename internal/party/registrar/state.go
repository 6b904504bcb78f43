package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// State is where a member stands.
type State string

// The states of a member.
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
	// Failed says that the address is dead, that its mail bounced or is delayed, or that the mail server never answered.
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

// event returns an event that happens now, in the name of the book's clerk.
func (b *Book) event(kind event.Kind, slot, number int, detail string) event.Event {
	return event.Event{Slot: slot, Time: time.Now().Unix(), Kind: kind, Number: number, Detail: detail, Clerk: b.clerk}
}

// record stores one such event.
func (b *Book) record(kind event.Kind, slot, number int, detail string) error {
	return b.db.Write(store.Change{Events: []event.Event{b.event(kind, slot, number, detail)}})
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

// wasMailed reports whether the member's present code has gone to their present address, which is not known to be dead.
func (m member) wasMailed() bool {
	return int(m.sent.version) == m.version && m.sent.mails > 0 && !m.sent.mailbox.isDead() && m.hasEmail()
}

// isQuoted reports whether a report has shown the member's present code.
func (m member) isQuoted() bool { return m.sent.isQuoted && int(m.sent.version) == m.version }

func (m member) hasEmail() bool { return m.Member().Mailbox() != "" }

// isStranded reports whether a member's code was written out because mail had not reached them, and has no postal address to go to.
func (m member) isStranded() bool {
	mailFailed := m.sent.mailbox.hasFailed() || m.sent.mailbox == mailboxUntried && m.sent.deferrals > 0
	return (m.state == Printed || m.state == Exported) && mailFailed && m.Member().Address == ""
}

const whyStranded = "mail has not reached them, and their letter has no postal address"

// isBeingReplaced reports whether the board was asked to replace the member's code, and does not show that it has.
func (m member) isBeingReplaced() bool { return int(m.sent.asked) > m.version }

// missedReplacement reports whether the board shows one that the book has missed. The book is then an old copy,
// and may hold the very address from which the code was taken away.
func (m member) missedReplacement() bool { return m.version > int(m.sent.known) }

const whyMissed = "the code was replaced after this folder was copied, or while the election's servers gave no answer, so the addresses in it may be out of date"

// inDoubt reports whether a person must look at a member's addresses before anything is sent to them.
func (m member) inDoubt() bool {
	return m.state.canVote() && (m.missedReplacement() || m.sent.isUnconfirmed)
}

// doubt says why, and what to do.
func (m member) doubt() string {
	if m.sent.isUnconfirmed {
		return whyUnconfirmed
	}
	return whyMissed + ": confirm them, and then name the member with --member"
}

func (v *boardView) member(e store.Entry, sent sending) member {
	return member{e, sent, v.state(e.Slot, sent), v.Versions[e.Slot], v.Disputed[e.Slot]}
}

// find returns the member with an id, and their events. It reads no other member's.
func (b *Book) find(id string) (m member, events []event.Event, err error) {
	if b.db == nil {
		return m, nil, errEmpty
	}
	entry, ok, err := b.db.Find(id)
	if err != nil || !ok {
		return m, nil, cmp.Or(err, fmt.Errorf("%w has the id %.80q", ErrNoMember, id))
	}
	events, err = b.eventsOf(entry.Slot)
	return b.view().member(entry, sumUp(events)), events, err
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
	// last is the number of the last event, and repeated is the last of its kind.
	last     int64
	repeated event.Event
}

const ledgerPage = 1 << 12

func (b *Book) readLedger() (*ledger, error) {
	l := &ledger{reasons: map[int]string{}}
	return l, b.db.EventsAfter(0, func(e event.Event) {
		l.last = e.N
		if e.Kind == event.Repeated {
			l.repeated = e
		}
		if e.Slot == event.NoSlot {
			return
		}
		for e.Slot/ledgerPage >= len(l.pages) {
			l.pages = append(l.pages, new([ledgerPage]sending))
		}
		l.pages[e.Slot/ledgerPage][e.Slot%ledgerPage].apply(e)
		switch e.Kind {
		case event.Failed, event.Deferred, event.OverQuota:
			l.reasons[e.Slot] = e.Detail
		case event.Bounced, event.Delayed:
			_, l.reasons[e.Slot] = e.Bounce()
		case event.Mailed, event.Printed, event.Exported:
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
