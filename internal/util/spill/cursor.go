package spill

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// Cursor goes through a Sorter's records in order.
type Cursor struct {
	// heap holds the runs that have a record left, with the least record first.
	heap []*runReader
}

// A runReader reads the extents of one run, or else the places in memory.
type runReader struct {
	prefix uint64
	record []byte

	sorter       *Sorter
	places       []place
	extents      []extent
	buffer, rest []byte
}

// Cursor returns a cursor at the first record.
func (s *Sorter) Cursor() (*Cursor, error) {
	if !s.sorted {
		s.sort()
		s.sorted = true
	}
	readers := []*runReader{{sorter: s, places: s.places}}
	for _, run := range s.runs {
		readers = append(readers, &runReader{sorter: s, extents: run})
	}
	c := new(Cursor)
	for _, r := range readers {
		more, err := r.advance()
		if err != nil {
			return nil, err
		}
		if more {
			c.heap = append(c.heap, r)
		}
	}
	slices.SortFunc(c.heap, func(a, b *runReader) int { return bytes.Compare(a.record, b.record) })
	return c, nil
}

// More reports whether the cursor is at a record.
func (c *Cursor) More() bool { return len(c.heap) > 0 }

// Record returns that record, which is valid until the next Advance.
func (c *Cursor) Record() []byte { return c.heap[0].record }

// Advance goes to the next record.
func (c *Cursor) Advance() error {
	more, err := c.heap[0].advance()
	if err != nil {
		return err
	}
	if !more {
		last := len(c.heap) - 1
		c.heap[0] = c.heap[last]
		c.heap = c.heap[:last]
	}
	c.siftDown()
	return nil
}

func (c *Cursor) siftDown() {
	heap := c.heap
	for parent := 0; 2*parent+1 < len(heap); {
		child := 2*parent + 1
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(heap[parent]) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
		parent = child
	}
}

func (r *runReader) before(other *runReader) bool {
	return r.prefix < other.prefix || r.prefix == other.prefix && string(r.record) < string(other.record)
}

func (r *runReader) advance() (more bool, err error) {
	if len(r.rest) == 0 && len(r.extents) > 0 {
		if err := r.load(); err != nil {
			return false, fmt.Errorf("%w: %w", ErrLost, err)
		}
	}
	switch {
	case len(r.rest) > 0:
		size, start := binary.Uvarint(r.rest)
		r.record = r.rest[start : start+int(size)]
		r.rest = r.rest[start+int(size):]
	case len(r.places) > 0:
		r.record = r.sorter.data[r.places[0].start:r.places[0].end]
		r.places = r.places[1:]
	default:
		return false, nil
	}
	r.prefix = prefixOf(r.record)
	return true, nil
}

func (r *runReader) load() (err error) {
	next := r.extents[0]
	r.extents = r.extents[1:]
	r.buffer = slices.Grow(r.buffer[:0], next.size)[:next.size]
	if _, err := r.sorter.file.ReadAt(r.buffer, next.offset); err != nil {
		return err
	}
	r.rest, err = r.sorter.aead.Open(r.buffer[:0], nonce(next.offset), r.buffer, nil)
	return err
}
