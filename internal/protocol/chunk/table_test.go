package chunk_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
)

const tableRow = 33

// refetching is a store whose missing chunks come from another.
type refetching struct {
	*chunk.Store
	other *chunk.Store
}

func (r refetching) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := r.Store.Get(ctx, h)
	if errors.Is(err, chunk.ErrMissing) {
		return r.other.Get(ctx, h)
	}
	return data, err
}

type tables struct {
	refetching
	data   []byte
	blob   election.Blob
	tables []*chunk.Table
}

func newTables(t testing.TB, rows int) *tables {
	x := &tables{refetching: refetching{must(chunk.OpenStore(t.TempDir())), must(chunk.OpenStore(t.TempDir()))}, data: noise(1, rows*tableRow)}
	x.blob = must(chunktest.Write(x.Put, tableRow, x.data))
	err := chunk.StreamTables(t.Context(), x.refetching, x.blob, func(_ []byte, table *chunk.Table) { x.tables = append(x.tables, table) })
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func (x *tables) read(row int, start []byte) error {
	return x.tables[row/x.blob.ChunkRows()].ReadRow(row%x.blob.ChunkRows(), start)
}

func (x *tables) firstFile(t *testing.T) string {
	return x.Path(must(chunk.ReadIndex(t.Context(), x.Store, x.blob)).Hashes[0])
}

// A table gives the rows that were loaded, whatever happens to its file.
func TestTableOutlastsDamage(t *testing.T) {
	harms := map[string]func(path string) error{
		"none":    func(string) error { return nil },
		"cut":     func(path string) error { return os.Truncate(path, 5000) },
		"deleted": os.Remove,
		"flipped": func(path string) error {
			data := must(os.ReadFile(path))
			data[len(data)-2] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	}
	tryEach := func(t *testing.T) {
		for name, harm := range harms {
			x := newTables(t, 35_001)
			must(chunktest.Write(x.other.Put, tableRow, x.data))
			must(0, harm(x.firstFile(t)))
			for row := range x.blob.Rows {
				var key [32]byte
				err := x.read(row, key[:])
				if err != nil || !bytes.HasPrefix(x.data[row*tableRow:], key[:]) {
					t.Fatalf("%s: row %d is %x: %v", name, row, key, err)
				}
			}
			if x.tables[1].InMemory() || name == "none" && x.tables[0].InMemory() {
				t.Errorf("%s: an undamaged chunk is in memory", name)
			}
		}
	}
	t.Run("kept open", tryEach)
	chunk.KeepNoneOpen(t)
	t.Run("opened for each read", tryEach)
}

func TestTableFailsUntilThereIsACopy(t *testing.T) {
	x := newTables(t, 3000)
	must(0, os.Truncate(x.firstFile(t), 0))
	var key [32]byte
	if err := x.read(0, key[:]); !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("without any copy it gave %x, %v", key, err)
	}
	must(chunktest.Write(x.other.Put, tableRow, x.data))
	if err := x.read(0, key[:]); err != nil || !bytes.HasPrefix(x.data, key[:]) {
		t.Errorf("with a copy it gave %x, %v", key, err)
	}
}

// BenchmarkTable reads random rows of a roll of 6 million from the kernel's cache.
func BenchmarkTable(b *testing.B) {
	run := func(b *testing.B) {
		x, key := newTables(b, 6_000_000), make([]byte, 32)
		for b.Loop() {
			must(0, x.read(rand.IntN(x.blob.Rows), key))
		}
	}
	b.Run("kept open", run)
	chunk.KeepNoneOpen(b)
	b.Run("opened for each read", run)
}
