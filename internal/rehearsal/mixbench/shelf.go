package mixbench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"

	"hustings/internal/crypto/shuffle/lists"
)

// maxInMemory is the size of the longest list that the benchmark keeps in memory.
const maxInMemory = 512 << 20

// A shelf holds one list, and names it as the record does. Different chunks may be put at once.
type shelf struct {
	layout lists.Layout
	index  []byte
	// The chunks are in file, or else in memory.
	file   *os.File
	memory lists.Chunks
}

func newShelf(layout lists.Layout, inMemory int64) (_ *shelf, err error) {
	s := &shelf{layout: layout, index: make([]byte, layout.Chunks()*sha256.Size)}
	if s.Size() <= inMemory {
		s.memory = make(lists.Chunks, layout.Chunks())
		return s, nil
	}
	s.file, err = os.CreateTemp("", "hustings-bench-")
	return s, err
}

func (s *shelf) put(i int, data []byte) error {
	hash := sha256.Sum256(data)
	copy(s.index[i*sha256.Size:], hash[:])
	if s.file == nil {
		s.memory[i] = bytes.Clone(data)
		return nil
	}
	_, err := s.file.WriteAt(data, int64(i)*lists.ChunkSize)
	return err
}

func (s *shelf) digest() [sha256.Size]byte { return sha256.Sum256(s.index) }

// Size implements lists.List.
func (s *shelf) Size() int64 { return int64(s.layout.Rows) * int64(s.layout.RowSize) }

// Chunk implements lists.List.
func (s *shelf) Chunk(ctx context.Context, i int) ([]byte, error) {
	if s.file == nil {
		return s.memory.Chunk(ctx, i)
	}
	data := make([]byte, s.layout.ChunkLength(i))
	_, err := s.file.ReadAt(data, int64(i)*lists.ChunkSize)
	return data, err
}

// discard deletes the shelf's file, if there is a shelf and it has one.
func (s *shelf) discard() error {
	if s == nil || s.file == nil {
		return nil
	}
	return errors.Join(s.file.Close(), os.Remove(s.file.Name()))
}
