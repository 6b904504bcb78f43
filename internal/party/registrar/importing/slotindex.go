package importing

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/util/spill"
)

// slotIndex is a slot file in the order of its ids' keys, like a list and the book.
type slotIndex struct {
	// records holds each slot's key, number and line.
	records *spill.Sorter
	// published is the number of slots that can no longer be drawn again.
	published int
	draw      election.Draw
	isOwn     bool
	// showsLeavers is false for the file of an earlier release.
	showsLeavers bool
	// persons holds the name and address in each slot's marks, in order.
	persons func() []members.Person
}

// A filing is a line of a slot file.
type filing struct {
	slot        int
	id, class   string
	marks       members.Marks
	hasLeft     bool
	postalMarks string
	// prints is empty outside a backup.
	prints string
}

func parseFiling(slot int, line string) (f filing, err error) {
	id, rest, _ := strings.Cut(line, "\t")
	class, rest, _ := strings.Cut(rest, "\t")
	marked, rest, _ := strings.Cut(rest, "\t")
	note, rest, _ := strings.Cut(rest, "\t")
	postal, prints, _ := strings.Cut(rest, "\t")
	marks, err := members.ParseMarks(marked)
	return filing{slot, id, class, marks, strings.TrimSpace(note) == hasLeft, strings.TrimSpace(postal), strings.TrimSpace(prints)}, err
}

// eachFiling gives use each of a slot file's slots, with its line, and returns the heading.
func (b *Importer) eachFiling(file SlotFile, use func(f filing, line []byte) error) (heading string, err error) {
	reader, writer := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer reader.Close()
	writing.Go(func() { writer.CloseWithError(file(writer)) })
	slots, number := 0, 1
	err = registrar.ReadLines("the slot file", reader, b.slotsHeading(), func(first string, line []byte) error {
		heading = first
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			return nil
		}
		f, err := parseFiling(slots, string(line))
		if err != nil {
			return fmt.Errorf("line %d of the slot file: %w", number, err)
		}
		slots++
		if err := CheckLimit(slots, &b.Election().Manifest); err != nil {
			return err
		}
		return use(f, line)
	})
	return heading, err
}

// readSlotFile returns an index that the caller must drop.
func (b *Importer) readSlotFile(file SlotFile) (*slotIndex, error) {
	x := &slotIndex{records: spill.NewSorter(b.Dir())}
	var persons []members.Person
	var record []byte
	heading, err := b.eachFiling(file, func(f filing, line []byte) error {
		persons = append(persons, f.marks.Person())
		key := members.KeyOf(f.id)
		record = append(record[:0], key[:]...)
		record = binary.BigEndian.AppendUint32(record, uint32(f.slot))
		record = append(record, line...)
		return x.records.Add(record)
	})
	if err == nil {
		x.published, x.draw, err = readHeading(heading)
	}
	if err != nil {
		x.drop()
		return nil, err
	}
	x.showsLeavers = strings.HasPrefix(heading, b.slotsHeading())
	x.published = min(x.published, x.len())
	x.persons = sync.OnceValue(func() []members.Person {
		slices.Sort(persons)
		return persons
	})
	return x, nil
}

func (x *slotIndex) len() int { return x.records.Len() }

func (x *slotIndex) drop() { x.records.Drop() }

// A filingCursor goes through a slot file's ids.
type filingCursor struct {
	*spill.Cursor
	filings []filing
}

func (x *slotIndex) cursor() (*filingCursor, error) {
	at, err := x.records.Cursor()
	return &filingCursor{Cursor: at}, err
}

// key is that of the next id.
func (c *filingCursor) key() members.Key { return members.Key(c.Record()) }

// take passes all ids up to a key, and returns that one's slots in order. They are valid until the next call.
func (c *filingCursor) take(key members.Key) ([]filing, error) {
	c.filings = c.filings[:0]
	for c.More() && bytes.Compare(c.Record()[:len(key)], key[:]) <= 0 {
		if c.key() == key {
			rest := c.Record()[len(key):]
			f, err := parseFiling(int(binary.BigEndian.Uint32(rest)), string(rest[4:]))
			if err != nil {
				return nil, err
			}
			c.filings = append(c.filings, f)
		}
		if err := c.Advance(); err != nil {
			return nil, err
		}
	}
	return c.filings, nil
}

// filingAt returns the one of an id's filings that is for a slot.
func filingAt(filings []filing, slot int) (filing, bool) {
	i, found := slices.BinarySearchFunc(filings, slot, func(f filing, slot int) int { return f.slot - slot })
	if !found {
		return filing{}, false
	}
	return filings[i], true
}

// each gives each id's key and slots to use, until that fails.
func (x *slotIndex) each(use func(members.Key, []filing) error) error {
	c, err := x.cursor()
	if err != nil {
		return err
	}
	for c.More() {
		key := c.key()
		filings, err := c.take(key)
		if err != nil {
			return err
		}
		if err := use(key, filings); err != nil {
			return err
		}
	}
	return nil
}
