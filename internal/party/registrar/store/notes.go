package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A note holds, under a name, something that is read and replaced whole, such as the list of clerks.

// Note returns the note with a name, or nil if there is none.
func (d *DB) Note(name string) (data []byte, err error) {
	var sum int64
	err = d.scan("SELECT data, sum FROM notes WHERE name = ?", []any{name}, []any{&data, &sum}, func() error {
		if sum != checksum(0, name, string(data)) {
			return errSum
		}
		return nil
	})
	return data, err
}

// NotedAt returns when a note was last set, or the zero time if there is none.
func (d *DB) NotedAt(name string) (at time.Time, err error) {
	var nanoseconds int64
	err = d.scan("SELECT time FROM notes WHERE name = ?", []any{name}, []any{&nanoseconds}, func() error {
		at = time.Unix(0, nanoseconds)
		return nil
	})
	return at, err
}

// SetNotes sets some notes together. It deletes those that are given no data.
func (d *DB) SetNotes(notes map[string][]byte) error {
	return d.journalled(func(c *sqlite3.Conn) error { return setNotes(c, notes) })
}

func setNotes(c *sqlite3.Conn, notes map[string][]byte) error {
	names := slices.Sorted(maps.Keys(notes))
	err := execute(c, "DELETE FROM notes WHERE name = ?", names, 1, func(s *sqlite3.Stmt, _ int, name string) error { return s.BindText(1, name) })
	names = slices.DeleteFunc(names, func(name string) bool { return len(notes[name]) == 0 })
	return cmp.Or(err, execute(c, "INSERT INTO notes VALUES (?, ?, ?, ?)", names, 1, func(s *sqlite3.Stmt, _ int, name string) error {
		data := notes[name]
		return errors.Join(s.BindText(1, name), s.BindInt64(2, time.Now().UnixNano()), s.BindBlob(3, data), s.BindInt64(4, checksum(0, name, string(data))))
	}))
}
