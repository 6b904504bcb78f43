package shuffling

import (
	"slices"
	"sync/atomic"

	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/election"
)

// minHalved is the size below which a list crosses a link faster than one more announcement does.
const minHalved = 256 << 10

// FirstHalf returns the shape of the blob that the first half of a list's columns make. It has the same chunks as
// those columns, under an index of its own. FirstHalf reports false for a list that is handed on whole.
func FirstHalf(list election.Blob) (election.Blob, bool) {
	layout := list.Layout()
	columns := (layout.Columns() + 1) / 2
	half := election.Blob{Rows: list.Rows, RowSize: columns * layout.CellSize(), ByColumn: true}
	return half, list.ByColumn && list.Size() >= minHalved
}

// part stores the index of the output's first columns, which have that shape and must be stored.
func (o *Output) part(shape election.Blob) (_ *Output, err error) {
	part := &Output{Store: o.Store, Blob: shape}
	for block := range slices.Chunk(o.Hashes, o.Blob.Layout().Columns()) {
		part.Hashes = append(part.Hashes, block[:shape.Layout().Columns()]...)
	}
	part.Blob.Index, err = part.writeIndex()
	return part, err
}

// halving returns the sink that calls put, and the task's HalfMade once the first half has been put.
// A shuffle gives out no chunk of a column until all those of the column before have been put.
func halving(t Task, output *Output, put shuffler.Sink) shuffler.Sink {
	shape, halved := FirstHalf(output.Blob)
	if !halved || t.HalfMade == nil {
		return put
	}
	var stored atomic.Int64
	return func(i int, data, roots []byte) error {
		err := put(i, data, roots)
		if err != nil {
			return err
		}
		chunks := int(stored.Add(1))
		if chunks != shape.Chunks() {
			return nil
		}
		half, err := output.part(shape)
		if err == nil {
			t.HalfMade(half)
		}
		return err
	}
}
