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
	digest := book.SlotsDigest()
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
	j.say("The board has this registrar's keys for all %d slots. Back up the folder roll. Once every registrar has published, run 'hustings roll send'.", book.Len())
	return nil
}

func (j *joining) sendSlots(ctx context.Context, id *node.Identity, book *registrar.Book, path string) error {
	if err := book.WriteSlots(path); err != nil {
		return err
	}
	data, err := durable.ReadFile(path, setup.MaxSlotsSize)
	if err = errors.Join(err, durable.Shred(path)); err != nil {
		return err
	}
	return j.client.SendSlots(ctx, id, data)
}
