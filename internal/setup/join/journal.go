package join

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// A registrar's backup holds its key, and its journal holds everything else. So the journal's locator is kept beside the backup, sealed under that key.

func locatorBeside(backup string, id *node.Identity) string {
	return backup + "." + id.Election.Fingerprint() + ".journal"
}

// earlierSuffix follows the name of the locator from before the journal was last moved or replaced. It leads back to a store that was wrongly given up.
const earlierSuffix = ".earlier"

func writeLocatorBeside(backup string, l journal.Locator, id *node.Identity) error {
	path := locatorBeside(backup, id)
	if earlier, unread := registrar.ReadSealedLocator(path, id); unread == nil && earlier != l {
		if err := durable.WriteFile(path+earlierSuffix, registrar.SealLocator(earlier, id), 0o600); err != nil {
			return err
		}
	}
	return durable.WriteFile(path, registrar.SealLocator(l, id), 0o600)
}

func (p *Progress) noteBackup(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if !slices.Contains(p.Backups, path) {
		p.Backups = append(p.Backups, path)
	}
	return p.Save()
}

// BeginJournal gives a registrar a journal in the place that a person has named, if it has none. With no name, a new one is local.
func BeginJournal(ctx context.Context, dir, keyDir string, id *node.Identity, named string, warn func(error)) error {
	l, err := registrar.Locate(keyDir, id)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return err
	}
	place := l.Place
	if isNew || named != "" {
		place, err = registrar.ParsePlace(named)
		if err != nil {
			return err
		}
	}
	if !isNew && place.String() != l.Place.String() && (!place.Local || !l.Place.Local) {
		return fmt.Errorf("this registrar's journal is in %s: leave out --journal, or first run 'hustings journal move'", l.Place)
	}
	if err := registrar.BeginJournal(ctx, dir, keyDir, id, place); err != nil {
		return err
	}
	return announce(dir, keyDir, id, isNew, warn)
}

// announce puts the locator beside each backup. For a journal that is new in its place, it also says what that place risks.
func announce(dir, keyDir string, id *node.Identity, isNew bool, warn func(error)) error {
	l, err := registrar.Locate(keyDir, id)
	if err != nil {
		return err
	}
	if isNew && l.Place.Local {
		warn(fmt.Errorf("this registrar's journal is on this machine, in %s. If the machine is lost, so is all that your last copy of %s lacks, "+
			"and if it goes back to a snapshot, nothing shows that. To be safe from both, run 'hustings journal move' with a folder on other storage, or a bucket", l.Place, dir))
	}
	if err := l.Place.CheckApartFrom(keyDir); isNew && err != nil {
		warn(err)
	}
	saveBesideBackups(id, isNew && !l.Place.Local, warn, func(backup string) error { return writeLocatorBeside(backup, l, id) })
	return nil
}

// TellOfNewJournal does what BeginJournal would have, if a book had to begin its journal itself.
func TellOfNewJournal(book *registrar.Book) {
	if !book.BeganJournal() {
		return
	}
	if err := announce(book.Dir(), book.KeyDir(), book.Identity(), true, book.Warn); err != nil {
		book.Warn(err)
	}
}

// BackUp puts a book's locator and published slots beside each backup that the working folder knows of, and warns of any that is not attached.
func BackUp(book *registrar.Book) {
	if l, found := book.Locator(); found {
		saveBesideBackups(book.Identity(), false, book.Warn, func(backup string) error {
			return errors.Join(writeLocatorBeside(backup, l, book.Identity()), writeSlotsBeside(backup, book))
		})
	}
}

// backups returns those of a registrar that has joined, was restored or has used AddBackup in the working folder.
func backups(id *node.Identity) ([]string, error) {
	steps, err := ReadSteps(".")
	joined, byHand := steps.Role == election.Registrar && steps.Election == id.Election.ID, steps.Election == election.Hash{}
	if !joined && !byHand {
		return nil, err
	}
	return steps.Backups, err
}

func saveBesideBackups(id *node.Identity, needsOne bool, warn func(error), save func(backup string) error) {
	paths, err := backups(id)
	if err != nil {
		warn(fmt.Errorf("the journal's place and key were not saved beside the backup: %w", err))
		return
	}
	if len(paths) == 0 && needsOne {
		warn(errors.New("a restore needs the journal's place and key beside your backup, so now make one with 'hustings keys backup'"))
	}
	for _, backup := range paths {
		_, err := os.Stat(backup)
		if err == nil {
			err = save(backup)
		}
		if err != nil {
			warn(fmt.Errorf("the backup %s may lack the journal's place and key or the latest slots, which a restore needs: if you keep it, attach it and run 'hustings roll publish': %w", backup, err))
		}
	}
}

// EraseBesideBackups destroys the locators and slots that are beside a registrar's backups.
func EraseBesideBackups(id *node.Identity, warn func(error)) {
	paths, err := backups(id)
	if err != nil {
		warn(err)
	}
	for _, backup := range paths {
		_, err := os.Stat(backup)
		if err == nil {
			err = errors.Join(durable.Shred(locatorBeside(backup, id)), durable.Shred(locatorBeside(backup, id)+earlierSuffix), durable.Shred(slotsBeside(backup, id)))
		}
		if err != nil {
			warn(fmt.Errorf("destroy %s* and %s yourself, since they hold the journal's key and the members' slots: %w", locatorBeside(backup, id), slotsBeside(backup, id), err))
		}
	}
}

// AddBackup keeps the locator and the slots beside a further backup of a key too, if that is a registrar's who has joined in the working folder,
// or who was set up by hand and has a roll there.
func AddBackup(key *partykey.Key, path string) error {
	_, errRoll := os.Stat(rollFolder)
	if steps, err := ReadSteps("."); err != nil || steps.Role != election.Registrar && errors.Is(errRoll, fs.ErrNotExist) {
		return err
	}
	e, err := setup.Files.Election()
	if err != nil {
		return err
	}
	if self, found := e.Find(key.Card().SigningKey); !found || self.Role != election.Registrar {
		return nil
	}
	id, err := setup.Files.LoadWith(key, election.Registrar)
	if err != nil {
		return err
	}
	progress, err := OpenProgress(".")
	if err != nil {
		return err
	}
	if err := errors.Join(progress.noteBackup(path), progress.Close()); err != nil {
		return err
	}
	l, err := registrar.Locate(setup.Files.KeyDir, id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It is written there when the journal begins.
	}
	if err != nil {
		return err
	}
	if err := writeLocatorBeside(path, l, id); err != nil {
		return err
	}
	book, err := registrar.Open(rollFolder, setup.Files.KeyDir, id)
	if err != nil {
		return err
	}
	return errors.Join(writeSlotsBeside(path, book), book.Close())
}

// restoreRoll builds a registrar's book again from its journal, and checks it against the board.
func (j *joining) restoreRoll(ctx context.Context, id *node.Identity) (err error) {
	if err := j.progress.noteBackup(j.Backup); err != nil {
		return err
	}
	book, err := j.openRestored(ctx, id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	book.Warn = j.Warn
	if o := j.slotsForRebuilding(id); book.Len() == 0 && j.Import != nil && o.Slots != nil {
		return j.rebuildRoll(ctx, book, o)
	}
	if err := announce(rollFolder, setup.Files.KeyDir, id, false, j.Warn); err != nil {
		return err
	}
	if j.Import != nil {
		j.Say("The member list is not needed for a restore, and was not imported.")
	}
	if book.Len() == 0 {
		j.Say("The journal has no members yet. If a roll was published, give this command again with --members and the list that you last imported, and otherwise run 'hustings join' here. "+
			"If it has replaced one that you gave up for lost and have now found, rename %s%s to %[1]s, and restore into an empty folder.", locatorBeside(j.Backup, id), earlierSuffix)
		return nil
	}
	if err := book.Check(ctx); err != nil {
		return err
	}
	j.Say("The roll of %d slots is restored from its journal, with all that this registrar and its clerks had done.", book.Len())
	return j.noteSlots(book)
}

func (j *joining) noteSlots(book *registrar.Book) error {
	j.progress.Slots = book.Owned()
	return j.progress.Save()
}

func (j *joining) openRestored(ctx context.Context, id *node.Identity) (book *registrar.Book, err error) {
	if err = j.restoreLocator(id); err == nil {
		book, err = registrar.Open(rollFolder, setup.Files.KeyDir, id)
	}
	if err == nil {
		return book, nil
	}
	if err := j.replaceLocalJournal(ctx, id, err); err != nil {
		return nil, err
	}
	return registrar.Open(rollFolder, setup.Files.KeyDir, id)
}

var errNoLocator = errors.New("your key is restored, but not the roll")

// restoreLocator gives the key folder the locator that is beside the backup, unless it has one.
func (j *joining) restoreLocator(id *node.Identity) error {
	l, err := journal.ReadLocator(registrar.LocatorPath(setup.Files.KeyDir, id.Election))
	if errors.Is(err, fs.ErrNotExist) {
		l, err = registrar.ReadSealedLocator(locatorBeside(j.Backup, id), id)
	}
	if errors.Is(err, fs.ErrNotExist) {
		l, err = registrar.Locate(setup.Files.KeyDir, id) // A local journal has one beside it.
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w, since there is no %s. Look for that file beside another backup. "+
			"If this registrar had no journal, as before release 7, put back the latest copy of the folder %s and run 'hustings journal move PLACE --store-is-gone'. "+
			"With no copy, give this command again with --members, and with --slots and a slot file from another registrar", errNoLocator, locatorBeside(j.Backup, id), rollFolder)
	}
	if err == nil && j.Journal != "" {
		l.Place, err = registrar.ParsePlace(j.Journal)
	}
	if err != nil {
		return err
	}
	return l.Write(registrar.LocatorPath(setup.Files.KeyDir, id.Election))
}

// A Move is what an operator gives to take a registrar's journal to another place.
type Move struct {
	// Data and Keys are the registrar's folders.
	Data, Keys string
	ID         *node.Identity
	Place      string
	// StoreIsGone gives up the old journal, and begins one from the data folder once Confirm has agreed.
	StoreIsGone bool
	Confirm     func(question string) error
	Warn        func(error)
}

// MoveJournal makes such a move, and puts the new locator beside each backup.
func MoveJournal(ctx context.Context, m Move) error {
	to, err := registrar.ParsePlace(m.Place)
	if err != nil {
		return err
	}
	if m.StoreIsGone {
		err = m.replace(ctx, to)
	} else {
		err = registrar.MoveJournal(ctx, m.Data, m.Keys, m.ID, to)
	}
	if err != nil {
		return err
	}
	return announce(m.Data, m.Keys, m.ID, true, m.Warn)
}

func (m Move) replace(ctx context.Context, to journal.Place) error {
	if _, err := registrar.Locate(m.Keys, m.ID); err == nil {
		if book, err := registrar.Open(m.Data, m.Keys, m.ID); err == nil {
			return errors.Join(errors.New("the journal is whole, so leave out --store-is-gone"), book.Close())
		}
	}
	question := fmt.Sprintf("Whatever %s lacks will be lost for good, and no other copy of it may ever run again. "+
		"Clerks will need new passwords, and must key any papers again. Is this its latest copy?", m.Data)
	if !registrar.HasData(m.Data) {
		m.Warn(fmt.Errorf("%s is empty, so the new journal will have no members and no history", m.Data))
		question = "Is the old journal gone for good, with every copy of that folder?"
	}
	if err := m.Confirm(question); err != nil {
		return err
	}
	return registrar.ReplaceJournal(ctx, m.Data, m.Keys, m.ID, to)
}
