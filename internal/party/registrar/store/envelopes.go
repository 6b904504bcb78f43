package store

import (
	"errors"
	"strconv"

	"hustings/internal/party/registrar/event"

	"github.com/ncruces/go-sqlite3"
)

// Envelope is one that has come back. They are numbered from 1.
// A row without Codes only holds the number of one that a folder without a journal has lost.
type Envelope struct {
	N            int
	Codes, Clerk string
	// Form names the form in which it came. Only a message depends on that, so the sum leaves it out.
	Form string
}

func (e Envelope) sum() int64 { return checksum(int64(e.N), e.Codes, e.Clerk) }

// AddEnvelope stores an envelope under the next number, unless an earlier one has the same codes.
// It returns whichever is stored. A new one's arrival is stored with it, and gets that number as its detail.
func (d *DB) AddEnvelope(e Envelope, arrival event.Event) (Envelope, error) {
	err := d.journalled(func(c *sqlite3.Conn) error {
		if found, err := exists(c, "SELECT n FROM envelopes WHERE codes = "+sqlite3.Quote(e.Codes)); err != nil || found {
			return err
		}
		last, _, err := number(c, "SELECT max(n) FROM envelopes")
		if err != nil {
			return err
		}
		e.N = int(last) + 1
		if err := insertEnvelope(c, e); err != nil {
			return err
		}
		arrival.Detail = strconv.Itoa(e.N)
		return Change{Events: []event.Event{arrival}}.apply(c)
	})
	if err != nil {
		return Envelope{}, err
	}
	return d.FindEnvelope(e.Codes)
}

// FindEnvelope returns the envelope with some codes. Its N is 0 if there is none.
func (d *DB) FindEnvelope(codes string) (e Envelope, err error) {
	err = d.scan("SELECT n, codes, clerk, form FROM envelopes WHERE codes = ?", []any{codes}, []any{&e.N, &e.Codes, &e.Clerk, &e.Form}, nil)
	return e, err
}

// LatestEnvelopes counts those that have codes, and returns the last of them, the newest first.
func (d *DB) LatestEnvelopes(most int) (total int, latest []Envelope, err error) {
	if err := d.scan("SELECT (SELECT count(*) FROM envelopes) - count(*) FROM envelopes WHERE codes IS NULL", nil, []any{&total}, nil); err != nil {
		return 0, nil, err
	}
	var e Envelope
	err = d.scan("SELECT n, codes, clerk FROM envelopes WHERE +codes NOT NULL ORDER BY n DESC LIMIT ?", []any{most}, []any{&e.N, &e.Codes, &e.Clerk}, func() error {
		latest = append(latest, e)
		return nil
	})
	return total, latest, err
}

func insertEnvelope(c *sqlite3.Conn, e Envelope) error {
	const statement = "INSERT INTO envelopes (n, codes, clerk, form, sum) VALUES (?, nullif(?, ''), ?, ?, ?)"
	return execute(c, statement, []Envelope{e}, 1, func(s *sqlite3.Stmt, _ int, e Envelope) error {
		return errors.Join(s.BindInt(1, e.N), s.BindText(2, e.Codes), s.BindText(3, e.Clerk), s.BindText(4, e.Form), s.BindInt64(5, e.sum()))
	})
}

// Envelopes returns, in order, all that have codes.
func (d *DB) Envelopes() (all []Envelope, err error) {
	var e Envelope
	var sum int64
	err = d.scan("SELECT n, ifnull(codes, ''), clerk, sum FROM envelopes ORDER BY n", nil, []any{&e.N, &e.Codes, &e.Clerk, &sum}, func() error {
		if sum != e.sum() {
			return errSum
		}
		if e.Codes != "" {
			all = append(all, e)
		}
		return nil
	})
	return all, err
}
