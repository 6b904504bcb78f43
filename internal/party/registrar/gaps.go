package registrar

import (
	"errors"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// A book with a whole journal has no gaps in its history. One may have them if an earlier release restored it from a copy or a list, or if its
// journal was lost. It then replaces a code whenever its member's details change, and asks a person before it mails everyone or marks envelopes.

// Gaps says what the book's history may lack.
type Gaps struct {
	// Forgotten is the number of slots for which a folder that is lost may have done anything.
	Forgotten int
	// restored is the number of the event that says so.
	restored     int64
	needsRecount bool
	// NeedsVouching says that nobody has yet vouched that its changes to members have been made again.
	NeedsVouching bool
	// upgrade is the number of the event before which an earlier release kept the book, or 0.
	// That noted a mail only after it had gone, which it may have done for as many slots as unnoted.
	upgrade    int64
	unnoted    int
	isReviewed bool
}

// Gaps returns the book's.
func (b *Book) Gaps() (Gaps, error) { return gapsOf(b.DB) }

func gapsOf(db *store.DB) (g Gaps, err error) {
	err = db.EventsOf(event.NoSlot, func(e event.Event) {
		switch e.Kind {
		case event.Forgot:
			g.Forgotten = e.Number
			g.restored = e.N
			g.NeedsVouching = e.Number > 0
			g.needsRecount = g.needsRecount && e.Number > 0
		case event.RecountDue, event.CountedByHand:
			g.needsRecount = e.Kind == event.RecountDue
		case event.Confirmed:
			g.NeedsVouching = false
		case event.Upgraded:
			g.upgrade = e.N
			g.unnoted = e.Number
			g.NeedsVouching = false
		case event.Reviewed:
			g.isReviewed = true
		}
	})
	return g, err
}

// HasUnnotedMail reports whether an earlier release may have mailed a slot's present code, whatever its history shows.
func (g Gaps) HasUnnotedMail(slot int, history []event.Event) bool {
	return slot < g.unnoted && !wasReplacedAfter(history, g.upgrade)
}

// MayHaveSent reports whether a folder that is lost may have sent a slot's present code.
func (g Gaps) MayHaveSent(slot int, history []event.Event) bool {
	return slot < g.Forgotten && !wasReplacedAfter(history, g.restored)
}

func wasReplacedAfter(history []event.Event, ev int64) bool {
	return slices.ContainsFunc(history, func(e event.Event) bool { return e.Kind == event.ReissueTaken && e.N > ev })
}

// NoteCopy records that a club of release 6 has gone on from a copy, so that the book may lack some history of every slot that it has.
// The club's pause stands in for Vouch.
func (b *Book) NoteCopy() error {
	facts, err := b.Facts()
	if err != nil {
		return err
	}
	g, err := b.Gaps()
	if err != nil {
		return err
	}
	events := []event.Event{b.NewEvent(event.Forgot, event.NoSlot, max(g.Forgotten, facts.Size), "")}
	if !g.NeedsVouching {
		events = append(events, b.NewEvent(event.Confirmed, event.NoSlot, 0, ""))
	}
	return b.DB.Write(store.Change{Events: events})
}

// ForgetKeyings is for such a club too, whose lost machine may have corrected them.
func (b *Book) ForgetKeyings() error {
	if b.DB == nil {
		return ErrEmpty
	}
	return b.DB.DropKeyings()
}

// ErrNotVouched is the error of a mailing from a book that may have lost a correction.
var ErrNotVouched = errors.New("this folder was restored without a journal, and may have an address that was since found to be wrong: " +
	"import the latest list, make again any correction that it lacks, and then send the codes with --vouch")

// CheckVouched returns ErrNotVouched until Vouch has been called for such a book.
func (b *Book) CheckVouched() error {
	g, err := b.Gaps()
	if err == nil && g.NeedsVouching {
		return ErrNotVouched
	}
	return err
}

// Vouch takes a person's word that a book with gaps has every later list and correction.
func (b *Book) Vouch() error {
	if b.DB == nil {
		return ErrEmpty
	}
	if err := b.CheckVouched(); !errors.Is(err, ErrNotVouched) {
		return err
	}
	return b.Record(event.Confirmed, event.NoSlot, 0, "")
}

// ErrNeedsHandCount is the error of marking or attesting with a book that may lack envelopes.
var ErrNeedsHandCount = errors.New("this folder was restored without a journal, and may lack envelopes: have the clerks scan the desk's envelopes again, " +
	"count them by hand, and give that number to 'hustings paper mark' as --counted")

// CheckCounted returns ErrNeedsHandCount until NoteHandCount has been called for such a book.
func (b *Book) CheckCounted() error {
	g, err := b.Gaps()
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
	return b.Record(event.CountedByHand, event.NoSlot, 0, "")
}
