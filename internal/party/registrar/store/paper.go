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
	Paper        int
	Marks, Clerk string
}

func (k Keying) sum() int64 { return checksum(int64(k.Paper), k.Marks, k.Clerk) }

// AddKeying stores a keying.
func (d *DB) AddKeying(k Keying) error {
	return d.counted(func(c *sqlite3.Conn) error {
		return execute(c, "INSERT INTO keyings VALUES (NULL, ?, ?, ?, ?)", []Keying{k}, 1, func(s *sqlite3.Stmt, _ int, k Keying) error {
			return errors.Join(s.BindInt(1, k.Paper), s.BindText(2, k.Marks), s.BindText(3, k.Clerk), s.BindInt64(4, k.sum()))
		})
	})
}

// Keyings visits those of the papers numbered first to last, by paper and then in the order in which they were made.
func (d *DB) Keyings(first, last int, each func(Keying) error) error {
	var k Keying
	var sum int64
	const query = "SELECT paper, marks, clerk, sum FROM keyings WHERE paper BETWEEN ? AND ? ORDER BY paper, n"
	return d.scan(query, []any{first, last}, []any{&k.Paper, &k.Marks, &k.Clerk, &sum}, func() error {
		if sum != k.sum() {
			return errSum
		}
		return each(k)
	})
}
