package chunk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// ErrMalformed marks a blob whose chunks do not have the sizes that its name promises.
var ErrMalformed = errors.New("malformed blob")

// Source is where a Reader finds chunks: a Folder, a Store or a relay.Swarm.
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

// NewWriterLike starts a blob that is laid out as another is.
func NewWriterLike(sink Sink, other election.Blob) *Writer { return &Writer{sink: sink, blob: other} }

// Write appends to the blob. It need not be given whole rows.
func (w *Writer) Write(data []byte) (int, error) {
	full := w.blob.ChunkRows() * w.blob.RowSize
	for rest := data; len(rest) > 0; {
		n := min(len(rest), full-len(w.pending))
		w.pending = append(w.pending, rest[:n]...)
		rest = rest[n:]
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
	for _, data := range w.blob.Layout().Cut(w.pending) {
		h, err := w.sink(data)
		if err != nil {
			return err
		}
		w.hashes = append(w.hashes, h)
	}
	w.pending = w.pending[:0]
	return nil
}

// Hashes names the chunks that are written so far.
func (w *Writer) Hashes() []election.Hash { return slices.Clip(w.hashes) }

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
	w.pending = nil
	blob, err := WriteIndex(w.sink, w.size/w.blob.RowSize, w.blob.RowSize, w.hashes)
	blob.ByColumn = w.blob.ByColumn
	return blob, err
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

// Reader reads one blob. Its methods may be called concurrently.
type Reader struct {
	Blob election.Blob
	// Hashes names the blob's chunks of data, in order.
	Hashes []election.Hash
	src    Source
}

// Open reads a blob's index. A Wanter then starts to fetch the whole blob, and
// goes on until it has it or ctx ends.
func Open(ctx context.Context, src Source, b election.Blob) (*Reader, error) {
	r, err := ReadIndex(ctx, src, b)
	if w, ok := src.(Wanter); ok && err == nil {
		w.Want(ctx, r.Hashes...)
	}
	return r, err
}

// ReadIndex is Open, and fetches nothing ahead.
func ReadIndex(ctx context.Context, src Source, b election.Blob) (*Reader, error) {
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
	return r, nil
}

// Wanter is a Source that can fetch chunks ahead if it is told which will be read.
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

// Columns names the chunks of columns lo to hi-1, one column after another.
func (r *Reader) Columns(lo, hi int) (hashes []election.Hash) {
	layout := r.Blob.Layout()
	for column := lo; column < hi; column++ {
		for block := range layout.Blocks() {
			hashes = append(hashes, r.Hashes[layout.ChunkAt(block, column)])
		}
	}
	return hashes
}

func (r *Reader) checkSize(i, size int) error {
	layout := r.Blob.Layout()
	if want, cell := layout.ChunkLength(i), layout.CellSize(); size != want {
		return fmt.Errorf("%w: chunk %s has %d bytes for %d rows of %d", ErrMalformed, r.Hashes[i], size, want/cell, cell)
	}
	return nil
}

// Stream gives use a blob's rows in order, a block at a time.
func Stream(ctx context.Context, src Source, b election.Blob, use func(rows []byte)) error {
	r, err := Open(ctx, src, b)
	if err != nil {
		return err
	}
	layout := b.Layout()
	atOnce := max(1, 16/layout.Columns()) * layout.Columns()
	for first := 0; first < len(r.Hashes); first += atOnce {
		chunks := make([][]byte, min(atOnce, len(r.Hashes)-first))
		err := parallel.Ranges(len(chunks), 1, func(i, _ int) (err error) {
			chunks[i], err = r.Chunk(ctx, first+i)
			return err
		})
		if err != nil {
			return err
		}
		for block := range slices.Chunk(chunks, layout.Columns()) {
			use(layout.Join(block))
		}
	}
	return nil
}

// Named returns the hashes of all the chunks of some blobs, without repeats. For a
// malformed blob it returns only the index, which is enough to show the fault.
func Named(ctx context.Context, src Source, blobs []election.Blob) (hashes []election.Hash, err error) {
	for _, b := range blobs {
		hashes = append(hashes, b.Index)
		r, err := Open(ctx, src, b)
		if errors.Is(err, ErrMalformed) {
			continue
		} else if err != nil {
			return nil, err
		}
		hashes = append(hashes, r.Hashes...)
	}
	slices.SortFunc(hashes, func(a, b election.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes), nil
}
