package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/event"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// Create makes a database for an owner, with a first change. The journal must have no changes yet.
func Create(path, owner string, j *journal.Journal, first Change) error {
	err := createFile(path, owner, func(c *sqlite3.Conn) error {
		if err := first.apply(c); err != nil {
			return err
		}
		return appendEverything(c, j)
	})
	if errors.Is(err, fs.ErrExist) {
		return ErrOvertaken
	}
	return err
}

// rebuild makes a database from its journal, unless there is one, or the journal has no changes.
func rebuild(path, owner string, j *journal.Journal) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if hasChanges, err := hasChangesAfter(j, journal.Position{}); err != nil || !hasChanges {
		return err
	}
	err := createFile(path, owner, func(c *sqlite3.Conn) error { return replay(c, j) })
	if errors.Is(err, fs.ErrExist) {
		return nil // Another process came first.
	}
	return err
}

// createFile makes a database that fill has filled, or fails with fs.ErrExist. The file has its name only once it is whole, so it needs no log meanwhile.
func createFile(path, owner string, fill func(*sqlite3.Conn) error) (err error) {
	turn := flock.New(path + ".lock")
	if err := turn.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, turn.Close()) }()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	if err := shredLeftovers(path); err != nil {
		return err
	}
	return durable.WriteStream(path, 0o600, func(file io.Writer) (err error) {
		uri, err := address(file.(*os.File).Name())
		if err != nil {
			return err
		}
		c, err := sqlite3.Open(uri)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.Close()) }()
		if err := errors.Join(c.Exec("PRAGMA page_size = 16384; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY"), c.EnableChecksums("main")); err != nil {
			return err
		}
		if err := c.Exec(fmt.Sprintf("PRAGMA cache_size = -65536; BEGIN; %s INSERT INTO book VALUES (%s, 0, 0, 0, 0); %s", schema, sqlite3.Quote(owner), toVersion5+toVersion6+toVersion7)); err != nil {
			return err
		}
		if err := fill(c); err != nil {
			return err
		}
		return c.Exec("COMMIT; PRAGMA journal_mode = WAL")
	})
}

// shredLeftovers destroys a log that outlived an earlier database, which would be played into the next.
// It also destroys what a process has left that was killed in createFile, which may be nearly as large as a database.
func shredLeftovers(path string) error {
	leftovers := Files(path)[1:]
	files, err := os.ReadDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	for _, f := range files {
		if durable.IsTemp(f.Name()) {
			leftovers = append(leftovers, filepath.Join(filepath.Dir(path), f.Name()))
		}
	}
	for _, name := range leftovers {
		if err := durable.Shred(name); err != nil {
			return err
		}
	}
	return nil
}

// An Inheritance is what a database is given as it becomes the base of a journal.
type Inheritance struct {
	Events []event.Event
	Notes  map[string][]byte
	// Envelopes is the highest number that an envelope is known to have. No new one gets that, or a lower one.
	Envelopes int
	// DropKeyings deletes them all.
	DropKeyings bool
}

// Rebase makes a database the base of a journal that has no changes yet, with what inherit returns for it.
// The database may be of an earlier release, or the cache of a journal that is lost.
func Rebase(path, owner string, j *journal.Journal, inherit func(*DB) (Inheritance, error)) (err error) {
	d, err := openCache(path, owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if err := d.migrate(); err != nil {
		return err
	}
	inheritance, err := inherit(d)
	if err != nil {
		return err
	}
	return d.transact(func(c *sqlite3.Conn) error {
		if err := inheritance.apply(c); err != nil {
			return err
		}
		return appendEverything(c, j)
	})
}

func (in Inheritance) apply(c *sqlite3.Conn) error {
	last, _, err := number(c, "SELECT max(n) FROM envelopes")
	if err == nil && int(last) < in.Envelopes {
		err = insertEnvelope(c, Envelope{N: in.Envelopes})
	}
	if err == nil && in.DropKeyings {
		err = c.Exec(dropKeyings)
	}
	if err != nil {
		return err
	}
	// The third release kept the clerks in a table of their own.
	return cmp.Or(c.Exec("DELETE FROM clerks"), setNotes(c, in.Notes), Change{Events: in.Events}.apply(c))
}
