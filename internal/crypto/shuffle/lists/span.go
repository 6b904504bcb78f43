package lists

import (
	"context"
	"errors"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Span is successive rows of a list, ready to decode.
type Span struct {
	*Reader
	First  int
	pieces []piece
}

// piece is the part of a span that lies in one chunk.
type piece struct {
	first int
	// roots is nil, or lies as rows does.
	rows, roots []byte
	// kept holds the rows decoded, unless it is nil.
	kept *KeptList
}

// Span returns rows lo to hi-1.
func (r *Reader) Span(ctx context.Context, lo, hi int) (Span, error) {
	per := ChunkRows(r.RowSize)
	s := Span{Reader: r, First: lo, pieces: make([]piece, max(0, vec.CeilDiv(hi, per)-lo/per))}
	err := parallel.Ranges(len(s.pieces), 1, func(i, _ int) error {
		chunk, err := r.Chunk(ctx, lo/per+i)
		if err == nil {
			s.pieces[i] = r.piece(ctx, (lo/per+i)*per, chunk)
		}
		return err
	})
	if err != nil {
		return Span{}, err
	}
	return s.Part(0, hi-lo), nil
}

// SpanOf returns the span of rows that have been read, and start at row first.
func (r *Reader) SpanOf(ctx context.Context, first int, rows []byte) Span {
	s, per := Span{Reader: r, First: first}, ChunkRows(r.RowSize)
	for len(rows) > 0 {
		size := min(len(rows), (per-first%per)*r.RowSize)
		s.pieces = append(s.pieces, r.piece(ctx, first, rows[:size]))
		first, rows = first+size/r.RowSize, rows[size:]
	}
	return s
}

// piece adds to some rows of one chunk whatever makes them quicker to decode. Only
// a whole chunk can be found among the kept lists.
func (r *Reader) piece(ctx context.Context, first int, rows []byte) piece {
	p, per := piece{first: first, rows: rows}, ChunkRows(r.RowSize)
	if at := slices.IndexFunc(r.Kept, func(k *KeptList) bool { return first%per == 0 && k.holds(first/per, rows) }); at >= 0 {
		p.kept = r.Kept[at]
	} else if list, ok := r.list.(Rooted); ok {
		if roots, skip := list.Roots(ctx, first/per), first%per*r.RowSize; len(roots) >= skip+len(rows) {
			p.roots = roots[skip:][:len(rows)]
		}
	}
	return p
}

// Part returns rows lo to hi-1 of the span, or as many of them as it has.
func (s Span) Part(lo, hi int) Span {
	part := Span{Reader: s.Reader, First: s.First + lo}
	for _, p := range s.pieces {
		from, to := max(0, s.First+lo-p.first)*s.RowSize, min(len(p.rows), (s.First+hi-p.first)*s.RowSize)
		if from >= to {
			continue
		}
		p.first, p.rows = p.first+from/s.RowSize, p.rows[from:to]
		if p.roots != nil {
			p.roots = p.roots[from:to]
		}
		part.pieces = append(part.pieces, p)
	}
	return part
}

// Decode decodes so many elements, from element c on, of every step-th row. The
// rest of dst is left alone.
func (s Span) Decode(g group.Group, dst group.Points, step, c, elements int) error {
	size := elements * group.ElementSize
	var encoded, roots []byte
	for _, p := range s.pieces {
		done := vec.CeilDiv(p.first-s.First, step)
		skip := s.First + done*step - p.first
		count := vec.CeilDiv(len(p.rows)/s.RowSize-skip, step)
		if count <= 0 {
			continue
		}
		points := dst.Slice(done*elements, (done+count)*elements)
		if p.kept != nil && elements == 1 {
			p.kept.gather(g, points, p.first+skip, step, c)
			continue
		}
		pick := func(picked, rows []byte) []byte {
			if size == step*s.RowSize {
				return rows
			}
			picked = slices.Grow(picked[:0], len(rows)/s.RowSize/step*size+size)
			for at := skip*s.RowSize + c*group.ElementSize; at < len(rows); at += step * s.RowSize {
				picked = append(picked, rows[at:at+size]...)
			}
			return picked
		}
		encoded, roots = pick(encoded, p.rows), pick(roots, p.roots)
		err := g.DecodeWithRoots(points, encoded, roots)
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

// WeighRows returns the sum of k[i]·components[c]·(element c of row first+i). It
// leaves out the elements past the end of components.
func (p *Box) WeighRows(ctx context.Context, list *Reader, first int, k, components vector) (group.Element, error) {
	rows, err := list.Span(ctx, first, first+len(k))
	if err != nil {
		return group.Element{}, err
	}
	sums := make([]group.Element, len(components))
	err = parallel.Ranges(len(sums), 1, func(c, _ int) error {
		points, giveBack := p.Borrow(len(k))
		defer giveBack()
		if err := rows.Component(p.Group, points, c); err != nil {
			return err
		}
		sums[c] = vec.MultiMul(p.Group, k, points)
		return nil
	})
	return vec.Weighted(p.Group, components, sums...), err
}

// Borrow returns n points of any value, for use until giveBack is called.
func (p *Box) Borrow(n int) (points group.Points, giveBack func()) {
	room, _ := p.memory.scratch.Get().(group.Points)
	if room == nil || room.Len() < n {
		room = p.Group.NewPoints(n + n/64) // Blocks of one list differ a little in length.
	}
	return room.Slice(0, n), func() { p.memory.scratch.Put(room) }
}

// BareSpan returns the span of rows that start at row first, with nothing to speed their decoding.
func BareSpan(first int, rows []byte, rowSize int, check, name string) Span {
	return Span{&Reader{RowSize: rowSize, check: check, name: name}, first, []piece{{first: first, rows: rows}}}
}
