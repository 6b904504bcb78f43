package store

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
)

// Entry is a slot and its member.
type Entry struct {
	Slot int
	members.Row
}

func keyOf(id string) int64 {
	key := members.KeyOf(id)
	return int64(binary.BigEndian.Uint64(key[:]) >> 1)
}

func (d *DB) entries(where string, args []int64, each func(Entry) error) error {
	return d.step("SELECT key, slot, row, sum FROM members "+where, args, func(s *sqlite3.Stmt) error {
		e, err := entryAt(s)
		if err != nil {
			return err
		}
		return each(e)
	})
}

// entryAt reads a whole row of the table of members.
func entryAt(s *sqlite3.Stmt) (Entry, error) {
	e := Entry{s.ColumnInt(1), members.Row(s.ColumnText(2))}
	if s.ColumnInt64(3) != int64(e.Slot)+checksum(s.ColumnInt64(0), string(e.Row)) {
		return Entry{}, errSum
	}
	return e, nil
}

// Members gives each member to each, in the order of their keys, which says nothing of their slots.
func (d *DB) Members(each func(Entry)) error {
	return d.MembersInBatches(func(batch []Entry) error {
		for _, e := range batch {
			each(e)
		}
		return nil
	})
}

// MembersInBatches is Members for many at a time, until use fails.
func (d *DB) MembersInBatches(use func([]Entry) error) error {
	return inBatches(func(put func(Entry) error) error { return d.entries("ORDER BY key", nil, put) }, use)
}

// Superseded returns the slots whose ids have since been given later ones, in order. Members and Find leave them out.
func (d *DB) Superseded() (found []Entry, err error) {
	var e Entry
	var sum int64
	err = d.scan("SELECT slot, row, sum FROM superseded ORDER BY slot", nil, []any{&e.Slot, (*string)(&e.Row), &sum}, func() error {
		if sum != e.supersededSum() {
			return errSum
		}
		found = append(found, e)
		return nil
	})
	return found, err
}

// InSlots returns the members who have some slots, and those of all superseded slots. It passes over the whole table once.
func (d *DB) InSlots(slots []int) (map[int]members.Row, error) {
	superseded, err := d.Superseded()
	if err != nil {
		return nil, err
	}
	rows := map[int]members.Row{}
	for _, e := range superseded {
		rows[e.Slot] = e.Row
	}
	numbers := make([]string, len(slots))
	for i, slot := range slots {
		numbers[i] = strconv.Itoa(slot)
	}
	return rows, d.entries("WHERE slot IN ("+strings.Join(numbers, ",")+")", nil, func(e Entry) error {
		rows[e.Slot] = e.Row
		return nil
	})
}

func (e Entry) supersededSum() int64 { return checksum(int64(e.Slot), string(e.Row)) }

// Find returns the member with an id. As in an import, case and spaces make no difference.
func (d *DB) Find(id string) (found Entry, ok bool, err error) {
	err = d.entries("WHERE key = ?", []int64{keyOf(id)}, func(e Entry) error {
		found = e
		ok = members.KeyOf(e.ID()) == members.KeyOf(id)
		return nil
	})
	return found, ok, err
}

const selectEvents = "SELECT n, slot, time, kind, number, detail, clerk, was, sum FROM events WHERE "

// eventAt reads a row of selectEvents.
func eventAt(s *sqlite3.Stmt) (event.Event, error) {
	e := event.Event{
		N: s.ColumnInt64(0), Slot: s.ColumnInt(1), Time: s.ColumnInt64(2), Kind: event.Kind(s.ColumnText(3)),
		Number: s.ColumnInt(4), Detail: s.ColumnText(5), Clerk: s.ColumnText(6), Was: members.Row(s.ColumnText(7)),
	}
	if s.ColumnInt64(8) != eventSum(e) {
		return event.Event{}, errSum
	}
	return e, nil
}

func (d *DB) events(where string, arg int64, each func(event.Event)) error {
	return d.step(selectEvents+where, []int64{arg}, func(s *sqlite3.Stmt) error {
		e, err := eventAt(s)
		if err == nil {
			each(e)
		}
		return err
	})
}

// LastEvent returns the number of the last event, or 0.
func (d *DB) LastEvent() (n int64, err error) {
	err = d.scan("SELECT ifnull(max(n), 0) FROM events", nil, []any{&n}, nil)
	return n, err
}

// EventsOfKinds is EventsAfter for some rare kinds. It returns the number of the last event that it has looked at.
func (d *DB) EventsOfKinds(n int64, kinds []event.Kind, each func(event.Event)) (int64, error) {
	const part = 1_000_000
	var quoted []string
	for _, kind := range kinds {
		quoted = append(quoted, sqlite3.Quote(string(kind)))
	}
	last, err := d.LastEvent()
	for ; n < last && err == nil; n += part {
		err = d.events(fmt.Sprintf("n > ? AND n <= %d AND kind IN (%s) ORDER BY n", min(n+part, last), strings.Join(quoted, ", ")), n, each)
	}
	return last, err
}

// EventsAfter gives each event after the nth to each, in order. It reads them in parts,
// since the write-ahead log of a mailing grows for as long as any one reading lasts.
func (d *DB) EventsAfter(n int64, each func(event.Event)) error {
	const part = 100_000
	for read := part; read == part; {
		read = 0
		err := d.events(fmt.Sprint("n > ? ORDER BY n LIMIT ", part), n, func(e event.Event) {
			read++
			n = e.N
			each(e)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// EventsOf gives each of a slot's events to each, in order.
func (d *DB) EventsOf(slot int, each func(event.Event)) error {
	return d.events("slot = ? ORDER BY n", int64(slot), each)
}
