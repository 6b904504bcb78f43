package store

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// paperTables hold what clerks record of paper ballots. Nothing in them ties a keying to an envelope.
const paperTables = `
CREATE TABLE envelopes (n INTEGER PRIMARY KEY, codes TEXT UNIQUE, clerk TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE keyings (n INTEGER PRIMARY KEY, paper INTEGER NOT NULL, marks TEXT NOT NULL, clerk TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE INDEX keyings_of_paper ON keyings (paper);`

// Keying is what a clerk typed for the paper with a number.
type Keying struct {
	// N counts all the keyings from 1, once they are stored.
	N, Paper     int
	Marks, Clerk string
}

func (k Keying) sum() int64 { return checksum(int64(k.Paper), k.Marks, k.Clerk) }

// AddKeying stores a keying.
func (d *DB) AddKeying(k Keying) error {
	return d.journalled(func(c *sqlite3.Conn) error {
		return execute(c, "INSERT INTO keyings VALUES (NULL, ?, ?, ?, ?)", []Keying{k}, 1, func(s *sqlite3.Stmt, _ int, k Keying) error {
			return errors.Join(s.BindInt(1, k.Paper), s.BindText(2, k.Marks), s.BindText(3, k.Clerk), s.BindInt64(4, k.sum()))
		})
	})
}

// Keyings visits those of the papers numbered first to last, by paper and then in the order in which they were made.
func (d *DB) Keyings(first, last int, each func(Keying) error) error {
	var k Keying
	var sum int64
	const query = "SELECT n, paper, marks, clerk, sum FROM keyings WHERE paper BETWEEN ? AND ? ORDER BY paper, n"
	return d.scan(query, []any{first, last}, []any{&k.N, &k.Paper, &k.Marks, &k.Clerk, &sum}, func() error {
		if sum != k.sum() {
			return errSum
		}
		return each(k)
	})
}

const dropKeyings = "DELETE FROM keyings"

// DropKeyings deletes them all.
func (d *DB) DropKeyings() error {
	return d.journalled(func(c *sqlite3.Conn) error { return c.Exec(dropKeyings) })
}

// CountKeyings returns the N of the last keying.
func (d *DB) CountKeyings() (n int, err error) {
	err = d.scan("SELECT ifnull(max(n), 0) FROM keyings", nil, []any{&n}, nil)
	return n, err
}

// Register returns the rows that SaveRegister was last given.
func (d *DB) Register() (rows []string, err error) {
	var row string
	var sum int64
	err = d.scan("SELECT envelope, sum FROM register ORDER BY n", nil, []any{&row, &sum}, func() error {
		if sum != checksum(int64(len(rows)), row) {
			return errSum
		}
		rows = append(rows, row)
		return nil
	})
	return rows, err
}

// SaveRegister stores a row for each envelope that the registrar has checked. There are never fewer than before.
func (d *DB) SaveRegister(rows []string) error {
	const statement = `INSERT INTO register VALUES (?, ?, ?)
		ON CONFLICT DO UPDATE SET envelope = excluded.envelope, sum = excluded.sum WHERE envelope != excluded.envelope`
	return d.journalled(func(c *sqlite3.Conn) error {
		n := int64(-1)
		return execute(c, statement, rows, 1, func(s *sqlite3.Stmt, _ int, row string) error {
			n++
			return errors.Join(s.BindInt64(1, n), s.BindText(2, row), s.BindInt64(3, checksum(n, row)))
		})
	})
}
