package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/durable"
)

// Envelopes are numbered from 1, and the highest number is kept beside the count of commits before any clerk hears of it.
// A database that lacks some of those numbers is an old copy. It lists no envelope, and takes no new one, until it has them all again.

// EnvelopeCountFile is in the folder of counts. All of a registrar's databases share it, so one that is built anew lacks its envelopes too.
const EnvelopeCountFile = "envelopes"

// ErrUncounted says that the count of envelopes was lost too.
var ErrUncounted = errors.New("nothing shows how many envelopes this registrar's desk has numbered")

// LackingError holds, in order, the numbers of the envelopes that a database has lost.
type LackingError []int

func (l LackingError) Error() string {
	return fmt.Sprintf("this copy of the roll lacks %d of the envelopes that were numbered from %d to %d", len(l), l[0], l[len(l)-1])
}

// Envelope is one that has come back. One without Codes was written off.
type Envelope struct {
	N            int
	Codes, Clerk string
	// Form names the form in which it came. Only a message depends on that, so the sum leaves it out.
	Form string
}

func (e Envelope) sum() int64 { return checksum(int64(e.N), e.Codes, e.Clerk) }

func (d *DB) envelopeCount() countFile {
	return countFile(filepath.Join(filepath.Dir(string(d.count)), EnvelopeCountFile))
}

func (d *DB) numbered() (int, error) {
	count, err := d.envelopeCount().read()
	return int(count), asUncounted(err)
}

func asUncounted(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errSum) {
		return ErrUncounted
	}
	return err
}

// CountEnvelopes gives the highest number that an envelope has, unless that is known. It returns whichever then stands.
func (d *DB) CountEnvelopes(highest int) (stands int, err error) {
	file := d.envelopeCount()
	err = file.locked(func() error {
		stands, err = d.numbered()
		if !errors.Is(err, ErrUncounted) {
			return err
		}
		stands = highest
		return durable.WriteFile(string(file), countText(int64(highest)), 0o600)
	})
	return stands, err
}

// CheckEnvelopes returns ErrUncounted or a LackingError, unless the database has every envelope that was numbered.
func (d *DB) CheckEnvelopes() error {
	var highest, held int
	err := d.envelopeCount().locked(func() (err error) {
		highest, err = d.numbered()
		return err
	})
	if err != nil {
		return err
	}
	err = d.scan("SELECT (SELECT count(*) FROM envelopes) - count(*) FROM envelopes WHERE n > ?", []any{highest}, []any{&held}, nil)
	if err != nil || held == highest {
		return err
	}
	isHeld := make([]bool, highest+1)
	var n int
	err = d.scan("SELECT n FROM envelopes WHERE n BETWEEN 1 AND ?", []any{highest}, []any{&n}, func() error {
		isHeld[n] = true
		return nil
	})
	if err != nil {
		return err
	}
	var lacking LackingError
	for n := 1; n <= highest; n++ {
		if !isHeld[n] {
			lacking = append(lacking, n)
		}
	}
	if lacking == nil { // A clerk has just recorded the last.
		return nil
	}
	return lacking
}

// AddEnvelope stores an envelope under its number, or under the next if it has none, unless an earlier one has the same codes.
// It returns whichever is stored. A new one's arrival is stored with it, and gets that number as its detail.
func (d *DB) AddEnvelope(e Envelope, arrival Event) (Envelope, error) {
	err := d.counted(func(c *sqlite3.Conn) error {
		if found, err := exists(c, "SELECT n FROM envelopes WHERE codes = "+sqlite3.Quote(e.Codes)); err != nil || found {
			return err
		}
		if e.N == 0 {
			last, _, err := number(c, "SELECT max(n) FROM envelopes")
			if err != nil {
				return err
			}
			e.N = int(last) + 1
		}
		if err := insertEnvelopes(c, []Envelope{e}); err != nil {
			return err
		}
		arrival.Detail = strconv.Itoa(e.N)
		return Change{Events: []Event{arrival}}.apply(c)
	})
	if err != nil {
		return Envelope{}, err
	}
	return d.FindEnvelope(e.Codes)
}

// FindEnvelope returns the envelope with some codes, for a clerk to hear of. Its N is 0 if there is none.
func (d *DB) FindEnvelope(codes string) (e Envelope, err error) {
	err = d.scan("SELECT n, codes, clerk, form FROM envelopes WHERE codes = ?", []any{codes}, []any{&e.N, &e.Codes, &e.Clerk, &e.Form}, nil)
	if err != nil || e.N == 0 {
		return e, err
	}
	return e, asUncounted(d.envelopeCount().raise(int64(e.N)))
}

// EnvelopeUpTo returns the envelope with the highest number up to one. Its N is 0 if there is none.
func (d *DB) EnvelopeUpTo(highest int) (e Envelope, err error) {
	err = d.scan("SELECT n, ifnull(codes, '') FROM envelopes WHERE n <= ? ORDER BY n DESC LIMIT 1", []any{highest}, []any{&e.N, &e.Codes}, nil)
	return e, err
}

// LatestEnvelopes counts those that were not written off, and returns the last of them, the newest first.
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

// WriteOff gives up some envelopes that the database lacks.
func (d *DB) WriteOff(numbers []int) error {
	var lost []Envelope
	for _, n := range numbers {
		lost = append(lost, Envelope{N: n})
	}
	return d.counted(func(c *sqlite3.Conn) error { return insertEnvelopes(c, lost) })
}

func insertEnvelopes(c *sqlite3.Conn, envelopes []Envelope) error {
	const statement = "INSERT INTO envelopes (n, codes, clerk, form, sum) VALUES (?, nullif(?, ''), ?, ?, ?)"
	return execute(c, statement, envelopes, 1, func(s *sqlite3.Stmt, _ int, e Envelope) error {
		return errors.Join(s.BindInt(1, e.N), s.BindText(2, e.Codes), s.BindText(3, e.Clerk), s.BindText(4, e.Form), s.BindInt64(5, e.sum()))
	})
}

// Envelopes returns, in order, all that were not written off. It fails as CheckEnvelopes does.
func (d *DB) Envelopes() (all []Envelope, err error) {
	if err := d.CheckEnvelopes(); err != nil {
		return nil, err
	}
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
