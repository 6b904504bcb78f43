package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
)

// writePause is the least time between one process's transactions.
// SQLite has no queue of writers, so a busy one must leave gaps for the others.
const writePause = 3 * time.Millisecond

// Change is what one transaction does.
type Change struct {
	// Added holds the members of the slots from First on. The book must have First+Dropped slots.
	// The last Dropped of those, which must not be owned, are deleted with their events.
	// The change fails with ErrChanged if any of those events is later than LastSeen.
	First, Dropped int
	LastSeen       int64
	Added          Additions
	// Superseded holds the slots whose ids get later ones in Added. Any of them may be in Added itself.
	// Reinstated holds those that were superseded by a slot which is dropped.
	Superseded, Reinstated []Entry
	// Updated holds new details for members who are there. The change fails with
	// ErrChanged unless the members in Expected are as it gives them, once the slots are dropped.
	Updated, Expected []members.Row
	// Overtakes, if not nil, fails the change with ErrChanged if it is true of any event after the one numbered Since.
	Overtakes func(event.Event) bool
	Since     int64
	Events    []event.Event
	// Cleared holds duties to forget, and Owed new ones.
	Cleared, Owed []Duty
	// Owned and Tested can only raise the book's Facts.
	Owned  int
	Tested bool
}

// IsEmpty reports whether a change would store nothing.
func (c Change) IsEmpty() bool {
	rows := c.Dropped + c.Added.Count + len(c.Superseded) + len(c.Reinstated) + len(c.Updated)
	return rows+len(c.Events)+len(c.Cleared)+len(c.Owed)+c.Owned == 0 && !c.Tested
}

// ErrChanged is the error of a change that was made from details which are out of date.
var ErrChanged = errors.New("someone else has changed the member meanwhile")

// Write makes a change. Several goroutines' changes share one segment of the journal.
func (d *DB) Write(c Change) error {
	if c.Added.Count+c.Dropped > 0 {
		return d.journalled(c.apply)
	}
	failure, err := d.writes.Do(context.Background(), c)
	return errors.Join(failure, err)
}

// Record stores any number of events, a few thousand at a time, so that it holds up no other writer.
func (d *DB) Record(events []event.Event) error {
	slices.SortStableFunc(events, func(a, b event.Event) int { return cmp.Compare(a.Slot, b.Slot) })
	for part := range slices.Chunk(events, 2000) {
		if err := d.Write(Change{Events: part}); err != nil {
			return err
		}
	}
	return nil
}

// commit makes some changes that add and drop no slot. One that is out of date fails alone.
func (d *DB) commit(changes []Change) []error {
	time.Sleep(writePause - time.Since(d.lastCommit))
	defer func() { d.lastCommit = time.Now() }()
	failures := make([]error, len(changes))
	err := d.journalled(func(c *sqlite3.Conn) error {
		for i, change := range changes {
			failures[i] = change.apply(c)
			if failures[i] != nil && !errors.Is(failures[i], ErrChanged) {
				return failures[i]
			}
		}
		return nil
	})
	if err != nil {
		return slices.Repeat([]error{err}, len(changes))
	}
	return failures
}

// apply has written nothing when it returns ErrChanged, unless the change adds or drops slots.
func (change Change) apply(c *sqlite3.Conn) error {
	if err := change.checkNotOvertaken(c); err != nil {
		return err
	}
	if change.Added.Count+change.Dropped > 0 {
		if err := change.resize(c); err != nil {
			return err
		}
	}
	if err := expect(c, change.Expected); err != nil {
		return err
	}
	if change.Added.Count > 0 {
		if err := change.add(c); err != nil {
			return err
		}
	}
	if change.Owned > 0 || change.Tested {
		if err := c.Exec(fmt.Sprintf("UPDATE book SET owned = max(owned, %d), tested = max(tested, %t), sum = sum - owned - tested + max(owned, %[1]d) + max(tested, %[2]t)", change.Owned, change.Tested)); err != nil {
			return err
		}
	}
	err := execute(c, "UPDATE members SET row = ?, sum = slot + ? WHERE key = ?", change.Updated, 1, func(s *sqlite3.Stmt, _ int, row members.Row) error {
		key := keyOf(row.ID())
		return errors.Join(s.BindText(1, string(row)), s.BindInt64(2, checksum(key, string(row))), s.BindInt64(3, key))
	})
	if err != nil {
		return err
	}
	if err := change.writeDuties(c); err != nil {
		return err
	}
	return execute(c, "INSERT INTO events (slot, time, kind, number, detail, clerk, sum, was) VALUES (?, ?, ?, ?, ?, ?, ?, ?)", change.Events, 1, func(s *sqlite3.Stmt, _ int, e event.Event) error {
		return errors.Join(s.BindInt(1, e.Slot), s.BindInt64(2, e.Time), s.BindText(3, string(e.Kind)), s.BindInt(4, e.Number), s.BindText(5, e.Detail), s.BindText(6, e.Clerk),
			s.BindInt64(7, eventSum(e)), s.BindText(8, string(e.Was)))
	})
}

// Disown lets every slot be dropped again.
func (d *DB) Disown() error {
	return d.journalled(func(c *sqlite3.Conn) error { return c.Exec("UPDATE book SET sum = sum - owned, owned = 0") })
}

func (change Change) checkNotOvertaken(c *sqlite3.Conn) error {
	if change.Overtakes == nil {
		return nil
	}
	s, _, err := c.Prepare(selectEvents + "n > ?")
	if err != nil {
		return err
	}
	err = eachRow(s, []int64{change.Since}, func(s *sqlite3.Stmt) error {
		e, err := eventAt(s)
		if err == nil && change.Overtakes(e) {
			return ErrChanged
		}
		return err
	})
	return cmp.Or(err, s.Close())
}

func expect(c *sqlite3.Conn, rows []members.Row) (err error) {
	if len(rows) == 0 {
		return nil
	}
	s, _, err := c.Prepare("SELECT 1 FROM members WHERE key = ? AND row = ?")
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, s.Close()) }()
	for _, row := range rows {
		if err := errors.Join(s.Reset(), s.BindInt64(1, keyOf(row.ID())), s.BindText(2, string(row))); err != nil {
			return err
		}
		if !s.Step() {
			return cmp.Or(s.Err(), fmt.Errorf("member %q: %w", row.ID(), ErrChanged))
		}
	}
	return nil
}

// resize notes the book's new size, and drops the slots that are drawn again.
func (change Change) resize(c *sqlite3.Conn) error {
	resize := "UPDATE book SET size = size + %d, sum = sum + %[1]d WHERE size = %d AND owned <= %d"
	if err := c.Exec(fmt.Sprintf(resize, change.Added.Count-change.Dropped, change.First+change.Dropped, change.First)); err != nil {
		return err
	} else if c.Changes() != 1 {
		return errors.New("other members were imported meanwhile")
	}
	if change.Dropped == 0 {
		return nil
	}
	return change.drop(c)
}

func (change Change) drop(c *sqlite3.Conn) error {
	if later, err := exists(c, fmt.Sprintf("SELECT 1 FROM events WHERE n > %d AND +slot >= %d", change.LastSeen, change.First)); err != nil || later {
		return cmp.Or(err, ErrChanged)
	}
	// The plus sign keeps SQLite from going through an index of all those slots for each range.
	for _, table := range []string{"members", "events", "superseded", "duties"} {
		if err := deleteWhere(c, table, fmt.Sprint("+slot >= ", change.First)); err != nil {
			return err
		}
	}
	err := execute(c, "DELETE FROM superseded WHERE slot = ?", change.Reinstated, 1, func(s *sqlite3.Stmt, _ int, e Entry) error { return s.BindInt(1, e.Slot) })
	if err != nil {
		return err
	}
	return execute(c, "INSERT INTO members VALUES (?, ?, ?, ?)", change.Reinstated, 1, func(s *sqlite3.Stmt, _ int, e Entry) error {
		key := keyOf(e.ID())
		return errors.Join(s.BindInt64(1, key), s.BindInt(2, e.Slot), s.BindText(3, string(e.Row)), s.BindInt64(4, int64(e.Slot)+checksum(key, string(e.Row))))
	})
}

func (change Change) supersede(c *sqlite3.Conn) error {
	err := execute(c, "DELETE FROM members WHERE key = ? AND slot = ?", change.Superseded, 1, func(s *sqlite3.Stmt, _ int, e Entry) error {
		return errors.Join(s.BindInt64(1, keyOf(e.ID())), s.BindInt(2, e.Slot))
	})
	if err != nil {
		return err
	}
	return execute(c, "INSERT INTO superseded VALUES (?, ?, ?)", change.Superseded, 1, func(s *sqlite3.Stmt, _ int, e Entry) error {
		return errors.Join(s.BindInt(1, e.Slot), s.BindText(2, string(e.Row)), s.BindInt64(3, e.supersededSum()))
	})
}

// execute runs a statement once for each n items, which bind numbers from 0.
func execute[T any](c *sqlite3.Conn, statement string, items []T, n int, bind func(*sqlite3.Stmt, int, T) error) (err error) {
	if len(items) == 0 {
		return nil
	}
	s, _, err := c.Prepare(statement)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, s.Close()) }()
	for i, item := range items {
		if err = bind(s, i%n, item); err == nil && i%n == n-1 {
			err = s.Exec()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
