package join

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"hustings/internal/party/registrar"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

// publishRoll imports the member list, with the slots that the first registrar draws, and publishes this registrar's keys.
func (j *joining) publishRoll(ctx context.Context, id *node.Identity) (err error) {
	book, err := registrar.Open(rollFolder, id)
	if err != nil {
		return err
	}
	// The slot file is in the clear only here, and only while it is sealed or imported.
	slots := filepath.Join(Folder, "slots")
	defer func() { err = errors.Join(err, durable.Shred(slots), book.Close()) }()
	book.Warn = j.Warn
	if err := durable.Shred(slots); err != nil {
		return err
	}
	// Slots that were drawn afresh would differ from those that the other registrars have.
	if book.Len() < j.progress.Slots {
		return fmt.Errorf("the folder %s lacks members of the roll of %d that this registrar agreed to: restore it, "+
			"or make it again with 'hustings roll import --slots' and another registrar's slot file", rollFolder, j.progress.Slots)
	}
	if err = j.Import(book, ""); errors.Is(err, registrar.ErrNeedsSlots) {
		err = j.client.ReceiveSlots(ctx, id, func(data []byte) error {
			if err := durable.WriteFile(slots, data, 0o600); err != nil {
				return err
			}
			return errors.Join(j.Import(book, slots), durable.Shred(slots))
		})
	}
	if err != nil {
		return err
	}
	digest, err := book.SlotsDigest()
	if err != nil {
		return err
	}
	if book.Len() > j.progress.Slots && digest != j.progress.Offered {
		if err := j.Confirm(fmt.Sprintf("Publish a roll of %d members?", book.Len())); err != nil {
			return fmt.Errorf("%w: to begin again with another list before anything is published, delete the folder %s", err, rollFolder)
		}
		if id.Self.Index == 0 && len(id.Election.Registrars) > 1 {
			if err := j.sendSlots(ctx, id, book, slots); err != nil {
				return err
			}
		}
		j.progress.Offered = digest
		if err := j.progress.Save(); err != nil {
			return err
		}
	}
	if _, err := j.awaitStart(ctx, id); err != nil {
		return err
	}
	// Until the first roll is published, a registrar whose list was wrong can begin again.
	if j.progress.Slots == 0 {
		if err := j.client.AgreeOnRoll(ctx, id, digest[:]); err != nil {
			return err
		}
	}
	j.progress.Slots = book.Len()
	if err := j.progress.Save(); err != nil {
		return err
	}
	if err := book.Publish(ctx); err != nil {
		return err
	}
	if err := j.backUpSlots(id, book, slots); err != nil {
		j.Warn(fmt.Errorf("the order of the slots was not saved beside the backup: %w", err))
	}
	j.say("The board has this registrar's keys for all %d slots. Back up the folder roll. Once every registrar has published, run 'hustings roll send'.", book.Len())
	return nil
}

// slotFile returns a book's slot file, by way of a file at path.
func slotFile(book *registrar.Book, path string) ([]byte, error) {
	if err := book.WriteSlots(path); err != nil {
		return nil, err
	}
	data, err := durable.ReadFile(path, setup.MaxSlotsSize)
	return data, errors.Join(err, durable.Shred(path))
}

func (j *joining) sendSlots(ctx context.Context, id *node.Identity, book *registrar.Book, path string) error {
	data, err := slotFile(book, path)
	if err != nil {
		return err
	}
	return j.client.SendSlots(ctx, id, data)
}

// The order of the slots cannot be drawn again, so it is kept beside the key's backup, sealed under that key.
const slotsSuffix = ".slots"

func (j *joining) backUpSlots(id *node.Identity, book *registrar.Book, path string) error {
	data, err := slotFile(book, path)
	if err != nil {
		return err
	}
	own, err := id.Channel(id.Self)
	if err != nil {
		return err
	}
	return durable.WriteFile(j.Backup+slotsSuffix, own.Seal(nil, data, nil), 0o600)
}

// restoreRoll imports the member list into the slots that it had, and checks the result against the board.
func (j *joining) restoreRoll(ctx context.Context, id *node.Identity) (err error) {
	if j.Import == nil {
		j.say("Now put back your copy of the folder %s. Without one, give this command again with --members and the member list.", rollFolder)
		return nil
	}
	book, err := registrar.Open(rollFolder, id)
	if err != nil {
		return err
	}
	slots := filepath.Join(Folder, "slots")
	defer func() { err = errors.Join(err, durable.Shred(slots), book.Close()) }()
	book.Warn = j.Warn
	if j.HasSlots {
		err = j.Import(book, "")
	} else if err = j.unsealSlots(id, slots); err == nil {
		err = j.Import(book, slots)
	}
	if err != nil {
		return fmt.Errorf("%w\nGive the member list as it was published. Any other registrar can also write a slot file for --slots, with 'hustings roll slots'", err)
	}
	if err := book.Publish(ctx); err != nil {
		return err
	}
	j.progress.Slots = book.Len()
	if j.progress.Offered, err = book.SlotsDigest(); err != nil {
		return err
	}
	j.say("The roll of %d members is restored, with the same codes. The history of what was sent is not, so 'hustings roll send' would mail everyone again.", book.Len())
	return j.progress.Save()
}

func (j *joining) unsealSlots(id *node.Identity, path string) error {
	sealed, err := durable.ReadFile(j.Backup+slotsSuffix, setup.MaxSlotsSize+node.ChannelOverhead)
	if err != nil {
		return err
	}
	own, err := id.Channel(id.Self)
	if err != nil {
		return err
	}
	data, err := own.Open(sealed, nil)
	if err != nil {
		return fmt.Errorf("%s is damaged, or is of another election: %w", j.Backup+slotsSuffix, err)
	}
	return durable.WriteFile(path, data, 0o600)
}
