package shuffler

import (
	"context"
	"errors"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Columns is where a shuffle by column gets its input and leaves its output. Column c of a
// list is element c of each of its rows.
type Columns interface {
	// In returns column c of the input. It is called once for each column, in order. A chunk
	// of the column may be read many times, and must always be the same.
	In(ctx context.Context, c int) (lists.List, error)
	// Out is told that column c of the output is whole. Only that column of rows may leave
	// the mixer, and rows must not be kept.
	Out(c int, rows []byte) error
	// Taken is given each chunk of the input in its usual form, made of the very bytes that
	// were shuffled. It is called from many goroutines.
	Taken(chunk int, rows []byte) error
}

// ErrSeedUsed refuses a second input. Two outputs of one seed that differ in one column would
// show where every row went.
var ErrSeedUsed = errors.New("this seed has already been given an input")

// ShuffleColumns returns what Shuffle would, but takes the input one column at a time, so
// that the next mixer can start on one column while this mixer still waits for another.
//
// It gives out nothing of a column until all of that column has arrived and decoded.
// Otherwise whoever supplies it could hold back one row, and see which row of the output
// is missing. It stores no step, and the Shuffler takes no other input afterwards, even if
// this call fails.
func (s *Shuffler) ShuffleColumns(ctx context.Context, columns Columns, count int, work lists.Work) ([]byte, error) {
	if err := shuffle.CheckCount(count); err != nil {
		return nil, err
	}
	r, err := s.begin(count, true)
	if err != nil {
		return nil, err
	}
	j, inputs := work.Start(ctx), make([]*lists.Reader, s.Width()+1)
	for c := 0; c < len(inputs) && err == nil; c++ {
		var column lists.List
		if column, err = columns.In(ctx, c); err == nil {
			inputs[c], err = lists.NewReader(column, count, group.ElementSize, "S3", "input list")
		}
		if err == nil {
			err = j.Each(1/float64(len(inputs)), r.chunks(), func(chunk int) error { return r.takeColumn(ctx, inputs[:c+1], chunk, columns) })
		}
		if err == nil {
			err = columns.Out(c, r.output)
		}
	}
	return r.end(j, true, err)
}

// takeColumn re-encrypts and places the last of some columns, in the rows of one chunk.
func (r *run) takeColumn(ctx context.Context, inputs []*lists.Reader, chunk int, columns Columns) error {
	const element = group.ElementSize
	c, size, per := len(inputs)-1, r.RowSize(), lists.ChunkRows(r.RowSize())
	first, end := chunk*per, min((chunk+1)*per, r.count)
	taken, err := inputs[c].Rows(ctx, first, end)
	if err != nil {
		return err
	}
	in, factors, places := lists.BareSpan(first, taken, element, "S3", "input list"), r.takeFactors(chunk, c), r.places(r.count)[first:end]
	err = parallel.Ranges(end-first, vec.PointBlock, func(lo, hi int) error {
		var pads group.Points
		if factors != nil && factors.Len() >= end-first {
			pads = factors.Slice(lo, hi)
		} else {
			pads = r.Group.NewPoints(hi - lo)
			r.tables.Table(c).MulVarTime(pads, r.randomness(first+lo, first+hi))
		}
		encoded := make([]byte, (hi-lo)*element)
		if err := r.pad(encoded, in.Part(lo, hi), 0, c, pads, r.keptInput, r.keptOutput); err != nil {
			return err
		}
		for i, place := range places[lo:hi] {
			*(*[element]byte)(r.output[int(place)*size+c*element:]) = [element]byte(encoded[i*element:])
		}
		return nil
	})
	if err != nil || c < r.Width() {
		return err
	}
	rows := make([]byte, (end-first)*size)
	for c, column := range inputs {
		if taken, err = column.Rows(ctx, first, end); err != nil {
			return err
		}
		lists.SetComponent(rows, size, c, taken)
	}
	if r.keptInput != nil {
		r.keptInput.Chunks[chunk] = lists.FingerprintOf(rows)
	}
	return columns.Taken(chunk, rows)
}

// takeFactors removes and returns the factors that were prepared for one column of a chunk, if any.
func (s *Shuffler) takeFactors(chunk, c int) (factors group.Points) {
	s.factorsMu.Lock()
	defer s.factorsMu.Unlock()
	if prepared := s.factors[chunk]; prepared != nil {
		factors, prepared[c] = prepared[c], nil
	}
	return factors
}

func gatherColumn(column, rows []byte, rowSize, c int) []byte {
	const element = group.ElementSize
	parallel.Do(len(rows)/rowSize, vec.ScalarBlock, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			*(*[element]byte)(column[i*element:]) = [element]byte(rows[i*rowSize+c*element:])
		}
	})
	return column
}
