package shuffle

import (
	"context"
	"errors"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// span is successive rows of a list, ready to decode.
type span struct {
	*reader
	first  int
	pieces []piece
}

// piece is the part of a span that lies in one chunk.
type piece struct {
	first int
	// roots is nil, or lies as rows does.
	rows, roots []byte
	// kept holds the rows decoded, unless it is nil.
	kept *keptList
}

// span returns rows lo to hi-1.
func (r *reader) span(ctx context.Context, lo, hi int) (span, error) {
	per := chunkRows(r.rowSize)
	s := span{reader: r, first: lo, pieces: make([]piece, max(0, ceilDiv(hi, per)-lo/per))}
	err := parallel.Ranges(len(s.pieces), 1, func(i, _ int) error {
		chunk, err := r.chunk(ctx, lo/per+i)
		if err == nil {
			s.pieces[i] = r.piece(ctx, (lo/per+i)*per, chunk)
		}
		return err
	})
	if err != nil {
		return span{}, err
	}
	return s.part(0, hi-lo), nil
}

// spanOf returns the span of rows that have been read, and start at row first.
func (r *reader) spanOf(ctx context.Context, first int, rows []byte) span {
	s, per := span{reader: r, first: first}, chunkRows(r.rowSize)
	for len(rows) > 0 {
		size := min(len(rows), (per-first%per)*r.rowSize)
		s.pieces = append(s.pieces, r.piece(ctx, first, rows[:size]))
		first, rows = first+size/r.rowSize, rows[size:]
	}
	return s
}

// piece adds to some rows of one chunk whatever makes them quicker to decode. Only
// a whole chunk can be found among the kept lists.
func (r *reader) piece(ctx context.Context, first int, rows []byte) piece {
	p, per := piece{first: first, rows: rows}, chunkRows(r.rowSize)
	if at := slices.IndexFunc(r.kept, func(k *keptList) bool { return first%per == 0 && k.holds(first/per, rows) }); at >= 0 {
		p.kept = r.kept[at]
	} else if list, ok := r.list.(Rooted); ok {
		if roots, skip := list.Roots(ctx, first/per), first%per*r.rowSize; len(roots) >= skip+len(rows) {
			p.roots = roots[skip:][:len(rows)]
		}
	}
	return p
}

// part returns rows lo to hi-1 of the span, or as many of them as it has.
func (s span) part(lo, hi int) span {
	part := span{reader: s.reader, first: s.first + lo}
	for _, p := range s.pieces {
		from, to := max(0, s.first+lo-p.first)*s.rowSize, min(len(p.rows), (s.first+hi-p.first)*s.rowSize)
		if from >= to {
			continue
		}
		p.first, p.rows = p.first+from/s.rowSize, p.rows[from:to]
		if p.roots != nil {
			p.roots = p.roots[from:to]
		}
		part.pieces = append(part.pieces, p)
	}
	return part
}

// decode decodes so many elements, from element c on, of every step-th row. The
// rest of dst is left alone.
func (s span) decode(g group.Group, dst group.Points, step, c, elements int) error {
	size := elements * group.ElementSize
	var encoded, roots []byte
	for _, p := range s.pieces {
		done := ceilDiv(p.first-s.first, step)
		skip := s.first + done*step - p.first
		count := ceilDiv(len(p.rows)/s.rowSize-skip, step)
		if count <= 0 {
			continue
		}
		points := dst.Slice(done*elements, (done+count)*elements)
		if p.kept != nil && elements == 1 {
			p.kept.gather(g, points, p.first+skip, step, c)
			continue
		}
		pick := func(picked, rows []byte) []byte {
			if size == step*s.rowSize {
				return rows
			}
			picked = slices.Grow(picked[:0], len(rows)/s.rowSize/step*size+size)
			for at := skip*s.rowSize + c*group.ElementSize; at < len(rows); at += step * s.rowSize {
				picked = append(picked, rows[at:at+size]...)
			}
			return picked
		}
		encoded, roots = pick(encoded, p.rows), pick(roots, p.roots)
		err := g.DecodeWithRoots(points, encoded, roots)
		if bad, failed := errors.AsType[*group.DecodeError](err); failed {
			return failf(s.check, "row %d of the %s holds an invalid element", p.first+skip+bad.Index/elements*step+1, s.name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// component decodes element c of each row.
func (s span) component(g group.Group, dst group.Points, c int) error {
	return s.decode(g, dst, 1, c, 1)
}

// weighRows returns the sum of k[i]·components[c]·(element c of row first+i). It
// leaves out the elements past the end of components.
func (p *Params) weighRows(ctx context.Context, list *reader, first int, k, components vector) (group.Element, error) {
	rows, err := list.span(ctx, first, first+len(k))
	if err != nil {
		return group.Element{}, err
	}
	sums := make([]group.Element, len(components))
	err = parallel.Ranges(len(sums), 1, func(c, _ int) error {
		points, giveBack := p.borrow(len(k))
		defer giveBack()
		if err := rows.component(p.g, points, c); err != nil {
			return err
		}
		sums[c] = multiMul(p.g, k, points)
		return nil
	})
	return weighted(p.g, components, sums...), err
}

// borrow returns n points of any value, for use until giveBack is called.
func (p *Params) borrow(n int) (points group.Points, giveBack func()) {
	room, _ := p.shared.scratch.Get().(group.Points)
	if room == nil || room.Len() < n {
		room = p.g.NewPoints(n + n/64) // Blocks of one list differ a little in length.
	}
	return room.Slice(0, n), func() { p.shared.scratch.Put(room) }
}
