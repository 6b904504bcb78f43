package chunk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

const (
	// tagRows is how many rows share a tag, and so are read together.
	tagRows = 32
	// leastFiled is the size of the smallest chunk that a Table leaves on the disk.
	leastFiled = 64 << 10
	// mendTimeout is how long a Table waits for another copy of a chunk whose file is damaged.
	mendTimeout = time.Minute
)

// A Filer is a Source that keeps its chunks in files.
type Filer interface {
	// Path says where a chunk that Get has returned should be. Nothing there is trusted.
	Path(election.Hash) string
}

// A Table gives single rows of one chunk from that chunk's file. Its memory holds only a tag for every few rows, against
// which it checks each read. If there is no file, or the file has changed, it keeps the whole chunk in memory instead.
// It implements election.StoredRows.
type Table struct {
	src           Source
	hash          election.Hash
	size, rowSize int

	path string
	tags []tag

	mending sync.Mutex
	held    atomic.Value // nil, or the chunk's bytes
}

// StreamTables is Stream for a blob of whole rows, and gives a Table with each chunk.
func StreamTables(ctx context.Context, src Source, b election.Blob, use func(rows []byte, table *Table)) error {
	r, err := Open(ctx, src, b)
	if err != nil {
		return err
	}
	atOnce := max(16, 4*parallel.Cores())
	for first := 0; first < len(r.Hashes); first += atOnce {
		chunks := make([][]byte, min(atOnce, len(r.Hashes)-first))
		tables := make([]*Table, len(chunks))
		err := parallel.Ranges(len(chunks), 1, func(i, _ int) (err error) {
			chunks[i], err = r.Chunk(ctx, first+i)
			if err == nil {
				tables[i] = newTable(src, r.Hashes[first+i], chunks[i], b.RowSize)
			}
			return err
		})
		if err != nil {
			return err
		}
		for i, rows := range chunks {
			use(rows, tables[i])
		}
	}
	return nil
}

func newTable(src Source, h election.Hash, data []byte, rowSize int) *Table {
	t := &Table{src: src, hash: h, size: len(data), rowSize: rowSize}
	if !t.findFile() {
		t.held.Store(data)
		return t
	}
	t.tags = make([]tag, 0, (len(data)/rowSize+tagRows-1)/tagRows)
	for rows := range slices.Chunk(data, tagRows*rowSize) {
		t.tags = append(t.tags, tagOf(rows))
	}
	return t
}

// findFile reports whether the chunk has a file that is worth using. The source may have been unable to store it.
func (t *Table) findFile() bool {
	filer, ok := t.src.(Filer)
	if !ok || t.size < leastFiled {
		return false
	}
	t.path = filer.Path(t.hash)
	return readAt(t.path, make([]byte, 1), int64(t.size-1)) == nil
}

// ReadRow fills start with the first bytes of row i.
func (t *Table) ReadRow(i int, start []byte) error {
	if t.held.Load() == nil && t.readFile(i, start) {
		return nil
	}
	data, err := t.whole()
	if err != nil {
		return err
	}
	copy(start, data[i*t.rowSize:])
	return nil
}

var rowBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readFile reports whether the file still holds the row. Every kind of failure has the same cure.
func (t *Table) readFile(i int, start []byte) bool {
	offset := i / tagRows * tagRows * t.rowSize
	size := min(tagRows*t.rowSize, t.size-offset)
	buffer := rowBuffers.Get().(*[]byte)
	defer rowBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	err := readAt(t.path, *buffer, int64(offset))
	if err != nil || tagOf(*buffer) != t.tags[i/tagRows] {
		return false
	}
	copy(start, (*buffer)[i%tagRows*t.rowSize:])
	return true
}

// whole returns the chunk from memory. It first asks the source for it if need be, which also mends the source's file.
func (t *Table) whole() ([]byte, error) {
	if data, ok := t.held.Load().([]byte); ok {
		return data, nil
	}
	// A table outlives the call that made it, and a state's checks have no context.
	ctx, cancel := context.WithTimeout(context.Background(), mendTimeout)
	defer cancel()
	t.mending.Lock()
	defer t.mending.Unlock()
	if data, ok := t.held.Load().([]byte); ok {
		return data, nil
	}
	data, err := t.src.Get(ctx, t.hash)
	if err != nil {
		return nil, err
	}
	t.held.Store(data)
	return data, nil
}
