package store

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"hustings/internal/party/registrar/event"

	"github.com/ncruces/go-sqlite3"
)

// toVersion7 makes the tables of version 6 into those of version 7, also in a new database. It rewrites no row.
// A command of release 5 or 6 that is still running counts each write in the table commits, so the trigger keeps it from confirming what no journal has.
const toVersion7 = `
CREATE TRIGGER fence BEFORE UPDATE ON commits BEGIN
	SELECT RAISE(ABORT, 'a later release has taken this folder over, so stop this command, and start it again with that release');
END;
CREATE TABLE notes (name TEXT NOT NULL UNIQUE, time INTEGER NOT NULL, data BLOB NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE journal (position TEXT NOT NULL, replays INTEGER NOT NULL);
INSERT INTO journal VALUES ('', 0);
PRAGMA user_version = 7;`

// toVersion6 makes the tables of version 5 into those of version 6, also in a new database. It rewrites no row.
const toVersion6 = `
ALTER TABLE envelopes ADD form TEXT NOT NULL DEFAULT '';
CREATE TABLE register (n INTEGER PRIMARY KEY, envelope TEXT NOT NULL, sum INTEGER NOT NULL);
PRAGMA user_version = 6;`

func noteUpgrade(c *sqlite3.Conn) error {
	mailed, _, err := number(c, "SELECT owned * tested FROM book")
	if err != nil {
		return err
	}
	return Change{Events: []event.Event{{Slot: event.NoSlot, Time: time.Now().Unix(), Kind: event.Upgraded, Number: int(mailed)}}}.apply(c)
}

// toVersion5 makes the tables of version 4 into those of version 5, also in a new database. It rewrites no row.
const toVersion5 = paperTables + `
ALTER TABLE events ADD was TEXT NOT NULL DEFAULT '';
CREATE TABLE commits (name TEXT NOT NULL, count INTEGER NOT NULL, sum INTEGER NOT NULL);
INSERT INTO commits VALUES ('` + migratedName + `', 0, 0);
CREATE TABLE superseded (slot INTEGER PRIMARY KEY, row TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE duties (slot INTEGER NOT NULL, version INTEGER NOT NULL, holds INTEGER NOT NULL, sum INTEGER NOT NULL, PRIMARY KEY (slot, version));`

// toVersion4 adds the columns for sums. The table unsummed says how far each has been filled in. The help desk makes its index again.
var toVersion4 = fmt.Sprintf(`
DROP TRIGGER IF EXISTS index_added; DROP TRIGGER IF EXISTS index_updated; DROP TABLE IF EXISTS words;
ALTER TABLE book ADD sum INTEGER NOT NULL DEFAULT 0; UPDATE book SET sum = size + owned + tested;
ALTER TABLE members ADD sum INTEGER NOT NULL DEFAULT 0;
ALTER TABLE events ADD sum INTEGER NOT NULL DEFAULT 0;
CREATE TABLE unsummed (name TEXT PRIMARY KEY, after INTEGER NOT NULL);
INSERT INTO unsummed VALUES ('members', %d), ('events', %[1]d);`, beforeAll)

// migrate brings a database of an earlier version up to date. Every transaction is small and notes how far it came,
// so the memory is bounded, and any process goes on where another stopped.
func (d *DB) migrate() error {
	if d.version < version {
		if err := d.transact(alterTables); err != nil {
			return err
		}
	}
	var unfinished bool
	err := d.scan("SELECT count(*) FROM sqlite_schema WHERE name = 'unsummed'", nil, []any{&unfinished}, nil)
	for unfinished && err == nil {
		err = d.transact(func(c *sqlite3.Conn) (err error) {
			unfinished, err = addSomeSums(c)
			return err
		})
	}
	return err
}

// alterTables reads the version again, since another process may have come first.
func alterTables(c *sqlite3.Conn) error {
	found, _, err := number(c, "PRAGMA user_version")
	if err != nil || found == version {
		return err
	}
	steps := []string{3: toVersion4, 4: toVersion5, 5: toVersion6, 6: toVersion7}
	if err := c.Exec(strings.Join(steps[found:], "")); err != nil || found >= 6 {
		return err
	}
	return noteUpgrade(c)
}

// rangesPerCommit is how many ranges of rows get their sums for one sync.
const rangesPerCommit = 20

// addSomeSums fills in the sums of the next rows, and reports whether any may be left.
func addSomeSums(c *sqlite3.Conn) (unfinished bool, err error) {
	if found, err := exists(c, "SELECT 1 FROM sqlite_schema WHERE name = 'unsummed'"); err != nil || !found {
		return false, err
	}
	for _, table := range []struct{ name, checksum string }{
		{"members", "checksum(key, row)"},
		{"events", "checksum((time << 8) + number, kind, detail, clerk)"},
	} {
		after, _, err := number(c, "SELECT after FROM unsummed WHERE name = "+sqlite3.Quote(table.name))
		if err != nil {
			return false, err
		}
		if after == afterAll {
			continue
		}
		for i := 0; i < rangesPerCommit && after != afterAll; i++ {
			after, err = inNextRange(c, table.name, after, fmt.Sprintf("UPDATE %s SET sum = slot + %s WHERE true", table.name, table.checksum))
			if err != nil {
				return false, err
			}
		}
		return true, c.Exec(fmt.Sprintf("UPDATE unsummed SET after = %d WHERE name = %s", after, sqlite3.Quote(table.name)))
	}
	return false, c.Exec("DROP TABLE unsummed")
}

// SQLite keeps a copy of each page that a statement changes until the statement ends, and we let it keep that only in memory.
// So no statement may change a whole table: it works on one range of rows at a time.
const (
	rangeRows = 1000

	beforeAll int64 = -1
	afterAll  int64 = math.MaxInt64
)

// inNextRange runs a statement, which ends in a condition, on the next rows of a table. It returns where they end.
func inNextRange(c *sqlite3.Conn, table string, after int64, statement string) (int64, error) {
	last, found, err := number(c, fmt.Sprintf("SELECT rowid FROM %s WHERE rowid > %d ORDER BY rowid LIMIT 1 OFFSET %d", table, after, rangeRows-1))
	if err != nil {
		return after, err
	}
	if !found {
		last = afterAll
	}
	return last, c.Exec(fmt.Sprintf("%s AND rowid > %d AND rowid <= %d", statement, after, last))
}

// deleteWhere deletes the rows of a table that meet a condition.
func deleteWhere(c *sqlite3.Conn, table, condition string) (err error) {
	for after := beforeAll; after != afterAll && err == nil; {
		after, err = inNextRange(c, table, after, "DELETE FROM "+table+" WHERE "+condition)
	}
	return err
}

// number returns the first column of a query's first row, if it has one.
func number(c *sqlite3.Conn, query string) (n int64, found bool, err error) {
	s, _, err := c.Prepare(query)
	if err != nil {
		return 0, false, err
	}
	found = s.Step()
	if found {
		n = s.ColumnInt64(0)
	}
	return n, found, errors.Join(s.Err(), s.Close())
}

// exists reports whether a query has a row.
func exists(c *sqlite3.Conn, query string) (bool, error) {
	_, found, err := number(c, query)
	return found, err
}
