package chunk_test

import (
	"context"
	"testing"

	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
)

// anyChunks is a blob's author, who may name any index and put anything in its chunks.
type anyChunks struct{ index, data []byte }

func (a anyChunks) Get(_ context.Context, h election.Hash) ([]byte, error) {
	if h == (election.Hash{1}) {
		return a.index, nil
	}
	return a.data, nil
}

func FuzzBlob(f *testing.F) {
	f.Add(2, 3, make([]byte, 32), []byte("abcdef"))
	f.Add(0, 1, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, rows, rowSize int, index, data []byte) {
		all, err := chunktest.ReadAll(t.Context(), anyChunks{index, data}, election.Blob{Rows: rows, RowSize: rowSize, Index: election.Hash{1}})
		if err == nil && len(all) != rows*rowSize {
			t.Fatalf("%d bytes for %d rows of %d", len(all), rows, rowSize)
		}
	})
}
