package join

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// The order of the slots is the one fact that nobody can supply again, and every member's code depends on it. So it is also kept beside
// the backup, sealed under the registrar's key. With the member list, it rebuilds a roll whose journal was lost together with its machine.

const sealedHeading = "hustings-sealed-slots 2\n"

func slotsBeside(backup string, id *node.Identity) string {
	return backup + "." + id.Election.Fingerprint() + ".slots"
}

func writeSlotsBeside(backup string, book *registrar.Book) error {
	id := book.Identity()
	own, err := id.Channel(id.Self)
	if err != nil || book.Owned() == 0 {
		return err
	}
	return durable.WriteStream(slotsBeside(backup, id), 0o600, func(w io.Writer) error {
		if _, err := io.WriteString(w, sealedHeading); err != nil {
			return err
		}
		return setup.SealSlots(w, own, importing.New(book).WritePublishedSlots)
	})
}

// savedSlots returns those beside a backup, or nil if it has none. Earlier releases left the fingerprint out of the file's name.
func savedSlots(backup string, id *node.Identity) importing.SlotFile {
	for _, path := range []string{slotsBeside(backup, id), backup + ".slots"} {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return func(w io.Writer) error { return openSlots(w, path, id) }
		}
	}
	return nil
}

func openSlots(w io.Writer, path string, id *node.Identity) error {
	own, err := id.Channel(id.Self)
	if err != nil {
		return err
	}
	file, err := durable.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	sealed := bufio.NewReader(file)
	open := openFirstVersion
	if heading, _ := sealed.Peek(len(sealedHeading)); string(heading) == sealedHeading { // The next read meets any error again.
		_, _ = sealed.Discard(len(heading)) // Those bytes are in the buffer.
		open = setup.OpenSlots
	}
	if err := open(w, own, sealed); err != nil {
		return fmt.Errorf("%s is damaged, or is of another election or a later version: %w", path, err)
	}
	return nil
}

// openFirstVersion reads what releases 3 and 4 wrote: one sealed message of at most 1 GiB, with no heading.
func openFirstVersion(w io.Writer, own identity.Channel, file io.Reader) error {
	sealed, err := io.ReadAll(io.LimitReader(file, 1<<30+identity.ChannelOverhead))
	if err != nil {
		return err
	}
	slots, err := own.Open(sealed, nil)
	if err != nil {
		return err
	}
	// They wrote it only once they had published, but a slot file before version 3 could not say so.
	heading, order, _ := bytes.Cut(slots, []byte("\n"))
	if fields := bytes.Fields(heading); len(fields) == 3 {
		slots = fmt.Appendf(nil, "%s 3 %s %d\n%s", fields[0], fields[2], bytes.Count(order, []byte("\n")), order)
	}
	_, err = w.Write(slots)
	return err
}

// slotsForRebuilding returns the options with which the member list can be imported again. They have no Slots if it cannot.
func (j *joining) slotsForRebuilding(id *node.Identity) importing.ImportOptions {
	if j.Slots != nil {
		return importing.ImportOptions{Slots: j.Slots}
	}
	return importing.ImportOptions{Slots: savedSlots(j.Backup, id), OwnSlots: true}
}

// replaceLocalJournal begins an empty journal in place of one that went with its machine, and returns cause for any other loss.
// A journal on other storage may only be unmounted, so nothing but --store-is-gone gives that up.
func (j *joining) replaceLocalJournal(ctx context.Context, id *node.Identity, cause error) error {
	l, err := registrar.Locate(setup.Files.KeyDir, id)
	wasLocal := errors.Is(cause, errNoLocator) && j.Journal == "" || errors.Is(cause, journal.ErrMissing) && err == nil && l.Place.Local
	if !wasLocal || registrar.HasData(rollFolder) || j.slotsForRebuilding(id).Slots == nil {
		return cause
	}
	const lost = "this backup knows of no journal outside the lost machine"
	if j.Import == nil {
		return fmt.Errorf("your key is restored, but not the roll, since %s. If you had moved the journal, give its place as --journal. "+
			"If you have a copy of the folder %s, put it back, and run 'hustings journal move PLACE --store-is-gone'. "+
			"Otherwise give this command again with --members and the list that you last imported, and members keep their codes", lost, rollFolder)
	}
	if err := j.Confirm("Since " + lost + ", the roll will be built from the list, with no history. Is that machine gone for good, with every copy of its folder?"); err != nil {
		return err
	}
	local, err := registrar.ParsePlace("local")
	if err != nil {
		return err
	}
	if err := registrar.ReplaceJournal(ctx, rollFolder, setup.Files.KeyDir, id, local); err != nil {
		return err
	}
	return announce(rollFolder, setup.Files.KeyDir, id, true, j.Warn)
}

// rebuildRoll imports the member list into the slots that it had, and checks the result against the board.
func (j *joining) rebuildRoll(ctx context.Context, book *registrar.Book, o importing.ImportOptions) error {
	if err := j.Import(ctx, book, o); err != nil {
		return fmt.Errorf("%w\nGive the member list that you last imported. Any other registrar can also write a slot file for --slots, with 'hustings roll slots'", err)
	}
	if err := book.Publish(ctx); err != nil {
		return err
	}
	j.Say("The roll of %d slots is rebuilt from the list, with the same codes. Its history is lost, so 'hustings roll send' would mail everyone again. "+
		"Make again each correction that the list lacks, and then send with --vouch.", book.Len())
	return j.noteSlots(book)
}
