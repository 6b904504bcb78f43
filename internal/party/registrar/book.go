// Package registrar gives members their voting codes, and publishes the codes'
// public keys as the roll. Registrars alone know which member has which slot.
//
// A registrar's data folder, its book, holds:
//
//	members   each slot's member; replaced whole
//	journal   how much was published, and what was sent; only appended to
//	board     what the verified log said when it was last read; can be deleted
//	erased    all that is left after Erase
//
// Whenever a command stops:
//  1. A slot's member never changes, and a member has one slot.
//  2. The book holds no code. Each code is derived from the registrar's key, the slot
//     and a version.
//  3. A code goes out only if the verified log has its slot on the roll, and only
//     from the book that published the slot or took it from a slot file.
//  4. A code is noted as sent only after it has gone, so a crash can send the
//     same code twice but cannot leave a member out.
package registrar

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

const (
	membersFile = "members"
	journalFile = "journal"
	boardFile   = "board"
	erasedFile  = "erased"

	// formatVersion is the version of every file in a book, and of slot files.
	// Version 1 is also read: it lacks classes, languages and the times of events.
	formatVersion = 2
)

// Book is a registrar's private data. One goroutine at a time may use it.
type Book struct {
	// Progress, if not nil, is called after each mail, by one goroutine at a time.
	Progress func(Tally)
	// Tested, if not nil, is called when the test mail before a book's first mailing
	// has gone to the sender, with what SendTest returned. Its error stops the mailing.
	Tested func(refusal string) error
	// Warn, if not nil, is told of failures that stop nothing.
	Warn func(error)

	dir   string
	id    *node.Identity
	codes Codes
	lock  io.Closer
	// rows holds each slot's member.
	rows []members.Row
	// classes maps the id of each class to its index.
	classes map[string]int
	journal *journal
	board   *boardView
	logo    []byte
}

// Open opens the book in a folder, which it makes if need be. Only one process
// at a time can have a book open.
func Open(dir string, id *node.Identity) (*Book, error) {
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	b, err := OpenShared(dir, id)
	if err == nil {
		b.lock = lock
		err = b.journal.openForWriting()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return b, nil
}

// OpenShared opens a book that another process may have open, as during a long
// mailing. It can list, strike out and reissue, but not import, publish or send.
func OpenShared(dir string, id *node.Identity) (_ *Book, err error) {
	b := &Book{dir: dir, id: id, classes: map[string]int{}}
	for _, class := range id.Election.Classes {
		b.classes[class.ID] = class.Index
	}
	if b.codes, err = NewCodes(id.Election, id.Key); err != nil {
		return nil, err
	}
	if _, err := os.Stat(b.path(erasedFile)); err == nil {
		return nil, fmt.Errorf("%s: %w: use another folder for another election", dir, ErrErased)
	}
	// Another process may be adding members. It stores them before the journal mentions
	// them, so reading the journal first never meets an unknown slot.
	if b.journal, err = readJournal(b.path(journalFile), b.heading(journalFile)); err != nil {
		return nil, err
	}
	if err := b.readMembers(); err != nil {
		return nil, err
	}
	return b, nil
}

// Close lets another process open the book.
func (b *Book) Close() error {
	if b.lock == nil {
		return nil
	}
	return errors.Join(b.journal.file.Close(), b.lock.Close())
}

// Len is the number of slots, struck ones included.
func (b *Book) Len() int { return len(b.rows) }

var (
	errShared = errors.New("the book was opened only for reading")
	errEmpty  = errors.New("no members have been imported into this data folder: run 'hustings roll import', or name the folder with --data")
)

func (b *Book) path(name string) string { return filepath.Join(b.dir, name) }

// heading is the first line of one of the book's files.
func (b *Book) heading(name string) string {
	return fmt.Sprintf("hustings-%s %d %s %s\n", name, formatVersion, b.id.Election.ID, b.id.Self)
}

// checkHeading says how a file's first line differs from the expected one.
func checkHeading(path, line, want string) error {
	got, wanted := strings.Fields(line), strings.Fields(want)
	switch {
	case len(got) < 2 || got[0] != wanted[0]:
		return fmt.Errorf("%s is not a %s file", path, wanted[0])
	case got[1] != "1" && got[1] != strconv.Itoa(formatVersion):
		return fmt.Errorf("%s has version %.10s, and this release reads versions 1 to %d", path, got[1], formatVersion)
	case !slices.Equal(got[2:], wanted[2:]):
		return fmt.Errorf("%s belongs to another election or registrar", path)
	}
	return nil
}

// writeMembers stores a heading, each slot's row, and the SHA-256 of those lines.
func (b *Book) writeMembers(rows []members.Row) error {
	err := writePrivate(b.path(membersFile), func(w io.Writer) error {
		sum := sha256.New()
		lines := bufio.NewWriter(io.MultiWriter(w, sum))
		_, _ = lines.WriteString(b.heading(membersFile)) // Flush reports any failure.
		for _, row := range rows {
			_, _ = lines.WriteString(string(row))
			_ = lines.WriteByte('\n')
		}
		if err := lines.Flush(); err != nil {
			return err
		}
		_, err := fmt.Fprintf(w, "%x\n", sum.Sum(nil))
		return err
	})
	if err == nil {
		b.rows = rows
	}
	return err
}

func (b *Book) readMembers() error {
	path := b.path(membersFile)
	sum, sealed := sha256.New(), false
	err := readLines(path, b.heading(membersFile), func(heading string, line []byte) error {
		if len(b.rows) == 0 {
			fmt.Fprintln(sum, heading)
		}
		// Every row has tabs, and the checksum has none.
		row := string(line)
		if sealed = !strings.Contains(row, "\t") && row == fmt.Sprintf("%x", sum.Sum(nil)); !sealed {
			sum.Write(line)
			sum.Write([]byte{'\n'})
			b.rows = append(b.rows, members.Row(row))
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && !sealed {
		return fmt.Errorf("%s is damaged or was edited: restore it from a backup", path)
	}
	return err
}

// readLines checks a file's heading, and hands on each later line with it.
func readLines(path, want string, use func(heading string, line []byte) error) error {
	f, err := durable.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	lines.Buffer(make([]byte, 1<<20), 16<<20)
	lines.Scan()
	heading := lines.Text()
	if lines.Err() == nil {
		err = checkHeading(path, heading, want)
	}
	for err == nil && lines.Scan() {
		err = use(heading, lines.Bytes())
	}
	if lines.Err() != nil {
		return fmt.Errorf("%s: %w", path, lines.Err())
	}
	return err
}

// writePrivate durably writes a file that only its owner can read.
func writePrivate(path string, fill func(io.Writer) error) error {
	return durable.WriteStream(path, 0o600, func(file io.Writer) error {
		w := bufio.NewWriterSize(file, 1<<20)
		if err := fill(w); err != nil {
			return err
		}
		return w.Flush()
	})
}

// find returns the slots of the members with the given ids, each once. As in
// an import, case and spaces make no difference.
func (b *Book) find(ids []string) ([]int, error) {
	wanted := map[members.Key]bool{}
	for _, id := range ids {
		wanted[members.KeyOf(id)] = true
	}
	var slots []int
	for slot := 0; slot < len(b.rows) && len(wanted) > 0; slot++ {
		if key := members.KeyOf(b.rows[slot].ID()); wanted[key] {
			slots = append(slots, slot)
			delete(wanted, key)
		}
	}
	for _, id := range ids {
		if wanted[members.KeyOf(id)] {
			return nil, fmt.Errorf("no member has the id %.80q", id)
		}
	}
	return slots, nil
}

// Members returns the members with the given ids, each once.
func (b *Book) Members(ids []string) ([]members.Member, error) {
	slots, err := b.find(ids)
	found := make([]members.Member, len(slots))
	for i, slot := range slots {
		found[i] = b.rows[slot].Member()
	}
	slices.SortFunc(found, func(x, y members.Member) int { return strings.Compare(x.ID, y.ID) })
	return found, err
}
