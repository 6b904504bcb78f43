package shuffle

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// chunkSize bounds a chunk, which holds as many whole rows as fit.
const chunkSize = 1 << 20

// List is a string of equal rows, cut into chunks of ⌊2²⁰/rowSize⌋ rows. A row is
// a ciphertext, one ciphertext's shares, or one byte of a proof.
type List interface {
	// Size is the length of the whole list in bytes.
	Size() int64
	// Chunk returns chunk i, and may wait until it arrives. It is called from many
	// goroutines, in roughly rising order. The bytes are never changed.
	Chunk(ctx context.Context, i int) ([]byte, error)
}

// Rooted is a List that remembers the costly part of decoding its chunks.
type Rooted interface {
	// Roots returns group.Roots of chunk i. Anything else costs only time.
	Roots(ctx context.Context, i int) []byte
}

// Sink takes the chunks of a new list, one call at a time and in order. It may
// keep them.
type Sink func(chunk []byte) error

// Bytes returns the List of rows that are already in memory.
func Bytes(rows []byte, rowSize int) List { return memoryList{rows, chunkRows(rowSize) * rowSize} }

type memoryList struct {
	rows   []byte
	stride int
}

func (l memoryList) Size() int64 { return int64(len(l.rows)) }

func (l memoryList) Chunk(_ context.Context, i int) ([]byte, error) {
	return l.rows[i*l.stride : min((i+1)*l.stride, len(l.rows))], nil
}

func chunkRows(rowSize int) int { return chunkSize / rowSize }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// reader reads a List of known shape, and blames a malformed one on check.
type reader struct {
	list           List
	count, rowSize int
	check, name    string
}

func newReader(list List, count, rowSize int, check, name string) (*reader, error) {
	if size := list.Size(); size%int64(rowSize) != 0 || size/int64(rowSize) != int64(count) {
		return nil, failf(check, "the %s has %d bytes, not %d × %d", name, size, count, rowSize)
	}
	return &reader{list, count, rowSize, check, name}, nil
}

// blockRows is the number of rows that one core multiplies at a time.
func (r *reader) blockRows() int { return min(termBlock, 8*chunkRows(r.rowSize)) }

// rows returns rows lo to hi-1, which the caller must not change.
func (r *reader) rows(ctx context.Context, lo, hi int) ([]byte, error) {
	var rows []byte
	per := chunkRows(r.rowSize)
	for at := lo; at < hi; {
		i := at / per
		chunk, err := r.list.Chunk(ctx, i)
		if err != nil {
			return nil, fmt.Errorf("reading chunk %d of the %s: %w", i, r.name, err)
		}
		if want := min(per, r.count-i*per) * r.rowSize; len(chunk) != want {
			return nil, failf(r.check, "chunk %d of the %s has %d bytes, not %d", i, r.name, len(chunk), want)
		}
		end := min(hi, (i+1)*per)
		part := chunk[(at-i*per)*r.rowSize : (end-i*per)*r.rowSize]
		if at == lo {
			if end == hi {
				return part, nil
			}
			rows = make([]byte, 0, (hi-lo)*r.rowSize)
		}
		rows, at = append(rows, part...), end
	}
	return rows, nil
}

// span is successive rows of a list, ready to decode.
type span struct {
	*reader
	first int
	// roots is nil, or lies as rows does.
	rows, roots []byte
}

// span returns rows lo to hi-1.
func (r *reader) span(ctx context.Context, lo, hi int) (span, error) {
	rows, err := r.rows(ctx, lo, hi)
	if err != nil {
		return span{}, err
	}
	return r.spanOf(ctx, lo, rows), nil
}

// spanOf adds to rows, which start at row first, any roots that the list has.
func (r *reader) spanOf(ctx context.Context, first int, rows []byte) span {
	s := span{reader: r, first: first, rows: rows}
	list, ok := r.list.(Rooted)
	if !ok || len(rows) == 0 {
		return s
	}
	stride := chunkRows(r.rowSize) * r.rowSize
	start, skip := first/chunkRows(r.rowSize), first%chunkRows(r.rowSize)*r.rowSize
	if skip == 0 && len(rows) <= stride {
		if roots := list.Roots(ctx, start); len(roots) >= len(rows) {
			s.roots = roots[:len(rows)]
		}
		return s
	}
	var allocate sync.Once
	parallel.Do(ceilDiv(skip+len(rows), stride), 1, func(i, _ int) {
		at := i*stride - skip
		if roots := list.Roots(ctx, start+i); len(roots) > max(-at, 0) && len(roots) <= stride {
			allocate.Do(func() { s.roots = make([]byte, len(rows)) })
			copy(s.roots[max(at, 0):], roots[max(-at, 0):])
		}
	})
	return s
}

// part returns rows lo to hi-1 of the span, or as many of them as it has.
func (s span) part(lo, hi int) span {
	from, to := min(lo*s.rowSize, len(s.rows)), min(hi*s.rowSize, len(s.rows))
	s.first, s.rows = s.first+lo, s.rows[from:to]
	if s.roots != nil {
		s.roots = s.roots[from:to]
	}
	return s
}

// decode decodes so many elements, from element c on, of every step-th row. The
// rest of dst is left alone.
func (s span) decode(g group.Group, dst group.Points, step, c, elements int) error {
	pick := func(rows []byte) []byte {
		size := elements * group.ElementSize
		if size == step*s.rowSize {
			return rows
		}
		picked := make([]byte, 0, ceilDiv(len(rows), step*s.rowSize)*size)
		for at := c * group.ElementSize; at < len(rows); at += step * s.rowSize {
			picked = append(picked, rows[at:at+size]...)
		}
		return picked
	}
	encoded := pick(s.rows)
	err := g.DecodeWithRoots(dst.Slice(0, len(encoded)/group.ElementSize), encoded, pick(s.roots))
	if bad, failed := errors.AsType[*group.DecodeError](err); failed {
		return failf(s.check, "row %d of the %s holds an invalid element", s.first+bad.Index/elements*step+1, s.name)
	}
	return err
}

// component decodes element c of each row.
func (s span) component(g group.Group, dst group.Points, c int) error {
	return s.decode(g, dst, 1, c, 1)
}

// setComponent encodes points as element c of successive rows.
func setComponent(g group.Group, rows []byte, rowSize, c int, points group.Points) {
	encoded := make([]byte, points.Len()*group.ElementSize)
	g.Encode(encoded, points)
	for i := range points.Len() {
		copy(rows[i*rowSize+c*group.ElementSize:], encoded[i*group.ElementSize:][:group.ElementSize])
	}
}
