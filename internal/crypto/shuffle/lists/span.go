package lists

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Span is one column of successive rows of a list, ready to decode.
type Span struct {
	*Reader
	First  int
	column int
	pieces []piece
}

// piece is the part of a span that lies in one chunk.
type piece struct {
	first int
	// roots is nil, or lies as rows does.
	rows, roots []byte
}

// Span returns rows lo to hi-1 of the first column. That is all there is of them, unless the list is
// laid out by column.
func (r *Reader) Span(ctx context.Context, lo, hi int) (Span, error) { return r.span(ctx, 0, lo, hi) }

func (r *Reader) span(ctx context.Context, column, lo, hi int) (Span, error) {
	per := r.layout.ChunkRows()
	s := Span{Reader: r, First: lo, column: column, pieces: make([]piece, max(0, vec.CeilDiv(hi, per)-lo/per))}
	err := parallel.Ranges(len(s.pieces), 1, func(i, _ int) error {
		at := r.layout.ChunkAt(lo/per+i, column)
		chunk, err := r.Chunk(ctx, at)
		if err == nil {
			s.pieces[i] = r.piece(at, chunk)
		}
		return err
	})
	if err != nil {
		return Span{}, err
	}
	return s.Part(0, hi-lo), nil
}

// Spans gives the span that holds element c of some rows. It is safe for concurrent use.
type Spans func(c int) (Span, error)

// Spans returns the spans of rows lo to hi-1. Whole rows are read once, and shared. A column of single elements
// is read when it is asked for, and is not held, so a wide list takes no more memory than a narrow one.
func (r *Reader) Spans(ctx context.Context, lo, hi int) Spans {
	if r.layout.ByColumn {
		return func(c int) (Span, error) { return r.span(ctx, c, lo, hi) }
	}
	whole := sync.OnceValues(func() (Span, error) { return r.Span(ctx, lo, hi) })
	return func(int) (Span, error) { return whole() }
}

// Component decodes element c of each row.
func (s Spans) Component(g group.Group, dst group.Points, c int) error {
	span, err := s(c)
	if err != nil {
		return err
	}
	return span.Component(g, dst, c)
}

// SpanOf returns the span of chunk i, which has been read.
func (r *Reader) SpanOf(i int, chunk []byte) Span {
	p := r.piece(i, chunk)
	return Span{Reader: r, First: p.first, column: i % r.layout.Columns(), pieces: []piece{p}}
}

// piece adds to chunk i whatever makes it quicker to decode.
func (r *Reader) piece(i int, chunk []byte) piece {
	p := piece{first: i / r.layout.Columns() * r.layout.ChunkRows(), rows: chunk}
	if list, ok := r.list.(Rooted); ok {
		if roots := list.Roots(i, chunk); len(roots) >= len(chunk) {
			p.roots = roots[:len(chunk)]
		}
	}
	return p
}

// Part returns rows lo to hi-1 of the span, or as many of them as it has.
func (s Span) Part(lo, hi int) Span {
	part := Span{Reader: s.Reader, First: s.First + lo, column: s.column}
	cell := s.layout.CellSize()
	for _, p := range s.pieces {
		from, to := max(0, s.First+lo-p.first)*cell, min(len(p.rows), (s.First+hi-p.first)*cell)
		if from >= to {
			continue
		}
		p.first, p.rows = p.first+from/cell, p.rows[from:to]
		if p.roots != nil {
			p.roots = p.roots[from:to]
		}
		part.pieces = append(part.pieces, p)
	}
	return part
}

// Bytes returns the span's encoded rows, which the caller must not change.
func (s Span) Bytes() (rows []byte) {
	if len(s.pieces) == 1 {
		return s.pieces[0].rows
	}
	for _, p := range s.pieces {
		rows = append(rows, p.rows...)
	}
	return rows
}

// Decode decodes so many elements, from element c on, of every step-th row. They must lie in the span's
// column. The rest of dst is left alone.
func (s Span) Decode(g group.Group, dst group.Points, step, c, elements int) error {
	return s.Visit(step, c, elements, func(lo, hi int, encoded, roots []byte) error {
		return g.DecodeWithRoots(dst.Slice(lo, hi), encoded, roots)
	})
}

// Visit gives decode the encodings that Decode would read, some at a time, and whatever it has of their roots.
// They are those of elements lo to hi-1. It turns a *group.DecodeError into a verdict.
func (s Span) Visit(step, c, elements int, decode func(lo, hi int, encoded, roots []byte) error) error {
	size, cell := elements*group.ElementSize, s.layout.CellSize()
	offset := c*group.ElementSize - s.column*cell
	var encoded, roots []byte
	for _, p := range s.pieces {
		done := vec.CeilDiv(p.first-s.First, step)
		skip := s.First + done*step - p.first
		count := vec.CeilDiv(len(p.rows)/cell-skip, step)
		if count <= 0 {
			continue
		}
		pick := func(picked, rows []byte) []byte {
			if size == step*cell {
				return rows
			}
			picked = slices.Grow(picked[:0], len(rows)/cell/step*size+size)
			for at := skip*cell + offset; at < len(rows); at += step * cell {
				picked = append(picked, rows[at:at+size]...)
			}
			return picked
		}
		encoded, roots = pick(encoded, p.rows), pick(roots, p.roots)
		err := decode(done*elements, (done+count)*elements, encoded, roots)
		if bad, failed := errors.AsType[*group.DecodeError](err); failed {
			return Failf(s.check, "row %d of the %s holds an invalid element", p.first+skip+bad.Index/elements*step+1, s.name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Component decodes element c of each row.
func (s Span) Component(g group.Group, dst group.Points, c int) error {
	return s.Decode(g, dst, 1, c, 1)
}

// WeighRows returns the sum of k[i]·(element c of row first+i), for each c below components.
func (p *Box) WeighRows(ctx context.Context, list *Reader, first int, k vector, components int) ([]group.Element, error) {
	rows := list.Spans(ctx, first, first+len(k))
	sums := make([]group.Element, components)
	err := parallel.Ranges(len(sums), 1, func(c, _ int) error {
		points, giveBack := p.Borrow(len(k))
		defer giveBack()
		if err := rows.Component(p.Group, points, c); err != nil {
			return err
		}
		sums[c] = vec.MultiMul(p.Group, k, points)
		return nil
	})
	return sums, err
}

// Borrow returns n points of any value, for use until giveBack is called.
func (p *Box) Borrow(n int) (points group.Points, giveBack func()) {
	room, _ := p.scratch.Get().(group.Points)
	if room == nil || room.Len() < n {
		room = p.Group.NewPoints(n + n/64) // Blocks of one list differ a little in length.
	}
	return room.Slice(0, n), func() { p.scratch.Put(room) }
}
