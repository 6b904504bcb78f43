package registrar

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// Releases 1 to 6 had no journal, and kept some facts in the key folder. This file makes such a book, with those facts, the base of one.

// ErrOldCopy is the error of migrating a book that has fewer changes than its key folder counts.
var ErrOldCopy = store.ErrOldCopy

func countsIn(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".roll")
}

// Commits returns how many changes an earlier release has counted in a key folder, for each book that it served.
func Commits(keyDir string, e *election.Election) (map[string]int64, error) {
	return store.Commits(countsIn(keyDir, e))
}

// checkFormerBook returns nil if the folder has a book that can be migrated, and store.ErrEmpty if it has none.
func (b *Book) checkFormerBook() error {
	switch err := store.CheckUnjournalled(b.path(databaseFile), b.owner(), countsIn(b.keyDir, b.id.Election)); {
	case errors.Is(err, ErrOldCopy):
		return fmt.Errorf("%w. Put back the latest copy of %s. If this is the latest, run 'hustings journal move PLACE --store-is-gone'", err, b.dir)
	case errors.Is(err, store.ErrHasJournal) && b.journal != nil:
		return withRemedy(fmt.Errorf("the journal in %s %w: it is empty, and %w", b.journal.Locator().Place, journal.ErrLost, err))
	case errors.Is(err, store.ErrHasJournal):
		return fmt.Errorf("%w, of which %s does not know: put back the latest key folder, or run 'hustings restore' with your backup. "+
			"If the journal is lost, run 'hustings journal move PLACE --store-is-gone'", err, b.keyDir)
	default:
		return err
	}
}

// formerFiles returns the path of each file of the key folder that is now a note in the book, by the note's name.
func (b *Book) formerFiles() map[string]string {
	prefix := filepath.Join(b.keyDir, b.id.Election.ID.String())
	return map[string]string{
		clerksNote:          filepath.Join(prefix+".desk", "clerks"),
		saltsNote:           prefix + ".salts.json",
		paper.IntentionNote: prefix + "." + paper.IntentionNote,
		paper.HeldNote:      prefix + "." + paper.HeldNote,
	}
}

// rebase makes the book the base of a journal, and then destroys the files that it has taken over. The counts stay, since they hold no secret.
func (b *Book) rebase(j *journal.Journal, inherit func(*store.DB) (store.Inheritance, error)) error {
	if err := store.Rebase(b.path(databaseFile), b.owner(), j, inherit); err != nil {
		return err
	}
	for _, path := range b.formerFiles() {
		if err := durable.Shred(path); err != nil {
			return err
		}
	}
	return nil
}

// inheritFiles returns what the key folder holds for a book of an earlier release.
func (b *Book) inheritFiles(db *store.DB) (in store.Inheritance, err error) {
	in.Notes = map[string][]byte{}
	in.Notes[clerksNote], err = b.formerClerks(db)
	if err != nil {
		return in, err
	}
	for name, path := range b.formerFiles() {
		const maxSize = 1 << 29
		data, err := durable.ReadFile(path, maxSize)
		if err == nil {
			in.Notes[name] = data
		} else if !errors.Is(err, fs.ErrNotExist) {
			return in, err
		}
	}
	counts := countsIn(b.keyDir, b.id.Election)
	attested, _, errAttested := store.ReadCount(counts, store.AttestationCount)
	numbered, isCounted, errNumbered := store.ReadCount(counts, store.EnvelopeCount)
	hasAll, errHeld := db.HasEnvelopesUpTo(numbered)
	facts, err := db.Facts()
	if err := errors.Join(errAttested, errNumbered, errHeld, err); err != nil {
		return in, err
	}
	in.Notes[AttestationsNote] = fmt.Append(nil, attested)
	in.Envelopes = int(numbered)
	if b.id.Election.TakesPaper() && facts.Owned > 0 && (!isCounted || !hasAll) {
		in.Events = append(in.Events, b.NewEvent(event.RecountDue, event.NoSlot, 0, ""))
	}
	return in, nil
}

// formerClerks returns the note for the clerks whom the third release kept in the database. The file of any later release takes its place.
func (b *Book) formerClerks(db *store.DB) ([]byte, error) {
	former, err := db.FormerClerks()
	hashes := map[string]string{}
	for name, hash := range former {
		hashes[name] = hex.EncodeToString(hash)
	}
	return b.Clerks().encode(hashes), err
}

// inheritOnTrust returns what a book is given that nothing shows to be the latest. Whatever a later one may have taken back is dropped.
func (b *Book) inheritOnTrust(db *store.DB) (in store.Inheritance, err error) {
	at, errPosition := db.Position()
	facts, errFacts := db.Facts()
	g, err := gapsOf(db)
	if err := errors.Join(errPosition, errFacts, err); err != nil {
		return in, err
	}
	in.Notes = map[string][]byte{}
	if at.Segments == 0 {
		in, err = b.inheritFiles(db)
		if err != nil {
			return in, err
		}
	}
	for _, name := range []string{clerksNote, paper.IntentionNote, paper.HeldNote} {
		in.Notes[name] = nil
	}
	unanswered, err := b.unansweredReissues(db)
	if err != nil {
		return in, err
	}
	in.Events = append(in.Events, unanswered...)
	in.DropKeyings = true
	// A club gives any later slot new codes, and its pause is the time for repeating corrections.
	isClub, forgotten := b.isInClub(), math.MaxInt32
	if isClub {
		forgotten = max(g.Forgotten, facts.Size)
	}
	in.Events = append(in.Events, b.NewEvent(event.Forgot, event.NoSlot, forgotten, ""), b.NewEvent(event.RecountDue, event.NoSlot, 0, ""))
	if isKnownOld := errors.Is(b.checkFormerBook(), ErrOldCopy); !g.NeedsVouching && (isClub || !isKnownOld) {
		in.Events = append(in.Events, b.NewEvent(event.Confirmed, event.NoSlot, 0, ""))
	}
	return in, nil
}

// unansweredReissues returns an event for each slot whose last reissue has no receipt, and was trusted only because of the journal.
func (b *Book) unansweredReissues(db *store.DB) (events []event.Event, err error) {
	versions := map[int]int{}
	_, err = db.EventsOfKinds(0, []event.Kind{event.Reissued, event.ReissueTaken}, func(e event.Event) {
		if e.Kind == event.Reissued && e.Detail == event.InJournal {
			versions[e.Slot] = e.Number
		} else if e.Number >= versions[e.Slot] {
			delete(versions, e.Slot)
		}
	})
	for slot, version := range versions {
		events = append(events, b.NewEvent(event.ReissueUnanswered, slot, version, ""))
	}
	return events, err
}

// isInClub reports whether the registrar's key folder is one of a club's.
func (b *Book) isInClub() bool {
	_, err := os.Stat(filepath.Join(b.keyDir, "..", string(election.Officer)))
	return err == nil && b.id.Election.IsClub()
}
