package registrar

import (
	"errors"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// A book with a whole journal has no gaps in its history. One may have them if an earlier release restored it from a copy or a list, or if its
// journal was lost. It then replaces a code whenever its member's details change, and asks a person before it mails everyone or marks envelopes.

// gaps says what the book's history may lack.
type gaps struct {
	// forgotten is the number of slots for which a folder that is lost may have done anything.
	forgotten int
	// restored is the number of the event that says so.
	restored     int64
	needsRecount bool
	// needsVouching says that nobody has yet vouched that its changes to members have been made again.
	needsVouching bool
	// upgrade is the number of the event before which an earlier release kept the book, or 0.
	// That noted a mail only after it had gone, which it may have done for as many slots as unnoted.
	upgrade    int64
	unnoted    int
	isReviewed bool
}

func (b *Book) gaps() (gaps, error) { return gapsOf(b.db) }

func gapsOf(db *store.DB) (g gaps, err error) {
	err = db.EventsOf(event.NoSlot, func(e event.Event) {
		switch e.Kind {
		case event.Forgot:
			g.forgotten = e.Number
			g.restored = e.N
			g.needsVouching = e.Number > 0
			g.needsRecount = g.needsRecount && e.Number > 0
		case event.RecountDue, event.CountedByHand:
			g.needsRecount = e.Kind == event.RecountDue
		case event.Confirmed:
			g.needsVouching = false
		case event.Upgraded:
			g.upgrade = e.N
			g.unnoted = e.Number
			g.needsVouching = false
		case event.Reviewed:
			g.isReviewed = true
		}
	})
	return g, err
}

// hasUnnotedMail reports whether an earlier release may have mailed a slot's present code, whatever its history shows.
func (g gaps) hasUnnotedMail(slot int, history []event.Event) bool {
	return slot < g.unnoted && !wasReplacedAfter(history, g.upgrade)
}

// mayHaveSent reports whether a folder that is lost may have sent a slot's present code.
func (g gaps) mayHaveSent(slot int, history []event.Event) bool {
	return slot < g.forgotten && !wasReplacedAfter(history, g.restored)
}

func wasReplacedAfter(history []event.Event, ev int64) bool {
	return slices.ContainsFunc(history, func(e event.Event) bool { return e.Kind == event.ReissueTaken && e.N > ev })
}

// NoteCopy records that a club of release 6 has gone on from a copy, so that the book may lack some history of every slot that it has.
// The club's pause stands in for Vouch.
func (b *Book) NoteCopy() error {
	facts, err := b.facts()
	if err != nil {
		return err
	}
	g, err := b.gaps()
	if err != nil {
		return err
	}
	events := []event.Event{b.event(event.Forgot, event.NoSlot, max(g.forgotten, facts.Size), "")}
	if !g.needsVouching {
		events = append(events, b.event(event.Confirmed, event.NoSlot, 0, ""))
	}
	return b.db.Write(store.Change{Events: events})
}

// ForgetKeyings is for such a club too, whose lost machine may have corrected them.
func (b *Book) ForgetKeyings() error {
	if b.db == nil {
		return errEmpty
	}
	return b.db.DropKeyings()
}

// ErrNotVouched is the error of a mailing from a book that may have lost a correction.
var ErrNotVouched = errors.New("this folder was restored without a journal, and may have an address that was since found to be wrong: " +
	"import the latest list, make again any correction that it lacks, and then send the codes with --vouch")

func (b *Book) checkVouched() error {
	g, err := b.gaps()
	if err == nil && g.needsVouching {
		return ErrNotVouched
	}
	return err
}

// Vouch takes a person's word that a book with gaps has every later list and correction.
func (b *Book) Vouch() error {
	if b.db == nil {
		return errEmpty
	}
	if err := b.checkVouched(); !errors.Is(err, ErrNotVouched) {
		return err
	}
	return b.record(event.Confirmed, event.NoSlot, 0, "")
}

// ErrNeedsHandCount is the error of marking or attesting with a book that may lack envelopes.
var ErrNeedsHandCount = errors.New("this folder was restored without a journal, and may lack envelopes: have the clerks scan the desk's envelopes again, " +
	"count them by hand, and give that number to 'hustings paper mark' as --counted")

// CheckCounted returns ErrNeedsHandCount until NoteHandCount has been called for such a book.
func (b *Book) CheckCounted() error {
	g, err := b.gaps()
	if err == nil && g.needsRecount {
		return ErrNeedsHandCount
	}
	return err
}

// NoteHandCount records that a person has counted the envelopes, and found as many as the book knows of.
func (b *Book) NoteHandCount() error {
	if err := b.CheckCounted(); !errors.Is(err, ErrNeedsHandCount) {
		return err
	}
	return b.record(event.CountedByHand, event.NoSlot, 0, "")
}
