// Package store keeps a registrar's members and their history in one SQLite
// database, which any number of goroutines and processes may use at once. It is a cache of the registrar's journal.
//
//  1. A write that has returned is in the journal, and any other is kept whole or not at all.
//  2. An owned slot's member never changes, and none of its events is changed or deleted.
//  3. Damage gives an error and not another member. Every page of the main file has a checksum. One in
//     the write-ahead log is checked only after a crash, so every row has a checksum too.
//  4. A database that is old or missing catches up as it opens. All copies that have caught up have the same rows.
//  5. A write succeeds only on a database that has every earlier one, from any copy.
package store

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"hustings/internal/util/batch"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// version is the database's user_version. Versions 1 and 2 were text files, version 3 had no sums, version 4 did not count its commits,
// version 5 noted a code only after it had gone out, and version 6 had no journal.
const version = 7

// schema holds the tables of version 4. A member's key comes from their id. As the row's own key it needs no index, which would double the time of an import.
const schema = `
CREATE TABLE book (owner TEXT NOT NULL, size INTEGER NOT NULL, owned INTEGER NOT NULL, tested INTEGER NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE members (key INTEGER PRIMARY KEY, slot INTEGER NOT NULL, row TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE events (n INTEGER PRIMARY KEY, slot INTEGER NOT NULL, time INTEGER NOT NULL, kind TEXT NOT NULL,
	number INTEGER NOT NULL, detail TEXT NOT NULL, clerk TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE INDEX events_by_slot ON events (slot);
CREATE TABLE clerks (name TEXT PRIMARY KEY, credential BLOB NOT NULL UNIQUE);`

// A writer waits for up to ten minutes, since another may be importing millions of members.
const settings = `PRAGMA busy_timeout = 600000; PRAGMA synchronous = FULL;
PRAGMA temp_store = MEMORY; PRAGMA wal_autocheckpoint = 256; PRAGMA journal_size_limit = 16777216;`

// Files lists the files of the database at path.
func Files(path string) []string { return []string{path, path + "-wal", path + "-shm"} }

func address(path string) (string, error) {
	path, err := filepath.Abs(path)
	return (&url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: "mode=rw&vfs=" + fileSystem}).String(), err
}

// DB is an open database. It is safe for concurrent use.
type DB struct {
	path string
	db   *sql.DB
	// version is the one that the file had when it was opened.
	version  int
	journal  *journal.Journal
	writes   *batch.Queue[Change, error]
	catchUps *batch.Queue[struct{}, error]
	// guards has as its keys the guards that are held.
	guards sync.Map
	// lastCommit is when the last batch of writes ended.
	lastCommit time.Time
	// indexing lets one goroutine at a time add to the index.
	indexing sync.Mutex
}

// Open opens an owner's database, and brings it up to date with its journal. If neither has anything, the error is ErrEmpty.
func Open(path, owner string, j *journal.Journal) (*DB, error) {
	if err := rebuild(path, owner, j); err != nil {
		return nil, err
	}
	d, err := openCache(path, owner)
	if err != nil {
		return nil, err
	}
	d.journal = j
	if err := d.checkAndCatchUp(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *DB) checkAndCatchUp() error {
	if err := d.migrate(); err != nil {
		return err
	}
	if err := d.CatchUp(); err != nil {
		return err
	}
	at, err := d.Position()
	if err != nil {
		return err
	}
	if _, err := d.journal.Check(context.Background(), at); err != nil {
		return err
	}
	if at.Segments == 0 {
		return ErrUnjournalled
	}
	return nil
}

// ErrUnjournalled says that a database is of an earlier release, and has yet to be given to Rebase.
var ErrUnjournalled = errors.New("the database is not in the journal")

// ErrEmpty says that there is no database.
var ErrEmpty = errors.New("there is no database")

// CheckOwner fails unless there is a database for an owner. It needs no journal.
func CheckOwner(path, owner string) error {
	d, err := openCache(path, owner)
	if err != nil {
		return err
	}
	return d.Close()
}

// openCache opens the file as it is.
func openCache(path, owner string) (*DB, error) { return open(context.Background(), path, owner) }

// open gives its connections the limit on memory that ctx holds, if any.
func open(ctx context.Context, path, owner string) (*DB, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, ErrEmpty
	} else if err != nil {
		return nil, err
	}
	// SQLite would make these for anyone to read. They then stay, so their names are synced only once.
	for _, name := range Files(path)[1:] {
		if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
			if err := durable.CreateFile(name, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
				return nil, err
			}
		}
	}
	uri, err := address(path)
	if err != nil {
		return nil, err
	}
	db, err := driver.Open(uri, prepare)
	if err != nil {
		return nil, err
	}
	const connections = 4
	db.SetMaxOpenConns(connections)
	db.SetMaxIdleConns(connections)
	d := &DB{path: path, db: db}
	d.writes = batch.New(batch.Options{Size: 256, Workers: 1}, d.commit)
	d.catchUps = batch.New(batch.Options{Size: 1 << 16, Workers: 1}, d.catchUpFor)
	err = d.explain(db.PingContext(ctx))
	if err == nil {
		err = d.admit(owner)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

// prepare needs FTS5 only for an earlier release's index.
func prepare(c *sqlite3.Conn) error {
	_, err := c.FileControl("main", sqlite3.FCNTL_PERSIST_WAL, true)
	return errors.Join(err, c.Exec(settings), fts5.Register(c), c.CreateFunction("checksum", -1, sqlite3.DIRECTONLY, sqlChecksum))
}

// admit checks the owner and the version.
func (d *DB) admit(want string) error {
	var owner string
	if err := d.scan("PRAGMA user_version", nil, []any{&d.version}, nil); err != nil {
		return err
	} else if d.version < 3 || d.version > version {
		return fmt.Errorf("%s has version %d, and this release reads versions 3 to %d", d.path, d.version, version)
	}
	if err := d.scan("SELECT owner FROM book", nil, []any{&owner}, nil); err != nil {
		return err
	} else if owner != want {
		return fmt.Errorf("%s belongs to another election or registrar", d.path)
	}
	return nil
}

// Close closes the database.
func (d *DB) Close() error { return d.db.Close() }

// scan runs a query. It stores each row of the answer in into, and then calls each, if that is not nil.
func (d *DB) scan(query string, args, into []any, each func() error) error {
	rows, err := d.db.QueryContext(context.Background(), query, args...)
	if err != nil {
		return d.explain(err)
	}
	defer rows.Close()
	for rows.Next() {
		if err := rows.Scan(into...); err != nil {
			return d.explain(err)
		}
		if each == nil {
			continue
		}
		if err := each(); err != nil {
			return d.explain(err)
		}
	}
	return d.explain(rows.Err())
}

// step is scan for a query that may have millions of rows, which package sql would take twice as long over.
func (d *DB) step(query string, args []int64, each func(*sqlite3.Stmt) error) error {
	return d.connected(func(c *sqlite3.Conn) error {
		s, _, err := c.Prepare(query)
		if err != nil {
			return err
		}
		return cmp.Or(eachRow(s, args, each), s.Close())
	})
}

// eachRow runs a prepared query, until each fails.
func eachRow(s *sqlite3.Stmt, args []int64, each func(*sqlite3.Stmt) error) error {
	if err := s.Reset(); err != nil {
		return err
	}
	for i, arg := range args {
		if err := s.BindInt64(i+1, arg); err != nil {
			return err
		}
	}
	for s.Step() {
		if err := each(s); err != nil {
			return err
		}
	}
	return s.Err()
}

// connected lends use a connection.
func (d *DB) connected(use func(*sqlite3.Conn) error) error {
	conn, err := d.db.Conn(context.Background())
	if err != nil {
		return d.explain(err)
	}
	defer conn.Close()
	return d.explain(conn.Raw(func(raw any) error { return use(raw.(driver.Conn).Raw()) }))
}

// transact runs write in a transaction, and returns once that is on the disk.
func (d *DB) transact(write func(*sqlite3.Conn) error) error {
	return d.connected(func(c *sqlite3.Conn) (err error) {
		tx, err := c.BeginImmediate()
		if err != nil {
			return err
		}
		defer tx.End(&err)
		return write(c)
	})
}

func (d *DB) explain(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errSum) || errors.Is(err, sqlite3.IOERR_DATA) || errors.Is(err, sqlite3.CORRUPT) || errors.Is(err, sqlite3.NOTADB):
		return fmt.Errorf("%s is damaged, so delete it, and the next command builds it again from the journal: %w", d.path, err)
	}
	return fmt.Errorf("%s: %w", d.path, err)
}

// Facts is what a database holds of the whole book.
type Facts struct {
	// Size is the number of slots. The book is responsible for sending the codes of the first Owned.
	Size, Owned int
	// Tested says that the sender has had a test mail.
	Tested bool
}

// Facts returns the book's facts.
func (d *DB) Facts() (f Facts, err error) {
	var sound bool
	err = d.scan("SELECT size, owned, tested, sum = size + owned + tested FROM book", nil, []any{&f.Size, &f.Owned, &f.Tested, &sound}, nil)
	if err == nil && !sound {
		err = d.explain(errSum)
	}
	return f, err
}
