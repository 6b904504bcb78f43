package chunk

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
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
	file *os.File // nil if it is opened for each read
	tags []tag

	mending sync.Mutex
	held    atomic.Value // nil, or the chunk's bytes
}

// keptOpen counts the files that tables keep open, which must leave room for the process's connections.
var keptOpen atomic.Int64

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

// findFile reports whether the chunk has a file that is worth using. The garbage collector closes one that is kept open.
func (t *Table) findFile() bool {
	filer, ok := t.src.(Filer)
	if !ok || t.size < leastFiled {
		return false
	}
	t.path = filer.Path(t.hash)
	file, err := durable.Open(t.path, os.O_RDONLY)
	if err != nil {
		return false // The source could not store it.
	}
	if keptOpen.Load() >= maxKeptOpen() {
		return file.Close() == nil
	}
	keptOpen.Add(1)
	runtime.AddCleanup(file, func(count *atomic.Int64) { count.Add(-1) }, &keptOpen)
	t.file = file
	return true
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
	err := t.readAt(*buffer, int64(offset))
	if err != nil || tagOf(*buffer) != t.tags[i/tagRows] {
		return false
	}
	copy(start, (*buffer)[i%tagRows*t.rowSize:])
	return true
}

func (t *Table) readAt(data []byte, offset int64) error {
	if t.file == nil {
		return readAt(t.path, data, offset)
	}
	_, err := t.file.ReadAt(data, offset)
	return err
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
