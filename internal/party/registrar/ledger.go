package registrar

import (
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// ledger is what the events of all slots add up to.
type ledger struct {
	// pages holds the slots. In one piece, 60 million would overshoot the limit on memory before the collector could run.
	pages []*[ledgerPage]event.Summary
	// reasons holds what the mail server last said against each code that has not gone out since.
	reasons map[int]string
	// Last is the number of the last event, and repeated is the last of its kind.
	Last     int64
	Repeated event.Event
}

const ledgerPage = 1 << 12

func (b *Book) readLedger() (*ledger, error) {
	l := &ledger{reasons: map[int]string{}}
	return l, b.DB.EventsAfter(0, func(e event.Event) {
		l.Last = e.N
		if e.Kind == event.Repeated {
			l.Repeated = e
		}
		if e.Slot == event.NoSlot {
			return
		}
		for e.Slot/ledgerPage >= len(l.pages) {
			l.pages = append(l.pages, new([ledgerPage]event.Summary))
		}
		l.pages[e.Slot/ledgerPage][e.Slot%ledgerPage].Apply(e)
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

func (l *ledger) of(slot int) event.Summary {
	if slot/ledgerPage >= len(l.pages) {
		return event.Summary{}
	}
	return l.pages[slot/ledgerPage][slot%ledgerPage]
}

// each gives every member to use, and returns the ledger that their states come from.
func (b *Book) each(use func(Member)) (*ledger, error) {
	l, err := b.readLedger()
	if err != nil {
		return nil, err
	}
	return l, b.eachAsOf(l, b.View(), func(m Member) error {
		use(m)
		return nil
	})
}

// eachAsOf gives use every member as a ledger and a view have them, until that fails.
func (b *Book) eachAsOf(l *ledger, v *View, use func(Member) error) error {
	var sent []event.Summary
	return b.DB.MembersInBatches(func(batch []store.Entry) error {
		// In a large ledger each of these misses the processor's cache. With nothing between them, the misses overlap.
		sent = sent[:0]
		for _, e := range batch {
			sent = append(sent, l.of(e.Slot))
		}
		for i, e := range batch {
			if err := use(v.Member(e, sent[i])); err != nil {
				return err
			}
		}
		return nil
	})
}

// MembersWhere returns the members who pass keep, in the order of their ids. They must be few enough for the memory, or else need gather.
func (b *Book) MembersWhere(keep func(Member) bool) (kept []Member, l *ledger, err error) {
	l, err = b.each(func(m Member) {
		if keep(m) {
			kept = append(kept, m)
		}
	})
	return InOrder(kept), l, err
}

// NewEvent returns an event that happens now, in the name of the book's clerk.
func (b *Book) NewEvent(kind event.Kind, slot, number int, detail string) event.Event {
	return event.Event{Slot: slot, Time: time.Now().Unix(), Kind: kind, Number: number, Detail: detail, Clerk: b.Clerk}
}

// Record stores one such event.
func (b *Book) Record(kind event.Kind, slot, number int, detail string) error {
	return b.DB.Write(store.Change{Events: []event.Event{b.NewEvent(kind, slot, number, detail)}})
}

// EventsOf returns a slot's history.
func (b *Book) EventsOf(slot int) (events []event.Event, err error) {
	if b.DB == nil {
		return nil, nil
	}
	err = b.DB.EventsOf(slot, func(ev event.Event) { events = append(events, ev) })
	return events, err
}
