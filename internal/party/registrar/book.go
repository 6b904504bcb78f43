// Package registrar gives members their voting codes, and publishes the codes'
// public keys as the roll. Registrars alone know which member has which slot.
//
// Every change to a registrar's book goes to its journal before anything is confirmed, mailed, printed, marked or attested.
// The data folder is a cache of that journal, and holds:
//
//	members.db  each slot's member, and what was done for them
//	board       what the verified log said when it was last read; can be deleted
//	erased      all that is left after Erase, beside empty lock files
//
// Any number of processes may have a book open. Whenever one stops:
//  1. A published slot's id never changes. An id has one slot that can vote, and gets no other once that has claimed.
//  2. The book holds no code. Each code is derived from the registrar's key, the slot
//     and a version.
//  3. A code goes out only if the verified log has its slot on the roll, and only
//     from the book that published the slot, or took it from the slot file of one that did.
//  4. A code is noted as begun before it leaves, in a write that fails if its member has changed. A change to
//     a member fails if a code was begun meanwhile. So the history shows every address that a code may have reached.
//  5. A code is noted as sent only after it has gone, so a crash can send the same code twice but cannot leave a member out.
//  6. An entry for the board is noted as begun before it leaves, so the history shows it even if no answer ever comes.
//
// Copies of the folder on other machines may be open too. Each catches up before it acts, and a write from one that is behind fails.
// The files whose names begin with migrate open the books of earlier releases.
//
// This package is the book itself, with its view of the board and its entries there. The work that is done with a book lies in
// four packages, which this one does not know: importing, sending, postal and helpdesk. Package event has a member's history.
package registrar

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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

const (
	databaseFile = "members.db"
	boardFile    = "board"
	erasedFile   = "erased"

	// formatVersion is the version of a book's text files. Version 1 is also read.
	formatVersion = 2
)

// Book is a registrar's private data. Once it has members, it is safe for concurrent use.
type Book struct {
	// Warn, if not nil, is told of failures that stop nothing.
	Warn func(error)
	// Clerk is named in the events that this Book records.
	Clerk string
	*folder
}

// folder is what a Book shares with those that As returns.
type folder struct {
	dir, keyDir string
	// unlogged holds the restores of a club whose record cannot.
	unlogged []restore
	id       *node.Identity
	Codes    Codes
	// classes maps the id of each class to its index.
	classes map[string]int
	lock    io.Closer
	// journal is nil until the registrar has one.
	journal      *journal.Journal
	beganJournal bool
	// DB is nil until members have been imported.
	DB          *store.DB
	size, owned atomic.Int64
	logo        atomic.Pointer[[]byte]
	follower
	reporting sync.Mutex
}

func newBook(dir, keyDir string, id *node.Identity) *Book {
	b := &Book{folder: &folder{dir: dir, keyDir: keyDir, id: id, classes: map[string]int{}}}
	b.reading = semaphore.NewWeighted(1)
	return b
}

// lockBook returns the book in a folder, which it makes if need be, with nothing opened.
func lockBook(dir, keyDir string, id *node.Identity, lock func(dir string) (io.Closer, error)) (_ *Book, err error) {
	b := newBook(dir, keyDir, id)
	for _, class := range id.Election.Classes {
		b.classes[class.ID] = class.Index
	}
	b.Codes, err = NewCodes(id.Election, id.Key)
	if err != nil {
		return nil, err
	}
	b.lock, err = lock(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(b.path(erasedFile)); err == nil {
		return nil, errors.Join(fmt.Errorf("%s: %w: use another folder for another election", dir, ErrErased), b.Close())
	}
	return b, nil
}

// Open opens the book in a folder, and brings it up to date with its journal. A folder that is missing is built again.
// keyDir is the registrar's key folder. A book of an earlier release is given a local journal.
func Open(dir, keyDir string, id *node.Identity) (*Book, error) {
	// Erase takes this lock for itself, as every command of the earlier releases did.
	b, err := lockBook(dir, keyDir, id, durable.Share)
	if err != nil {
		return nil, err
	}
	_, err = b.Facts()
	if err == nil {
		err = b.reviewUpgrade()
	}
	if err != nil && !errors.Is(err, ErrEmpty) {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// openDatabase fails with ErrEmpty if no members have been imported.
func (b *Book) openDatabase() (err error) {
	if b.journal == nil {
		if err := b.openJournal(context.Background()); err != nil {
			return err
		}
	}
	if b.journal == nil && !b.hasFile(databaseFile) && !b.hasFile(membersFile) {
		return ErrEmpty
	}
	if b.journal == nil || b.hasFile(membersFile) {
		if err := b.beginLocalJournal(); err != nil {
			return err
		}
	}
	b.DB, err = store.Open(b.path(databaseFile), b.owner(), b.journal)
	if errors.Is(err, store.ErrUnjournalled) { // Its migration was cut short.
		if err := b.beginLocalJournal(); err != nil {
			return err
		}
		b.DB, err = store.Open(b.path(databaseFile), b.owner(), b.journal)
	}
	if errors.Is(err, store.ErrEmpty) {
		return ErrEmpty
	}
	if err != nil {
		return withRemedy(err)
	}
	return b.readUnlogged()
}

func (b *Book) hasFile(name string) bool {
	_, err := os.Stat(b.path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// Facts opens the database if need be, and notes its size. Without one, the error is ErrEmpty.
func (b *Book) Facts() (facts store.Facts, err error) {
	if b.DB == nil {
		if err := b.openDatabase(); err != nil {
			return facts, err
		}
	}
	if facts, err = b.DB.Facts(); err == nil {
		b.size.Store(int64(facts.Size))
		b.owned.Store(int64(facts.Owned))
	}
	return facts, err
}

// Close closes the book.
func (b *Book) Close() (err error) {
	if b.DB != nil {
		err = b.DB.Close()
	}
	return errors.Join(err, b.lock.Close())
}

// Dir is the book's folder.
func (b *Book) Dir() string { return b.dir }

// KeyDir is the registrar's key folder.
func (b *Book) KeyDir() string { return b.keyDir }

// Identity is the book's registrar.
func (b *Book) Identity() *node.Identity { return b.id }

// Election is the one that the book is for.
func (b *Book) Election() *election.Election { return b.id.Election }

// Len is the number of slots, struck ones included, when this process last looked.
func (b *Book) Len() int { return int(b.size.Load()) }

// Owned is the number of those slots that are published, or may be, so that their members cannot change.
func (b *Book) Owned() int { return int(b.owned.Load()) }

// The jobs that only one process at a time may do. Work for members who are named needs no turn.
const (
	ChangingSlots  = "importing or publishing"
	SendingCodes   = "mailing codes"
	Reminding      = "mailing reminders"
	WritingCodes   = "writing codes to files"
	ReadingBounces = "reading bounces"
	changingClerks = "changing the clerks"
)

// TakeTurn keeps other processes from a job until the result is closed.
func (b *Book) TakeTurn(job string) (io.Closer, error) {
	lock, err := durable.LockJob(b.dir, strings.ReplaceAll(job, " ", "-"))
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("another command is %s: %w", job, err)
	}
	if err != nil {
		return nil, err
	}
	return b.guarded(lock)
}

// A turn is a lock of the folder, and the guard that stands in for it at other copies.
type turn struct{ lock, guard io.Closer }

func (t turn) Close() error { return errors.Join(t.guard.Close(), t.lock.Close()) }

// guarded makes a turn of a lock that has just been taken.
func (b *Book) guarded(lock io.Closer) (io.Closer, error) {
	if b.DB == nil {
		return lock, nil // Only one copy can make the first import.
	}
	guard, err := b.DB.Guard()
	if err != nil {
		return nil, errors.Join(withRemedy(err), lock.Close())
	}
	return turn{lock, guard}, nil
}

var (
	// ErrNoMember is the error for an id that is not in the book.
	ErrNoMember = errors.New("no member")

	// ErrEmpty is the error of using a book before its first import.
	ErrEmpty = errors.New("no members have been imported into this data folder: run 'hustings roll import', or name the folder with --data")
)

// WarnOf tells Warn, if there is one.
func (b *Book) WarnOf(err error) {
	if b.Warn != nil {
		b.Warn(err)
	}
}

func (b *Book) path(name string) string { return filepath.Join(b.dir, name) }

func (b *Book) owner() string { return fmt.Sprintf("%s %s", b.id.Election.ID, b.id.Self) }

// heading is the first line of one of the book's text files.
func (b *Book) heading(name string) string {
	return fmt.Sprintf("hustings-%s %d %s\n", name, formatVersion, b.owner())
}

// Members returns the members with the given ids, each once, as they stood when the board was last read.
func (b *Book) Members(ids []string) (list []Standing, err error) {
	found, err := b.FindAll(ids)
	for _, m := range found {
		list = append(list, Standing{Member: m.Member(), State: m.State, HasPosted: m.HasPosted()})
	}
	return list, err
}

// checkHeading says how a file's first line differs from the expected one, which has the latest version and may be shorter.
func checkHeading(path, line, want string) error {
	got, wanted := strings.Fields(line), strings.Fields(want)
	switch {
	case len(got) < len(wanted) || got[0] != wanted[0]:
		return fmt.Errorf("%s is not a %s file", path, wanted[0])
	case len(got[1]) != 1 || got[1] < "1" || got[1] > wanted[1]:
		return fmt.Errorf("%s has version %.10s, and this release reads versions 1 to %s", path, got[1], wanted[1])
	case !slices.Equal(got[2:len(wanted)], wanted[2:]):
		return fmt.Errorf("%s belongs to another election or registrar", path)
	}
	return nil
}

// ReadLines checks the heading of the file with a name, and hands on each later line with it.
func ReadLines(name string, file io.Reader, want string, use func(heading string, line []byte) error) (err error) {
	lines := bufio.NewScanner(file)
	lines.Buffer(make([]byte, 1<<20), 16<<20)
	lines.Scan()
	heading := lines.Text()
	if lines.Err() == nil {
		err = checkHeading(name, heading, want)
	}
	for err == nil && lines.Scan() {
		err = use(heading, lines.Bytes())
	}
	if lines.Err() != nil {
		return fmt.Errorf("%s: %w", name, lines.Err())
	}
	return err
}

// readFile is ReadLines for one of the book's text files.
func (b *Book) readFile(name string, use func(heading string, line []byte) error) error {
	f, err := durable.Open(b.path(name), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	return ReadLines(b.path(name), f, b.heading(name), use)
}

// Logo returns the election's, if it has one.
func (b *Book) Logo(ctx context.Context) ([]byte, error) {
	hash := b.id.Election.Logo
	if hash == (election.Hash{}) {
		return nil, nil
	}
	if b.logo.Load() == nil {
		logo, err := boardapi.Get(ctx, b.id.Board, "/chunk/"+hash.String(), election.MaxImageSize, func(data []byte) (chunk.Checked, error) {
			return chunk.Check(hash, data)
		})
		if err != nil {
			return nil, fmt.Errorf("no replica has the election's logo: ask the officer to run 'hustings officer start' again: %w", err)
		}
		b.logo.Store(new(logo.Bytes()))
	}
	return *b.logo.Load(), nil
}

// StoreFirst makes the database, and a local journal if the registrar has chosen no other.
func (b *Book) StoreFirst(first store.Change) error {
	if b.journal == nil {
		if err := b.beginLocalJournal(); err != nil {
			return err
		}
	}
	return store.Create(b.path(databaseFile), b.owner(), b.journal, first)
}

// As returns the same book, which names a clerk in what it records.
func (b *Book) As(clerk string) *Book {
	named := *b
	named.Clerk = clerk
	return &named
}

// AwaitPaperTurn keeps every other goroutine and process from such work, until the result is closed.
func (b *Book) AwaitPaperTurn(ctx context.Context) (io.Closer, error) {
	if b.DB == nil {
		return nil, ErrEmpty
	}
	turn := flock.New(b.path("lock-paper"))
	if _, err := turn.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return nil, fmt.Errorf("another command is marking envelopes or attesting papers, so try again when it has ended: %w", err)
	}
	return b.guarded(turn)
}
