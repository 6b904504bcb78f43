package members

import (
	"bytes"
	"encoding/binary"

	"hustings/internal/util/spill"
)

// A list's rows are kept in the order of their keys, which is also that of a registrar's database.
// So the two are compared in one pass, and neither need be in memory.

// Listed is a list's member.
type Listed struct {
	Row
	// Index is the member's place in the order of the keys, or -1 for one whom the list lacks.
	Index int
	// Line is where their row starts.
	Line int
	// IsDistinct says that they are marked as another person than their namesakes.
	IsDistinct bool
}

// A record is a row as it is sorted: its key, its line, whether it is distinct, the packed row, a zero and its status.
type record []byte

const (
	lineAt     = len(Key{})
	distinctAt = lineAt + 4
	rowAt      = distinctAt + 1
)

func appendRecord(r []byte, key Key, m Listed, status string) record {
	r = append(r, key[:]...)
	r = binary.BigEndian.AppendUint32(r, uint32(m.Line))
	if m.IsDistinct {
		r = append(r, 1)
	} else {
		r = append(r, 0)
	}
	r = append(r, m.Row...)
	r = append(r, 0)
	return append(r, status...)
}

func (r record) key() Key { return Key(r) }

func (r record) line() int { return int(binary.BigEndian.Uint32(r[lineAt:])) }

func (r record) unpack() (m Listed, status []byte) {
	row, status, _ := bytes.Cut(r[rowAt:], []byte{0})
	return Listed{Row: Row(row), Line: r.line(), IsDistinct: r[distinctAt] == 1}, status
}

// listed returns a record's member.
func (l *List) listed(r record, index int) Listed {
	m, _ := r.unpack()
	m.Index = index
	if class, respelled := l.classes[m.Class()]; respelled {
		member := m.Member()
		member.Class = class
		m.Row = member.Row()
	}
	return m
}

// SpellClass makes the list give a class under another name than the file does.
func (l *List) SpellClass(written, name string) { l.classes[written] = name }

// Each gives the members to use in the order of their keys, until that fails.
func (l *List) Each(use func(Listed) error) error {
	return l.Some(func(int) bool { return true }, use)
}

// Some is Each for the members whose indexes pass keep.
func (l *List) Some(keep func(index int) bool, use func(Listed) error) error {
	isNeeded := false
	for i := 0; i < l.Len() && !isNeeded; i++ {
		isNeeded = keep(i)
	}
	if !isNeeded {
		return nil
	}
	index := -1
	return l.rows.Each(func(r []byte) error {
		if l.refused[record(r).line()] {
			return nil
		}
		index++
		if !keep(index) {
			return nil
		}
		return use(l.listed(r, index))
	})
}

// InFileOrder is Each in the order of the file. It sorts the members again.
func (l *List) InFileOrder(use func(Listed) error) error {
	return l.SomeInFileOrder(func(int) bool { return true }, use)
}

// SomeInFileOrder is the same for Some.
func (l *List) SomeInFileOrder(keep func(index int) bool, use func(Listed) error) error {
	byLine := spill.NewSorter(l.scratch)
	defer byLine.Drop()
	var r record
	err := l.Some(keep, func(m Listed) error {
		// The line and the index take the key's place.
		var order Key
		binary.BigEndian.PutUint32(order[:], uint32(m.Line))
		binary.BigEndian.PutUint32(order[4:], uint32(m.Index))
		r = appendRecord(r[:0], order, m, "")
		return byLine.Add(r)
	})
	if err != nil {
		return err
	}
	return byLine.Each(func(r []byte) error {
		m, _ := record(r).unpack()
		m.Index = int(binary.BigEndian.Uint32(r[4:]))
		return use(m)
	})
}

// Finder looks up members by keys that come in rising order.
type Finder struct {
	list  *List
	at    *spill.Cursor
	index int
}

// Finder returns one that has yet to pass any key.
func (l *List) Finder() (*Finder, error) {
	at, err := l.rows.Cursor()
	return &Finder{list: l, at: at}, err
}

// Find returns the member with a key. If there is none, the result's Index is -1.
func (f *Finder) Find(key Key) (Listed, error) {
	for f.at.More() {
		r := record(f.at.Record())
		order := bytes.Compare(r[:lineAt], key[:])
		switch {
		case order > 0:
			return Listed{Index: -1}, nil
		case f.list.refused[r.line()]:
		case order == 0:
			return f.list.listed(r, f.index), nil
		default:
			f.index++
		}
		if err := f.at.Advance(); err != nil {
			return Listed{}, err
		}
	}
	return Listed{Index: -1}, nil
}

// Drop frees the room that a long list takes on the disk, as the end of the process does. Its members can then no longer be read.
func (l *List) Drop() { l.rows.Drop() }
