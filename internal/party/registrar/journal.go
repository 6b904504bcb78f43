package registrar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// A book's journal has every change to it, so the data folder is only a cache. The key folder holds the journal's locator, which is its place and its key.

// LocatorPath is where a key folder holds that locator.
func LocatorPath(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".journal")
}

// ParsePlace reads the place of a registrar's journal, as a person gives it.
func ParsePlace(text string) (journal.Place, error) {
	place, err := journal.ParsePlace(text, ".")
	if err == nil && place.Local {
		place.Folder, err = journal.LocalFolder()
	}
	return place, err
}

func journalName(id *node.Identity) string {
	return fmt.Sprintf("%s-registrar-%d", id.Election.ID, id.Self.Index+1)
}

// SealLocator encrypts a locator to the registrar's key, for a copy outside the key folder.
func SealLocator(l journal.Locator, id *node.Identity) []byte { return l.Seal(locatorSecret(id)) }

func locatorSecret(id *node.Identity) [32]byte { return id.Key.Secret(id.Election.ID, "journal") }

// ReadSealedLocator reads a file that holds what SealLocator returned.
func ReadSealedLocator(path string, id *node.Identity) (journal.Locator, error) {
	const maxSize = 1 << 20
	sealed, err := durable.ReadFile(path, maxSize)
	if err != nil {
		return journal.Locator{}, err
	}
	l, err := journal.Unseal(sealed, locatorSecret(id))
	if err != nil {
		return l, fmt.Errorf("%s: %w", path, err)
	}
	return l, nil
}

// A local journal has a sealed locator beside it. So a key folder from before the journal began, or one from 'keys restore', finds it again.
func sealedLocatorIn(local journal.Place, id *node.Identity) string {
	return filepath.Join(local.Folder, journalName(id)+".locator")
}

// saveLocator stores one in the key folder, and beside a local journal.
func (b *Book) saveLocator(l journal.Locator) error {
	if l.Place.Local {
		if err := durable.WriteFile(sealedLocatorIn(l.Place, b.id), SealLocator(l, b.id), 0o600); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(b.keyDir, 0o700); err != nil {
		return err
	}
	return l.Write(LocatorPath(b.keyDir, b.id.Election))
}

// Locate returns the locator of a registrar's journal. If it has none, the error matches fs.ErrNotExist.
func Locate(keyDir string, id *node.Identity) (journal.Locator, error) {
	l, err := journal.ReadLocator(LocatorPath(keyDir, id.Election))
	if !errors.Is(err, fs.ErrNotExist) {
		return l, err
	}
	local, errLocal := ParsePlace("local")
	if errLocal == nil {
		_, errLocal = os.Stat(local.Folder)
	}
	if hasNoHome := errLocal != nil; hasNoHome {
		return l, err
	}
	return ReadSealedLocator(sealedLocatorIn(local, id), id)
}

// openJournal leaves the book without one if the registrar has none yet.
func (b *Book) openJournal(ctx context.Context) error {
	l, err := Locate(b.keyDir, b.id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	b.journal, err = journal.Open(ctx, l)
	if err != nil {
		return withRemedy(err)
	}
	if held, err := journal.ReadLocator(LocatorPath(b.keyDir, b.id.Election)); err == nil && held == b.journal.Locator() {
		return nil
	}
	return b.saveLocator(b.journal.Locator())
}

// withRemedy says what to do about a journal that cannot be used.
func withRemedy(err error) error {
	switch {
	case errors.Is(err, journal.ErrErased):
		return fmt.Errorf("%w, so run 'hustings roll erase' for this folder too: %w", ErrErased, err)
	case errors.Is(err, journal.ErrMissing) || errors.Is(err, journal.ErrLost):
		return fmt.Errorf("%w\nNothing can be done without the journal, so attach its disk. If that has another path here, give the path to 'hustings restore' or 'hustings club' as --journal. "+
			"Only if the journal is gone for good, put back the latest copy of the data folder, and run 'hustings journal move PLACE --store-is-gone'", err)
	}
	return err
}

// awaitJournalTurn keeps other processes from beginning, moving or replacing the journal, until the result is closed.
func (b *Book) awaitJournalTurn() (*flock.Flock, error) {
	turn := flock.New(b.path("lock-journal"))
	return turn, turn.Lock()
}

// BeginJournal gives a registrar a journal in a place, unless it has one anywhere. The book of an earlier release becomes its base.
// If that is an old copy, the error is ErrOldCopy, and nothing has changed. It can be repeated.
func BeginJournal(ctx context.Context, dir, keyDir string, id *node.Identity, place journal.Place) error {
	b, err := lockBook(dir, keyDir, id, durable.Share)
	if err != nil {
		return err
	}
	return errors.Join(b.beginJournal(ctx, place), b.Close())
}

func (b *Book) beginJournal(ctx context.Context, place journal.Place) (err error) {
	turn, err := b.awaitJournalTurn()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, turn.Close()) }()
	if err := b.migrateText(); err != nil {
		return err
	}
	if err := b.openJournal(ctx); err != nil {
		return err
	}
	if b.journal != nil {
		// A folder of an earlier release is an old copy if the journal has its base, and then catches up as any other does.
		if segments, err := b.journal.Check(ctx, journal.Position{}); err != nil || segments > 0 {
			return withRemedy(err)
		}
	}
	former := b.checkFormerBook()
	if former != nil && !errors.Is(former, store.ErrEmpty) {
		return former
	}
	if b.journal == nil {
		if err := b.createJournal(ctx, place); err != nil {
			return err
		}
	}
	if former != nil {
		return nil
	}
	return b.rebase(b.journal, b.inheritFiles)
}

func (b *Book) createJournal(ctx context.Context, place journal.Place) (err error) {
	b.journal, err = journal.Create(ctx, place, journalName(b.id))
	if errors.Is(err, journal.ErrExists) {
		return fmt.Errorf("%w. This key folder does not know of it, so put back the latest one, or run 'hustings restore' with your backup", err)
	}
	if err != nil {
		return err
	}
	b.beganJournal = true
	return b.saveLocator(b.journal.Locator())
}

// beginLocalJournal is for a registrar who has chosen no place.
func (b *Book) beginLocalJournal() error {
	var local journal.Place
	if b.journal == nil {
		if b.isInClub() {
			return errors.New("this club has no journal yet: start it once with 'hustings club', which checks that this folder is its latest")
		}
		var err error
		local, err = ParsePlace("local")
		if err != nil {
			return err
		}
	}
	return b.beginJournal(context.Background(), local)
}

// BeganJournal reports whether this Book had to begin a local journal, since the registrar had none.
func (b *Book) BeganJournal() bool { return b.beganJournal }

// HasData reports whether a data folder holds a book, however old.
func HasData(dir string) bool {
	b := newBook(dir, "", nil)
	return b.hasFile(databaseFile) || b.hasFile(membersFile)
}

// Locator returns that of the book's journal, if it has one.
func (b *Book) Locator() (l journal.Locator, found bool) {
	if b.journal == nil {
		return l, false
	}
	return b.journal.Locator(), true
}

// CatchUp gives the book every change that any copy of it has confirmed so far.
func (b *Book) CatchUp() error {
	if b.DB == nil {
		return ErrEmpty
	}
	return withRemedy(b.DB.CatchUp())
}

// MoveJournal takes a registrar's journal to another place, or begins one there. No book may be open meanwhile.
func MoveJournal(ctx context.Context, dir, keyDir string, id *node.Identity, to journal.Place) (err error) {
	b, err := lockBook(dir, keyDir, id, durable.Lock)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	l, err := Locate(keyDir, id)
	if errors.Is(err, fs.ErrNotExist) {
		return b.beginJournal(ctx, to)
	}
	if err != nil {
		return err
	}
	moved, err := journal.Move(ctx, l, to)
	if err != nil {
		return withRemedy(err)
	}
	return b.relocate(l, moved)
}

// relocate stores a journal's new locator. One that is left beside an earlier local journal must lead there too.
func (b *Book) relocate(old, l journal.Locator) error {
	if err := b.saveLocator(l); err != nil || !old.Place.Local {
		return err
	}
	err := durable.WriteFile(sealedLocatorIn(old.Place, b.id), SealLocator(l, b.id), 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // That folder was on another machine.
	}
	return err
}

// ReplaceJournal takes the operator's word that a data folder is the latest, and makes it the base of a new journal.
// It is for a journal that is lost, and for an earlier release's folder that gave ErrOldCopy. gaps.go says what the book then doubts.
func ReplaceJournal(ctx context.Context, dir, keyDir string, id *node.Identity, to journal.Place) (err error) {
	b, err := lockBook(dir, keyDir, id, durable.Lock)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	if err := b.migrateText(); err != nil {
		return err
	}
	found := store.CheckOwner(b.path(databaseFile), b.owner())
	if found != nil && !errors.Is(found, store.ErrEmpty) {
		return found
	}
	base := func(j *journal.Journal) error {
		if found != nil {
			_, err := j.Append(ctx, journal.Position{}, nil, journal.Bulk{})
			return err
		}
		return b.rebase(j, b.inheritOnTrust)
	}
	l, err := Locate(keyDir, id)
	if errors.Is(err, fs.ErrNotExist) {
		if err := b.createJournal(ctx, to); err != nil {
			return err
		}
		return base(b.journal)
	}
	if err != nil {
		return err
	}
	j, err := journal.Replace(ctx, l, to, base)
	if err != nil {
		return err
	}
	return b.relocate(l, j.Locator())
}

// eraseJournal destroys the journal, and then this machine's copies of its key.
func (b *Book) eraseJournal(ctx context.Context) error {
	l, err := Locate(b.keyDir, b.id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	path := LocatorPath(b.keyDir, b.id.Election)
	if err := journal.Erase(ctx, l); err != nil {
		return fmt.Errorf("the data folder is erased, but not its journal, so give this command again when that can be reached. If it is gone for good, delete %s: %w", path, err)
	}
	// The journal may have been local before a move.
	local, _ := ParsePlace("local") // A user with no home has no such folder.
	for _, place := range []journal.Place{l.Place, local} {
		if !place.Local || place.Folder == "" {
			continue
		}
		if err := durable.Shred(sealedLocatorIn(place, b.id)); err != nil {
			return err
		}
	}
	return durable.Shred(path)
}
