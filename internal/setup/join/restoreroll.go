package join

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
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
)

// The order of the slots cannot be drawn again, so it is kept beside the key's backup, sealed under that key.
const slotsSuffix = ".slots"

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

// AddBackup keeps the slots beside a further backup of a key too, if that is a registrar's who has joined in the working folder,
// or who was set up by hand and has a roll there.
func AddBackup(key *partykey.Key, path string, warn func(error)) (err error) {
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
	book, err := registrar.Open(rollFolder, setup.Files.KeyDir, id)
	if errors.Is(err, registrar.ErrErased) {
		return nil
	} else if err != nil {
		return err
	}
	book.Warn = warn
	if book.Owned() > 0 {
		err = BackUpSlots(book)
	}
	return errors.Join(err, book.Close())
}

// BackUpSlots saves a book's published slots and its corrections beside each backup. It never replaces more slots by fewer.
func BackUpSlots(book *registrar.Book) error {
	id := book.Identity()
	return besideEachBackup(book, func(backup string, own node.Channel) error {
		path := slotsPath(id, backup)
		if held, err := backedUpSlots(id, backup).Count(); err == nil && held > min(book.Owned(), book.Len()) {
			return fmt.Errorf("%s has more slots than the folder %s, and is kept: restore from that backup, with --members", path, rollFolder)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			path = electionsSlotsPath(id, backup)
		}
		if err := writeSlots(path, own, book.WritePublishedSlots); err != nil {
			return fmt.Errorf(notSaved, err)
		}
		return writeCorrections(book, backup, own)
	})
}

const notSaved = "the order of the slots was not saved beside the backup, nor any correction, so attach that, and run 'hustings join' again with its name, or make a new one with 'hustings keys backup': %w"

// besideEachBackup calls save for each backup of a registrar that has joined, was restored or has used AddBackup
// in the working folder. It warns of a backup that is gone, and fails if all are.
func besideEachBackup(book *registrar.Book, save func(backup string, own node.Channel) error) error {
	id := book.Identity()
	steps, errSteps := ReadSteps(".")
	joined, byHand := steps.Role == election.Registrar && steps.Election == id.Election.ID, steps.Election == election.Hash{} && len(steps.Backups) > 0
	if errSteps == nil && !joined && !byHand {
		return nil
	}
	own, errChannel := id.Channel(id.Self)
	if err := errors.Join(errSteps, errChannel); err != nil {
		return fmt.Errorf(notSaved, err)
	}
	var outcomes []error
	for _, backup := range steps.Backups {
		if _, err := os.Stat(backup); errors.Is(err, fs.ErrNotExist) {
			book.Warn(fmt.Errorf("the backup %s is not there, so its slots are out of date: if you keep it, attach it and run 'hustings roll publish'", backup))
		} else {
			outcomes = append(outcomes, save(backup, own))
		}
	}
	if len(outcomes) == 0 {
		return fmt.Errorf(notSaved, errors.New("this folder knows of none that exists"))
	}
	return errors.Join(outcomes...)
}

// restoreRoll imports the member list into the slots that it had, and checks the result against the board.
func (j *joining) restoreRoll(ctx context.Context, id *node.Identity) (err error) {
	if err := errors.Join(registrar.VoidClerks(setup.Files.KeyDir, id.Election), j.progress.noteBackup(j.Backup)); err != nil {
		return err
	}
	j.say("No clerk can sign in to the help desk until 'hustings roll desk add' gives them a new credential.")
	if j.Import == nil {
		j.say("Now put back your copy of the folder %s, and run 'hustings roll accept-copy'. Without one, give this command again with --members and the member list.", rollFolder)
		j.say("Make again any correction of an address that is later than that copy, and run 'hustings roll confirm', before you send a code.")
		return nil
	}
	book, err := registrar.Open(rollFolder, setup.Files.KeyDir, id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	book.Warn = j.Warn
	o := registrar.ImportOptions{Slots: j.Slots, OwnSlots: j.Slots == nil}
	if o.OwnSlots {
		o.Slots = backedUpSlots(id, j.Backup)
	}
	o.Corrections, err = backedUpCorrections(id, j.Backup)
	if err != nil {
		return err
	}
	if err := j.Import(ctx, book, o); err != nil {
		return fmt.Errorf("%w\nGive the member list that you last imported. Any other registrar can also write a slot file for --slots, with 'hustings roll slots'", err)
	}
	if err := book.Publish(ctx); err != nil {
		return err
	}
	if err := j.notePublished(book); err != nil {
		return err
	}
	j.say("The roll of %d members is restored, with the same codes. The history of what was sent is not, so 'hustings roll send' would mail everyone again.", book.Len())
	j.say("The roll lacks any correction that was made while the backup was not attached. Make those again, and then run 'hustings roll confirm', before you send a code.")
	return nil
}

// electionsSlotsPath is where the slots go if the usual file cannot be read, since it may be another election's.
func electionsSlotsPath(id *node.Identity, backup string) string {
	return backup + "." + id.Election.Fingerprint() + slotsSuffix
}

func slotsPath(id *node.Identity, backup string) string {
	if _, err := os.Stat(electionsSlotsPath(id, backup)); !errors.Is(err, fs.ErrNotExist) {
		return electionsSlotsPath(id, backup)
	}
	return backup + slotsSuffix
}

// sealedHeading begins a backup's slots. Version 1 had none, and was one sealed message of at most maxFirstVersion bytes.
const (
	sealedHeading   = "hustings-sealed-slots 2\n"
	maxFirstVersion = 1<<30 + node.ChannelOverhead
)

func writeSlots(path string, own node.Channel, slots registrar.SlotFile) error {
	return durable.WriteStream(path, 0o600, func(w io.Writer) error {
		if _, err := io.WriteString(w, sealedHeading); err != nil {
			return err
		}
		return setup.SealSlots(w, own, slots)
	})
}

func backedUpSlots(id *node.Identity, backup string) registrar.SlotFile {
	return sealedFile(id, slotsPath(id, backup))
}

func sealedFile(id *node.Identity, path string) registrar.SlotFile {
	return func(w io.Writer) error {
		own, err := id.Channel(id.Self)
		if err != nil {
			return err
		}
		file, err := durable.Open(path, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := openSlots(w, own, bufio.NewReader(file)); err != nil {
			return fmt.Errorf("%s is damaged, or is of another election: %w", file.Name(), err)
		}
		return nil
	}
}

func openSlots(w io.Writer, own node.Channel, file *bufio.Reader) error {
	heading, err := file.Peek(len(sealedHeading))
	if err != nil {
		return err
	}
	if string(heading) == sealedHeading {
		_, _ = file.Discard(len(heading)) // Those bytes are in the buffer.
		return setup.OpenSlots(w, own, file)
	}
	sealed, err := io.ReadAll(io.LimitReader(file, maxFirstVersion))
	if err != nil {
		return err
	}
	slots, err := own.Open(sealed, nil)
	if err != nil {
		return err
	}
	// Every release has written this file only after it had published.
	_, err = w.Write(registrar.AsPublished(slots))
	return err
}
