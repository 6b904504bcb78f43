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
	// A run of the second release that was killed may have left a slot file in the clear.
	defer func() { err = errors.Join(err, durable.Shred(filepath.Join(Folder, "slots")), book.Close()) }()
	book.Warn = j.Warn
	// Slots that were drawn afresh would differ from those that the other registrars have.
	if book.Len() < j.progress.Slots {
		return fmt.Errorf("the folder %s lacks members of the roll of %d that this registrar agreed to: restore it, "+
			"or make it again with 'hustings roll import --slots' and another registrar's slot file", rollFolder, j.progress.Slots)
	}
	if err = j.Import(book, j.Slots); errors.Is(err, registrar.ErrNeedsSlots) {
		err = j.client.ReceiveSlots(ctx, id, func(slots []byte) error { return j.Import(book, slots) })
	}
	if err != nil {
		return err
	}
	slots, errSlots := book.SlotFile()
	digest, err := book.SlotsDigest()
	if err := errors.Join(errSlots, err); err != nil {
		return err
	}
	if book.Len() > j.progress.Slots && digest != j.progress.Offered {
		if err := j.Confirm(fmt.Sprintf("Publish a roll of %d members?", book.Len())); err != nil {
			return fmt.Errorf("%w: to begin again with another list before anything is published, delete the folder %s", err, rollFolder)
		}
		if id.Self.Index == 0 {
			if err := j.client.SendSlots(ctx, id, slots); err != nil {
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
	if err := j.backUpSlots(id, book); err != nil {
		j.Warn(fmt.Errorf("the order of the slots was not saved beside the backup: %w", err))
	}
	j.say("The board has this registrar's keys for all %d slots. Back up the folder roll. Once every registrar has published, run 'hustings roll send'.", book.Len())
	return nil
}

// The order of the slots cannot be drawn again, so it is kept beside the key's backup, sealed under that key.
const slotsSuffix = ".slots"

func (j *joining) backUpSlots(id *node.Identity, book *registrar.Book) error {
	own, errChannel := id.Channel(id.Self)
	slots, err := book.SlotFile()
	if err := errors.Join(errChannel, err); err != nil {
		return err
	}
	return durable.WriteFile(j.Backup+slotsSuffix, own.Seal(nil, slots, nil), 0o600)
}

// restoreRoll imports the member list into the slots that it had, and checks the result against the board.
func (j *joining) restoreRoll(ctx context.Context, id *node.Identity) (err error) {
	if err := registrar.VoidClerks(setup.Files.KeyDir, id.Election); err != nil {
		return err
	}
	j.say("No clerk can sign in to the help desk until 'hustings roll desk add' gives them a new credential.")
	if j.Import == nil {
		j.say("Now put back your copy of the folder %s. Without one, give this command again with --members and the member list.", rollFolder)
		j.say("Make again any correction of an address that is later than that copy, before you send a code.")
		return nil
	}
	book, err := registrar.Open(rollFolder, id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	book.Warn = j.Warn
	if j.Slots == nil {
		j.Slots, err = j.backedUpSlots(id)
	}
	if err == nil {
		err = j.Import(book, j.Slots)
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

func (j *joining) backedUpSlots(id *node.Identity) ([]byte, error) {
	own, errChannel := id.Channel(id.Self)
	sealed, err := durable.ReadFile(j.Backup+slotsSuffix, registrar.MaxSlotsSize+node.ChannelOverhead)
	if err := errors.Join(errChannel, err); err != nil {
		return nil, err
	}
	slots, err := own.Open(sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is of another election: %w", j.Backup+slotsSuffix, err)
	}
	return slots, nil
}
