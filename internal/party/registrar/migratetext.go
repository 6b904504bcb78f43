package registrar

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// A book of version 1 or 2 has two text files in place of the database.
const (
	// membersFile has a heading, each slot's row, and the SHA-256 of those lines.
	membersFile = "members"
	// journalFile has a heading, and a line for each event.
	journalFile = "journal"
)

// migrateText moves such files into a database, and then destroys them. It can be stopped at any point.
func (b *Book) migrateText() (err error) {
	if _, err := os.Stat(b.path(membersFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = store.CheckOwner(b.path(databaseFile), b.owner()); errors.Is(err, store.ErrEmpty) {
		var all store.Change
		if err = errors.Join(b.readMembers(&all), b.readJournal(&all)); err == nil {
			err = store.CreateMigrated(b.path(databaseFile), b.owner(), all)
		}
	}
	if err != nil {
		return err
	}
	if err := durable.Shred(b.path(journalFile)); err != nil {
		return err
	}
	return errors.Join(durable.Shred(b.path(membersFile)), durable.SyncDir(b.dir))
}

func (b *Book) readMembers(into *store.Change) error {
	var rows []members.Row
	sum, sealed := sha256.New(), false
	err := b.readFile(membersFile, func(heading string, line []byte) error {
		if len(rows) == 0 {
			fmt.Fprintln(sum, heading)
		}
		// Every row has tabs, and the checksum has none.
		row := string(line)
		sealed = !strings.Contains(row, "\t") && row == fmt.Sprintf("%x", sum.Sum(nil))
		if !sealed {
			sum.Write(line)
			sum.Write([]byte{'\n'})
			rows = append(rows, members.Row(row))
		}
		return nil
	})
	if err == nil && !sealed {
		return fmt.Errorf("%s is damaged or was edited: restore it from a backup", b.path(membersFile))
	}
	into.Added = store.InSlots(0, rows...)
	return err
}

// readJournal skips a line that a crash has torn, which can only cause a code to be sent again.
func (b *Book) readJournal(into *store.Change) error {
	err := b.readFile(journalFile, func(_ string, line []byte) error {
		switch e, ok := parseEvent(line); {
		case !ok:
		case e.Kind == "owned":
			into.Owned = max(into.Owned, e.Slot)
		case e.Kind == "tested":
			into.Tested = true
		default:
			into.Events, into.Tested = append(into.Events, e), into.Tested || e.Kind == event.Mailed
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// parseEvent reads a CRC-32, the kind, the slot, the number and the detail, separated by
// spaces. In version 2 the time is joined to the kind by @.
func parseEvent(line []byte) (event.Event, bool) {
	sum, body, _ := bytes.Cut(line, []byte(" "))
	fields := strings.SplitN(string(body), " ", 4)
	if n, err := strconv.ParseUint(string(sum), 16, 32); err != nil || uint32(n) != crc32.ChecksumIEEE(body) || len(fields) != 4 {
		return event.Event{}, false
	}
	slot, errSlot := strconv.ParseUint(fields[1], 10, 31)
	number, errNumber := strconv.ParseUint(fields[2], 10, 8)
	kind, when, _ := strings.Cut(fields[0], "@")
	seconds, errTime := strconv.ParseInt(cmp.Or(when, "0"), 10, 64)
	e := event.Event{Slot: int(slot), Time: seconds, Kind: event.Kind(kind), Number: int(number), Detail: fields[3]}
	return e, errors.Join(errSlot, errNumber, errTime) == nil && slot <= election.MaxMembers
}
