package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/journal"
	"hustings/internal/util/spill"
)

// The database is a cache of a journal. A write takes SQLite's lock, makes its change, appends the effects to the journal, and only then commits.
// The journal takes each segment's number once, so the append is also the fence against a second copy of the database.
// If a process dies between the append and the commit, the next one applies that segment as it would another copy's.

// ErrOvertaken is the error of a write that was worked out without a change which the journal has. It has changed nothing.
var ErrOvertaken = errors.New("the journal has a change from another copy of this registrar, or from a command that was cut short, so try again")

const (
	// Effects with fewer than manyRows go into the segment itself, unless they have more than manyBytes. Others are its bulk data.
	manyRows  = 10_000
	manyBytes = 1 << 20
)

// journalled runs write in a transaction, and returns once its effects are in the journal and on the disk.
func (d *DB) journalled(write func(*sqlite3.Conn) error) error {
	err := d.transact(func(c *sqlite3.Conn) error {
		at, replays, err := positionOf(c)
		if err != nil {
			return err
		}
		if d.isGuardedBefore(replays) {
			return ErrOvertaken
		}
		touched := touchedRows{spill.NewSorter(filepath.Dir(d.path))}
		defer touched.Drop()
		if err := touched.watch(c, write); err != nil || touched.Len() == 0 {
			return err
		}
		return appendEffects(c, d.journal, at, touched.effects(c))
	})
	if errors.Is(err, journal.ErrFenced) {
		return errors.Join(ErrOvertaken, d.CatchUp())
	}
	return err
}

// appendEffects writes the segment after a position, and moves the connection's transaction on to it.
func appendEffects(c *sqlite3.Conn, j *journal.Journal, at journal.Position, e effects) error {
	ctx := context.Background() // A write that has begun is finished. The journal gives up by itself.
	encode := func(w io.Writer) error {
		out := bufio.NewWriterSize(w, 1<<16)
		return cmp.Or(out.WriteByte(effectsVersion), e.write(out), out.Flush())
	}
	var data bytes.Buffer
	var bulk journal.Bulk
	var err error
	if e.rows < manyRows {
		err = encode(&data)
	}
	if err == nil && (e.rows >= manyRows || data.Len() > manyBytes) {
		data.Reset()
		bulk, err = j.WriteBulk(ctx, encode)
	}
	if err != nil {
		return err
	}
	at, err = j.Append(ctx, at, data.Bytes(), bulk)
	if err != nil {
		return err
	}
	return c.Exec("UPDATE journal SET position = " + sqlite3.Quote(at.String()))
}

// positionOf returns how much of the journal a database has, and how often it has taken segments that it did not write.
func positionOf(c *sqlite3.Conn) (at journal.Position, replays int64, err error) {
	s, _, err := c.Prepare("SELECT position, replays FROM journal")
	if err != nil {
		return at, 0, err
	}
	err = eachRow(s, nil, func(s *sqlite3.Stmt) (err error) {
		replays = s.ColumnInt64(1)
		if text := s.ColumnText(0); text != "" {
			at, err = journal.ParsePosition(text)
		}
		return err
	})
	return at, replays, cmp.Or(err, s.Close())
}

func (d *DB) position() (at journal.Position, replays int64, err error) {
	err = d.connected(func(c *sqlite3.Conn) (err error) {
		at, replays, err = positionOf(c)
		return err
	})
	return at, replays, err
}

// Position returns how much of the journal the database has.
func (d *DB) Position() (journal.Position, error) {
	at, _, err := d.position()
	return at, err
}

// CatchUp applies every segment that the journal had when it was called. Goroutines that call it together share one request to the store.
func (d *DB) CatchUp() error {
	failure, err := d.catchUps.Do(context.Background(), struct{}{})
	return errors.Join(failure, err)
}

func (d *DB) catchUpFor(callers []struct{}) []error {
	return slices.Repeat([]error{d.catchUp()}, len(callers))
}

// catchUp takes the lock for writing only if there is something to apply.
func (d *DB) catchUp() error {
	at, err := d.Position()
	if err != nil {
		return err
	}
	isBehind, err := hasChangesAfter(d.journal, at)
	if err != nil || !isBehind {
		return err
	}
	return d.transact(func(c *sqlite3.Conn) error { return replay(c, d.journal) })
}

var errFound = errors.New("the journal has a change")

// hasChangesAfter also reports a position in a journal that has been replaced.
func hasChangesAfter(j *journal.Journal, at journal.Position) (bool, error) {
	_, err := j.Read(context.Background(), at, func(s journal.Segment) error {
		if isEmpty(s) {
			return nil
		}
		return errFound
	})
	if errors.Is(err, errFound) || errors.Is(err, journal.ErrReplaced) {
		return true, nil
	}
	return false, err
}

// isEmpty is true of the base of a journal that was replaced when there was no database.
func isEmpty(s journal.Segment) bool { return len(s.Data) == 0 && s.Bulk.IsZero() }

// replay applies the segments that a connection's database lacks. A journal's first changes clear every table, so any database can start again from them.
func replay(c *sqlite3.Conn, j *journal.Journal) (err error) {
	ctx, r := context.Background(), newReplayer(c)
	defer func() { err = cmp.Or(err, r.close()) }()
	apply := func(s journal.Segment) error {
		switch {
		case isEmpty(s):
			return nil
		case s.Bulk.IsZero():
			return r.apply(bytes.NewReader(s.Data))
		}
		return j.ReadBulk(ctx, s.Bulk, r.apply)
	}
	from, _, err := positionOf(c)
	if err != nil {
		return err
	}
	at, err := j.Read(ctx, from, apply)
	if errors.Is(err, journal.ErrReplaced) {
		at, err = j.Read(ctx, journal.Position{}, apply)
	}
	if err != nil || at == from { // Another process of this folder may have been about to commit.
		return err
	}
	return c.Exec(fmt.Sprintf("UPDATE journal SET position = %s, replays = replays + 1", sqlite3.Quote(at.String())))
}

// appendEverything gives a journal that has no changes yet all of a connection's database.
func appendEverything(c *sqlite3.Conn, j *journal.Journal) error {
	end, err := j.Read(context.Background(), journal.Position{}, func(s journal.Segment) error {
		if isEmpty(s) {
			return nil
		}
		return ErrOvertaken
	})
	if err == nil {
		err = appendEffects(c, j, end, everything(c))
	}
	if errors.Is(err, journal.ErrFenced) {
		return ErrOvertaken
	}
	return err
}

// A guard is a fencing token. It is held during work that reads and then writes under a lock of the folder. Another copy does not see that lock.
// For example, a command that has checked the envelopes must not attest once a desk beside it has caught up with one more.
type guard struct {
	db      *DB
	replays int64
}

// Guard catches up. Until the result is closed, this process's writes fail with ErrOvertaken once the database has caught up further.
func (d *DB) Guard() (io.Closer, error) {
	if err := d.CatchUp(); err != nil {
		return nil, err
	}
	_, replays, err := d.position()
	if err != nil {
		return nil, err
	}
	g := &guard{d, replays}
	d.guards.Store(g, nil)
	return g, nil
}

func (g *guard) Close() error {
	g.db.guards.Delete(g)
	return nil
}

func (d *DB) isGuardedBefore(replays int64) bool {
	for g := range d.guards.Range {
		if g.(*guard).replays < replays {
			return true
		}
	}
	return false
}
