package shuffler

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Sink takes chunk i of an output, and the roots that decode it or nil. It is called from many
// goroutines. It may keep the roots, and must not keep the chunk.
type Sink func(i int, chunk, roots []byte) error

// ShuffleTo gives put the shuffled list of count ciphertexts, one column after another, and
// holds only one column at a time. It re-encrypts each chunk as it arrives and puts the rows
// in their places, so a column is ready as soon as its last chunk is in. A malformed input
// gives a *CheckError.
func (s *Shuffler) ShuffleTo(ctx context.Context, input lists.List, count int, put Sink, work lists.Work) error {
	if err := shuffle.CheckCount(count); err != nil {
		return err
	}
	in, err := s.Layout(count).Reader(input, "S3", "input list")
	if err != nil {
		return err
	}
	go s.places(count) // The permutation is drawn while the first chunk is on its way.
	layout := s.Layout(count)
	r := &run{Shuffler: s, in: in, layout: layout, output: s.tables.column(count * layout.CellSize())}
	j := work.Start(ctx)
	for column := range r.layout.Columns() {
		err = r.shuffleColumn(j, column)
		if err == nil {
			err = r.giveColumn(column, put)
		}
		if err != nil {
			return err
		}
	}
	j.Finish()
	return nil
}

// Shuffle is ShuffleTo for a caller who wants all the rows of the output in memory.
func (s *Shuffler) Shuffle(ctx context.Context, input lists.List, count int, work lists.Work) ([]byte, error) {
	if err := shuffle.CheckCount(count); err != nil {
		return nil, err
	}
	output := make(lists.Chunks, s.Layout(count).Chunks())
	err := s.ShuffleTo(ctx, input, count, func(i int, chunk, _ []byte) error {
		output[i] = bytes.Clone(chunk)
		return nil
	}, work)
	if err != nil {
		return nil, err
	}
	return s.Layout(count).Join(output), nil
}

// run is a shuffle in progress.
type run struct {
	*Shuffler
	in     *lists.Reader
	layout lists.Layout
	// output is the column that is being made, and roots lies as it does. rooted counts the rows that have theirs.
	output, roots []byte
	rooted        atomic.Int64
}

// shuffleColumn makes one column of the output. Each chunk of the input is a stored step.
func (r *run) shuffleColumn(j *lists.Job, column int) error {
	r.roots = r.tables.column(len(r.output))
	r.rooted.Store(0)
	return j.Each(1/float64(r.layout.Columns()), r.layout.Blocks(), func(block int) error {
		i := r.layout.ChunkAt(block, column)
		chunk, err := r.in.Chunk(j.Ctx, i)
		if err != nil {
			return err
		}
		var roots []byte // A stored step has none.
		fresh, err := j.Step(r.secret, fmt.Sprint("shuffle-", i), chunk, func() (fresh []byte, err error) {
			fresh, roots, err = r.reencrypt(r.in.SpanOf(i, chunk), column, len(chunk)/r.layout.CellSize())
			return fresh, err
		})
		if err != nil {
			return err
		}
		r.scatter(r.output, fresh, block)
		r.scatter(r.roots, roots, block)
		r.rooted.Add(int64(len(roots) / r.layout.CellSize()))
		return nil
	})
}

// scatter puts the cells of one block of the input in their places in a column.
func (r *run) scatter(column, cells []byte, block int) {
	size := r.layout.CellSize()
	places := r.places(r.layout.Rows)[block*r.layout.ChunkRows():][:len(cells)/size]
	// Each write misses the cache. With no call in the loop, many of those misses overlap.
	for at := 0; at < size; at += group.ElementSize {
		for row, place := range places {
			element := group.Element(cells[row*size+at:])
			*(*group.Element)(column[int(place)*size+at:]) = element
		}
	}
}

// giveColumn gives put the chunks of a finished column, on every core.
func (r *run) giveColumn(column int, put Sink) error {
	stride := r.layout.ChunkRows() * r.layout.CellSize()
	return parallel.Ranges(len(r.output), stride, func(lo, hi int) error {
		var roots []byte
		if r.rooted.Load() == int64(r.layout.Rows) {
			roots = r.roots[lo:hi]
		}
		return put(r.layout.ChunkAt(lo/stride, column), r.output[lo:hi], roots)
	})
}

// reencrypt adds Enc(0; r) to so many rows of one column of the input. It also returns their roots, or nil.
func (r *run) reencrypt(in lists.Span, column, rows int) (fresh, roots []byte, err error) {
	cell := r.layout.CellSize()
	fresh = make([]byte, rows*cell)
	roots = make([]byte, rows*cell)
	var rootless atomic.Bool
	err = parallel.Ranges(rows, vec.PointBlock, func(first, end int) error {
		part := in.Part(first, end)
		randomness := r.randomness(part.First, part.First+end-first)
		for within, c := range r.layout.Elements(column) {
			err := part.Visit(1, c, 1, func(lo, hi int, encoded, known []byte) error {
				from, to := (first+lo)*cell, (first+hi)*cell
				sums, found := fresh[from:to], roots[from:to]
				if !r.layout.ByColumn {
					sums = make([]byte, len(encoded))
					found = make([]byte, len(encoded))
					defer lists.SetComponent(fresh[from:to], cell, within, sums)
					defer lists.SetComponent(roots[from:to], cell, within, found)
				}
				rooted, err := r.Group.TranslateVarTime(sums, found, encoded, known, r.tables.key.Table(c), randomness[lo:hi])
				if !rooted {
					rootless.Store(true)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if rootless.Load() {
		return fresh, nil, err
	}
	return fresh, roots, err
}
