package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/spill"
)

// A segment of the journal holds a transaction's effects: the rows that it left, and not the conditions under which it ran.
// They are taken from SQLite itself, so no kind of change can be forgotten. docs/specification/formats.md gives their bytes.

const effectsVersion = 1

// A table is one whose rows go to the journal. Its first column is the row's id.
type table struct {
	name    string
	columns []string
}

// tables are numbered by their place here. The others hold the index and the journal's position, which each copy has for itself.
var tables = []table{
	{"book", []string{"rowid", "owner", "size", "owned", "tested", "sum"}},
	{"members", []string{"key", "slot", "row", "sum"}},
	{"events", []string{"n", "slot", "time", "kind", "number", "detail", "clerk", "was", "sum"}},
	{"superseded", []string{"slot", "row", "sum"}},
	{"duties", []string{"rowid", "slot", "version", "holds", "sum"}},
	{"envelopes", []string{"n", "codes", "clerk", "form", "sum"}},
	{"keyings", []string{"n", "paper", "marks", "clerk", "sum"}},
	{"register", []string{"n", "envelope", "sum"}},
	{"notes", []string{"rowid", "name", "time", "data", "sum"}},
}

func (t table) selectAll() string {
	return "SELECT " + strings.Join(t.columns, ", ") + " FROM " + t.name
}

// An effect begins with one of these, and its table's number.
const (
	clearTable = 'c'
	deleteRow  = 'd'
	putRow     = 'p'
)

// A value begins with one of these.
const (
	nullValue = iota
	integerValue
	textValue
	blobValue
)

// maxValueSize is SQLite's own limit.
const maxValueSize = 1_000_000_000

// effects writes some, and says about how many rows they have.
type effects struct {
	rows  int
	write func(*bufio.Writer) error
}

// everything returns the effects that make any database equal to a connection's.
func everything(c *sqlite3.Conn) effects {
	return effects{rows: manyRows, write: func(w *bufio.Writer) error {
		for number, t := range tables {
			if _, err := w.Write([]byte{clearTable, byte(number)}); err != nil {
				return err
			}
			s, _, err := c.Prepare(t.selectAll())
			if err != nil {
				return err
			}
			if err := cmp.Or(eachRow(s, nil, func(s *sqlite3.Stmt) error { return writeRow(w, number, s) }), s.Close()); err != nil {
				return err
			}
		}
		return nil
	}}
}

// touchedRows holds the table and the id of each row that a transaction has changed. They need not fit in memory.
type touchedRows struct{ *spill.Sorter }

// watch calls write, and notes the rows that it changes.
func (touched touchedRows) watch(c *sqlite3.Conn, write func(*sqlite3.Conn) error) error {
	var failure error
	var record []byte
	note := func(number int, id int64) {
		record = binary.BigEndian.AppendUint64(append(record[:0], byte(number)), uint64(id))
		failure = cmp.Or(failure, touched.Add(record))
	}
	// The plain update hook would miss a DELETE without a condition.
	c.PreUpdateHook(func(change sqlite3.PreUpdateData) {
		number := slices.IndexFunc(tables, func(t table) bool { return t.name == change.Table })
		if number < 0 {
			return
		}
		if change.Op != sqlite3.AUTH_INSERT {
			note(number, change.OldRowID)
		}
		if change.Op != sqlite3.AUTH_DELETE {
			note(number, change.NewRowID)
		}
	})
	defer c.PreUpdateHook(nil)
	err := write(c)
	return cmp.Or(err, failure)
}

// effects returns those that give each touched row the values that it now has, or delete it.
func (touched touchedRows) effects(c *sqlite3.Conn) effects {
	return effects{rows: touched.Len(), write: func(w *bufio.Writer) (err error) {
		queries := statements{c: c}
		defer func() { err = cmp.Or(err, queries.close()) }()
		var last []byte
		return touched.Each(func(record []byte) error {
			if slices.Equal(record, last) {
				return nil
			}
			last = append(last[:0], record...)
			number, id := int(record[0]), int64(binary.BigEndian.Uint64(record[1:]))
			s, err := queries.get(number, func(t table) string { return t.selectAll() + " WHERE rowid = ?" })
			if err != nil {
				return err
			}
			found := false
			err = eachRow(s, []int64{id}, func(s *sqlite3.Stmt) error {
				found = true
				return writeRow(w, number, s)
			})
			if err == nil && !found {
				_, err = w.Write(binary.AppendVarint([]byte{deleteRow, byte(number)}, id))
			}
			return err
		})
	}}
}

func writeRow(w *bufio.Writer, number int, s *sqlite3.Stmt) error {
	data := append(w.AvailableBuffer(), putRow, byte(number))
	for i := range tables[number].columns {
		switch s.ColumnType(i) {
		case sqlite3.NULL:
			data = append(data, nullValue)
		case sqlite3.INTEGER:
			data = binary.AppendVarint(append(data, integerValue), s.ColumnInt64(i))
		case sqlite3.TEXT:
			data = appendBytes(append(data, textValue), s.ColumnRawText(i))
		case sqlite3.BLOB:
			data = appendBytes(append(data, blobValue), s.ColumnRawBlob(i))
		default:
			return errSum // No column holds a fraction.
		}
	}
	_, err := w.Write(data)
	return err
}

func appendBytes(data, value []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

// statements holds one statement for each table, prepared when it is first needed.
type statements struct {
	c        *sqlite3.Conn
	prepared map[int]*sqlite3.Stmt
}

func (all *statements) get(number int, text func(table) string) (*sqlite3.Stmt, error) {
	if s := all.prepared[number]; s != nil {
		return s, nil
	}
	s, _, err := all.c.Prepare(text(tables[number]))
	if err != nil {
		return nil, err
	}
	if all.prepared == nil {
		all.prepared = map[int]*sqlite3.Stmt{}
	}
	all.prepared[number] = s
	return s, nil
}

func (all *statements) close() (err error) {
	for _, s := range all.prepared {
		err = cmp.Or(err, s.Close())
	}
	return err
}

var errEffects = errors.New("the journal holds a change that cannot be read")

// A replayer applies effects to a connection.
type replayer struct {
	c             *sqlite3.Conn
	puts, deletes statements
	in            *bufio.Reader
	// value is never nil, which would be bound as NULL.
	value []byte
}

func newReplayer(c *sqlite3.Conn) *replayer {
	return &replayer{c: c, puts: statements{c: c}, deletes: statements{c: c}, in: bufio.NewReaderSize(nil, 1<<16), value: []byte{}}
}

func (r *replayer) close() error { return cmp.Or(r.puts.close(), r.deletes.close()) }

// apply takes one segment's effects.
func (r *replayer) apply(segment io.Reader) error {
	r.in.Reset(segment)
	version, err := r.in.ReadByte()
	if err != nil {
		return err
	}
	if version != effectsVersion {
		return fmt.Errorf("the journal holds a change of version %d, and this release reads version %d", version, effectsVersion)
	}
	for {
		kind, err := r.in.ReadByte()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := r.applyOne(kind); err != nil {
			return err
		}
	}
}

func (r *replayer) applyOne(kind byte) error {
	number, err := r.in.ReadByte()
	switch {
	case err != nil:
		return errors.Join(errEffects, err)
	case int(number) >= len(tables):
		return errEffects
	case kind == clearTable:
		return deleteWhere(r.c, tables[number].name, "true")
	case kind == deleteRow:
		return r.delete(int(number))
	case kind == putRow:
		return r.put(int(number))
	}
	return errEffects
}

func (r *replayer) delete(number int) error {
	id, err := binary.ReadVarint(r.in)
	if err != nil {
		return errors.Join(errEffects, err)
	}
	s, err := r.deletes.get(number, func(t table) string { return "DELETE FROM " + t.name + " WHERE rowid = ?" })
	if err != nil {
		return err
	}
	return cmp.Or(s.BindInt64(1, id), s.Exec())
}

func (r *replayer) put(number int) error {
	s, err := r.puts.get(number, func(t table) string {
		return fmt.Sprintf("INSERT OR REPLACE INTO %s (%s) VALUES (?%s)", t.name, strings.Join(t.columns, ", "), strings.Repeat(", ?", len(t.columns)-1))
	})
	if err != nil {
		return err
	}
	for i := range tables[number].columns {
		if err := r.bind(s, i+1); err != nil {
			return errors.Join(errEffects, err)
		}
	}
	return s.Exec()
}

func (r *replayer) bind(s *sqlite3.Stmt, place int) error {
	kind, err := r.in.ReadByte()
	switch {
	case err != nil:
		return err
	case kind == nullValue:
		return s.BindNull(place)
	case kind == integerValue:
		n, err := binary.ReadVarint(r.in)
		return cmp.Or(err, s.BindInt64(place, n))
	case kind == textValue:
		err := r.readBytes()
		return cmp.Or(err, s.BindRawText(place, r.value))
	case kind == blobValue:
		err := r.readBytes()
		return cmp.Or(err, s.BindBlob(place, r.value))
	}
	return fmt.Errorf("no value is of the kind %d", kind)
}

// readBytes takes no more memory than there are bytes, whatever length they claim.
func (r *replayer) readBytes() error {
	size, err := binary.ReadUvarint(r.in)
	if err != nil || size > maxValueSize {
		return cmp.Or(err, fmt.Errorf("a value has %d bytes", size))
	}
	r.value = r.value[:0]
	for left := int(size); left > 0; {
		part, err := r.in.Peek(min(left, r.in.Size()))
		if err != nil {
			return err
		}
		r.value = append(r.value, part...)
		left -= len(part)
		if _, err := r.in.Discard(len(part)); err != nil {
			return err
		}
	}
	return nil
}
