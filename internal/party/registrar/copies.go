package registrar

import (
	"errors"
	"math"
	"path/filepath"
	"slices"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// forgot says that the book may lack some history of as many slots as its number. The last such event holds. It has no slot.
const forgot State = "forgot"

// gaps says what the book's history may lack.
type gaps struct {
	// forgotten is the number of slots for which a folder that is lost may have done anything.
	forgotten int
	// restored is the number of the event that says so, and restoredAt the time of the last restore.
	restored, restoredAt int64
	// needsConfirming says that nobody has yet vouched that its changes to members have been made again.
	needsConfirming bool
	// upgrade is the number of the event before which an earlier release kept the book, or 0.
	// That noted a mail only after it had gone, which it may have done for as many slots as unnoted.
	upgrade    int64
	unnoted    int
	isReviewed bool
}

func (b *Book) gaps() (g gaps, err error) {
	err = b.db.EventsOf(noSlot, func(e store.Event) {
		switch State(e.Kind) {
		case forgot:
			g.forgotten = e.Number
			g.restored = e.N
			g.needsConfirming = e.Number > 0
			if e.Number > 0 {
				g.restoredAt = e.Time
			}
		case confirmed:
			g.needsConfirming = false
		case store.Upgraded:
			g.upgrade = e.N
			g.unnoted = e.Number
			g.needsConfirming = false
		case reviewed:
			g.isReviewed = true
		}
	})
	return g, err
}

// hasUnnotedMail reports whether an earlier release may have mailed a slot's present code, whatever its history shows.
func (g gaps) hasUnnotedMail(slot int, history []store.Event) bool {
	return slot < g.unnoted && !wasReplacedAfter(history, g.upgrade)
}

// mayHaveSent reports whether a folder that is lost may have sent a slot's present code.
func (g gaps) mayHaveSent(slot int, history []store.Event) bool {
	return slot < g.forgotten && !wasReplacedAfter(history, g.restored)
}

func wasReplacedAfter(history []store.Event, event int64) bool {
	return slices.ContainsFunc(history, func(e store.Event) bool { return State(e.Kind) == reissueTaken && e.N > event })
}

// countsIn is where a book's commits and envelopes are counted: outside its folder, so that an old copy of that is noticed.
func countsIn(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".roll")
}

// Commits returns how many changes a key folder has counted, for each book that it has served.
func Commits(keyDir string, e *election.Election) (map[string]int64, error) {
	return store.Commits(countsIn(keyDir, e))
}

func (b *Book) countsDir() string { return countsIn(b.keyDir, b.id.Election) }

// AcceptCopy lets a book open again that may lack its latest changes, and reports whether it was one.
// confirm is called first, and its error stops that. Any other copy is refused afterwards.
func AcceptCopy(dir, keyDir string, id *node.Identity, confirm func() error) (bool, error) {
	b, err := Open(dir, keyDir, id)
	if err == nil {
		_, err = b.facts()
		return false, errors.Join(err, b.Close())
	}
	if !errors.Is(err, store.ErrBehind) {
		return false, err
	}
	if err := confirm(); err != nil {
		return false, err
	}
	b = newBook(dir, keyDir, id)
	note := store.Change{Events: []store.Event{b.event(forgot, noSlot, math.MaxInt32, "")}}
	return true, store.Accept(b.path(databaseFile), b.owner(), b.countsDir(), note)
}

// NoteSnapshot records that the book may have gone back together with its key folder, which no count shows.
func (b *Book) NoteSnapshot() error {
	if err := b.record(forgot, noSlot, math.MaxInt32, ""); err != nil {
		return err
	}
	if err := b.ForgetKeyings(); err != nil {
		return err
	}
	return ForgetEnvelopeCount(b.keyDir, b.id.Election)
}

// ErrNotConfirmed is the error of a mailing from a book that may have lost a correction.
var ErrNotConfirmed = errors.New("this folder was restored, and may have an address that was since found to be wrong: " +
	"import the latest list, make again any correction that it lacks, and then run 'hustings roll confirm'")

// CheckConfirmed returns ErrNotConfirmed until Confirm has been called for a restored book.
func (b *Book) CheckConfirmed() error {
	g, err := b.gaps()
	if err == nil && g.needsConfirming {
		return ErrNotConfirmed
	}
	return err
}

// Confirm takes a person's word that a restored book has every later list and correction, and reports whether it needed that.
// vouch is called first, and its error stops it.
func (b *Book) Confirm(vouch func() error) (bool, error) {
	if b.db == nil {
		return false, errEmpty
	}
	if err := b.CheckConfirmed(); !errors.Is(err, ErrNotConfirmed) {
		return false, err
	}
	if err := vouch(); err != nil {
		return false, err
	}
	return true, b.record(confirmed, noSlot, 0, "")
}

// NoteCopy records that a club has gone on from a copy, so that the book may lack some history of every slot that it has.
// The club's pause stands in for Confirm.
func (b *Book) NoteCopy() error {
	facts, err := b.facts()
	if err != nil {
		return err
	}
	g, err := b.gaps()
	if err != nil {
		return err
	}
	events := []store.Event{b.event(forgot, noSlot, max(g.forgotten, facts.Size), "")}
	if !g.needsConfirming {
		events = append(events, b.event(confirmed, noSlot, 0, ""))
	}
	return b.db.Write(store.Change{Events: events})
}
