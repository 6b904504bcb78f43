package store

import (
	"errors"
	"strconv"

	"github.com/ncruces/go-sqlite3"
)

// paperTables hold what clerks record of paper ballots. Nothing in them ties a keying to an envelope.
const paperTables = `
CREATE TABLE envelopes (n INTEGER PRIMARY KEY, codes TEXT NOT NULL UNIQUE, clerk TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE TABLE keyings (n INTEGER PRIMARY KEY, paper INTEGER NOT NULL, marks TEXT NOT NULL, clerk TEXT NOT NULL, sum INTEGER NOT NULL);
CREATE INDEX keyings_of_paper ON keyings (paper);`

// Envelope is one that has come back. N counts them from 1.
type Envelope struct {
	N            int
	Codes, Clerk string
}

func (e Envelope) sum() int64 { return checksum(0, e.Codes, e.Clerk) }

// AddEnvelope stores an envelope, unless an earlier one has the same codes. It returns the number of whichever is stored.
// A new one's arrival is stored with it, and gets that number as its detail.
func (d *DB) AddEnvelope(e Envelope, arrival Event) (n int, added bool, err error) {
	err = d.counted(func(c *sqlite3.Conn) error {
		err := execute(c, "INSERT OR IGNORE INTO envelopes VALUES (NULL, ?, ?, ?)", []Envelope{e}, 1, func(s *sqlite3.Stmt, _ int, e Envelope) error {
			return errors.Join(s.BindText(1, e.Codes), s.BindText(2, e.Clerk), s.BindInt64(3, e.sum()))
		})
		added = c.Changes() == 1
		if err != nil || !added {
			return err
		}
		arrival.Detail = strconv.FormatInt(c.LastInsertRowID(), 10)
		return Change{Events: []Event{arrival}}.apply(c)
	})
	if err != nil {
		return 0, false, err
	}
	err = d.scan("SELECT n FROM envelopes WHERE codes = ?", []any{e.Codes}, []any{&n}, nil)
	return n, added, err
}

// Envelopes returns them all, in order.
func (d *DB) Envelopes() (all []Envelope, err error) {
	var e Envelope
	var sum int64
	err = d.scan("SELECT n, codes, clerk, sum FROM envelopes ORDER BY n", nil, []any{&e.N, &e.Codes, &e.Clerk, &sum}, func() error {
		if sum != e.sum() || e.N != len(all)+1 {
			return errSum
		}
		all = append(all, e)
		return nil
	})
	return all, err
}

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
