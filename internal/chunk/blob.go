package chunk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/election"
	"hustings/internal/parallel"
)

// ErrMalformed marks a blob whose chunks do not have the sizes that its name promises.
var ErrMalformed = errors.New("malformed blob")

// Source is where a Reader finds chunks: a Folder, a Store or a Swarm.
type Source interface {
	// Get returns the chunk with the given hash, checked against it.
	Get(ctx context.Context, h election.Hash) ([]byte, error)
}

// Sink takes one chunk and returns its hash. It must not keep data.
// Store.Put, Store.Offer and Discard are sinks.
type Sink func(data []byte) (election.Hash, error)

// Discard is the Sink for a caller who needs only a blob's name.
func Discard(data []byte) (election.Hash, error) { return sha256.Sum256(data), nil }

// Writer cuts a stream of rows into chunks.
type Writer struct {
	sink    Sink
	blob    election.Blob
	size    int
	pending []byte
	hashes  []election.Hash
}

// NewWriter starts a blob whose rows have rowSize bytes.
func NewWriter(sink Sink, rowSize int) *Writer {
	return &Writer{sink: sink, blob: election.Blob{RowSize: rowSize}}
}

// Write appends to the blob. It need not be given whole rows.
func (w *Writer) Write(data []byte) (int, error) {
	full := w.blob.ChunkRows() * w.blob.RowSize
	for rest := data; len(rest) > 0; {
		n := min(len(rest), full-len(w.pending))
		w.pending, rest = append(w.pending, rest[:n]...), rest[n:]
		if len(w.pending) == full {
			if err := w.flush(); err != nil {
				return 0, err
			}
		}
	}
	w.size += len(data)
	return len(data), nil
}

func (w *Writer) flush() error {
	h, err := w.sink(w.pending)
	w.hashes, w.pending = append(w.hashes, h), w.pending[:0]
	return err
}

// Finish writes the last chunk and the index, and returns the blob's name.
func (w *Writer) Finish() (election.Blob, error) {
	if w.size%w.blob.RowSize != 0 {
		return election.Blob{}, fmt.Errorf("%d bytes are not whole rows of %d", w.size, w.blob.RowSize)
	}
	if len(w.pending) > 0 {
		if err := w.flush(); err != nil {
			return election.Blob{}, err
		}
	}
	return WriteIndex(w.sink, w.size/w.blob.RowSize, w.blob.RowSize, w.hashes)
}

// Write stores data as one blob.
func Write(sink Sink, rowSize int, data []byte) (election.Blob, error) {
	w := NewWriter(sink, rowSize)
	if _, err := w.Write(data); err != nil {
		return election.Blob{}, err
	}
	return w.Finish()
}

// WriteIndex ends a blob whose chunks the caller has cut and stored itself.
func WriteIndex(sink Sink, rows, rowSize int, hashes []election.Hash) (election.Blob, error) {
	if len(hashes)*sha256.Size > election.MaxIndexSize {
		return election.Blob{}, fmt.Errorf("%d rows of %d bytes are too many for one blob", rows, rowSize)
	}
	index := make([]byte, 0, len(hashes)*sha256.Size)
	for _, h := range hashes {
		index = append(index, h[:]...)
	}
	h, err := sink(index)
	return election.Blob{Rows: rows, RowSize: rowSize, Index: h}, err
}

// Span returns the rows [lo, hi) that chunk i of a blob holds.
func Span(b election.Blob, i int) (lo, hi int) {
	lo = i * b.ChunkRows()
	return lo, min(lo+b.ChunkRows(), b.Rows)
}

// Reader reads one blob. Its methods may be called concurrently.
type Reader struct {
	Blob election.Blob
	// Hashes names the blob's chunks of data, in order.
	Hashes []election.Hash
	src    Source
}

// Open reads a blob's index. A Swarm then starts to fetch the whole blob, and
// goes on until it has it or ctx ends.
func Open(ctx context.Context, src Source, b election.Blob) (*Reader, error) {
	const mostChunks = election.MaxIndexSize / sha256.Size
	if b.RowSize < 1 || b.RowSize > election.ChunkSize || b.Rows < 0 ||
		int64(b.Rows) > int64(mostChunks)*int64(b.ChunkRows()) {
		return nil, fmt.Errorf("%w: %d rows of %d bytes", ErrMalformed, b.Rows, b.RowSize)
	}
	index, err := src.Get(ctx, b.Index)
	if err != nil {
		return nil, err
	}
	if len(index) != b.Chunks()*sha256.Size {
		return nil, fmt.Errorf("%w: index %s has %d bytes for %d chunks", ErrMalformed, b.Index, len(index), b.Chunks())
	}
	r := &Reader{Blob: b, src: src, Hashes: make([]election.Hash, 0, b.Chunks())}
	for h := range slices.Chunk(index, sha256.Size) {
		r.Hashes = append(r.Hashes, election.Hash(h))
	}
	if w, ok := src.(Wanter); ok {
		w.Want(ctx, r.Hashes...)
	}
	return r, nil
}

// Wanter is a Source that gains from knowing what will be read.
type Wanter interface {
	Want(ctx context.Context, hashes ...election.Hash)
}

// Chunk returns chunk i of the blob's data.
func (r *Reader) Chunk(ctx context.Context, i int) ([]byte, error) {
	data, err := r.src.Get(ctx, r.Hashes[i])
	if err != nil {
		return nil, err
	}
	return data, r.checkSize(i, len(data))
}

func (r *Reader) checkSize(i, size int) error {
	if lo, hi := Span(r.Blob, i); size != (hi-lo)*r.Blob.RowSize {
		return fmt.Errorf("%w: chunk %s has %d bytes for %d rows of %d", ErrMalformed, r.Hashes[i], size, hi-lo, r.Blob.RowSize)
	}
	return nil
}

// Rows returns rows [lo, hi). It reads and hashes every chunk that they touch,
// so ranges should be long or follow the chunks.
func (r *Reader) Rows(ctx context.Context, lo, hi int) ([]byte, error) {
	if lo < 0 || lo > hi || hi > r.Blob.Rows {
		return nil, fmt.Errorf("rows %d to %d lie outside a blob of %d", lo, hi, r.Blob.Rows)
	}
	var out []byte
	size := r.Blob.RowSize
	for at := lo; at < hi; {
		i := at / r.Blob.ChunkRows()
		data, err := r.Chunk(ctx, i)
		if err != nil {
			return nil, err
		}
		first, end := Span(r.Blob, i)
		end = min(end, hi)
		data, at = data[(at-first)*size:(end-first)*size], end
		if out == nil {
			out = slices.Grow(data, (hi-end)*size)
		} else {
			out = append(out, data...)
		}
	}
	return out, nil
}

// Each calls f on every chunk, with the number of its first row, on all cores.
func (r *Reader) Each(ctx context.Context, f func(firstRow int, data []byte) error) error {
	return parallel.Ranges(len(r.Hashes), 1, func(i, _ int) error {
		data, err := r.Chunk(ctx, i)
		if err != nil {
			return err
		}
		return f(i*r.Blob.ChunkRows(), data)
	})
}

// ReadAll returns a whole blob. The caller must have checked that it is small enough.
func ReadAll(ctx context.Context, src Source, b election.Blob) ([]byte, error) {
	r, err := Open(ctx, src, b)
	if err != nil {
		return nil, err
	}
	return r.Rows(ctx, 0, b.Rows)
}
