package logstore

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
)

// ErrRange means that the log does not reach as far as was asked.
var ErrRange = errors.New("the log is not that long")

// Entries returns the entries in [lo, hi).
func (s *Store) Entries(lo, hi int64) ([][]byte, error) {
	entries, _, err := s.read(lo, hi)
	return entries, err
}

// read returns the entries in [lo, hi) and their leaf hashes. It reads the
// whole groups around them, in order to compare those with the tree.
func (s *Store) read(lo, hi int64) ([][]byte, []tlog.Hash, error) {
	s.reading.RLock()
	defer s.reading.RUnlock()
	first := lo / groupSize * groupSize
	span, err := s.locate(first, hi)
	if err != nil || lo > hi || lo < 0 {
		return nil, nil, fmt.Errorf("entries %d to %d: %w", lo, hi, ErrRange)
	}
	if _, err := s.file.ReadAt(span.data[:span.inFile], entriesOffset+span.offset); errors.Is(err, io.EOF) {
		return nil, nil, fmt.Errorf("%w: it ends before entry %d", ErrDamaged, hi)
	} else if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	entries, rest := record.SplitBundle(span.data, span.entries)
	if len(entries) != span.entries || len(rest) != 0 {
		return nil, nil, fmt.Errorf("%w between entries %d and %d", ErrDamaged, first, hi)
	}
	leaves := HashLeaves(entries)
	for g, root := range groupRoots(leaves) {
		if root != span.hashes[g] {
			return nil, nil, fmt.Errorf("%w near entry %d", ErrDamaged, first+int64(g)*groupSize)
		}
	}
	return entries[lo-first : hi-first], leaves[lo-first : hi-first], nil
}

// A span is a run of groups, of which the last may be unfinished.
type span struct {
	entries int
	hashes  []tlog.Hash // of each group
	offset  int64
	data    []byte // the first inFile bytes are yet to be read
	inFile  int64
}

// locate returns the span from the group that starts at entry lo up to the one that holds entry hi-1.
func (s *Store) locate(lo, hi int64) (span, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if lo < 0 || lo > hi || hi > s.tree.size() {
		return span{}, ErrRange
	}
	from, to := lo/groupSize, (hi+groupSize-1)/groupSize
	sp := span{offset: s.starts[from], entries: int(min(to*groupSize, s.tree.size()) - lo)}
	finished := min(to, s.tree.groups())
	if from < finished {
		sp.hashes = append(sp.hashes, s.tree.levels[0][from:finished]...)
	}
	end := s.starts[finished]
	if to > finished {
		sp.hashes = append(sp.hashes, Root(s.tree.tail))
		end = s.written + int64(len(s.buffer))
	}
	sp.data = make([]byte, end-sp.offset)
	sp.inFile = max(0, min(end, s.written)-sp.offset)
	if end > s.written {
		copy(sp.data[sp.inFile:], s.buffer[sp.offset+sp.inFile-s.written:])
	}
	return sp, nil
}

// Tile returns the content of a C2SP tile of any width. Level -1 is an entry bundle.
func (s *Store) Tile(t tlog.Tile) ([]byte, error) {
	if !Covers(s.Size(), t) {
		return nil, ErrRange
	}
	lo := t.N << record.TileHeight
	hi := lo + int64(t.W)
	if t.L > 0 {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return JoinHashes(s.tree.levels[t.L*record.TileHeight-groupHeight][lo:hi]), nil
	}
	entries, leaves, err := s.read(lo, hi)
	if err != nil {
		return nil, err
	}
	if t.L == 0 {
		return JoinHashes(leaves), nil
	}
	size := 0
	for _, entry := range entries {
		size += lengthSize + len(entry)
	}
	return record.AppendBundle(make([]byte, 0, size), entries...), nil
}

// Covers reports whether a log of the given size holds all of a tile.
func Covers(size int64, t tlog.Tile) bool {
	if t.H != record.TileHeight || t.L < -1 || t.L > 63/record.TileHeight || t.N < 0 || t.W < 1 || t.W > 1<<record.TileHeight {
		return false
	}
	hashes := size >> (max(t.L, 0) * record.TileHeight)
	return t.N <= hashes>>record.TileHeight && t.N<<record.TileHeight+int64(t.W) <= hashes
}

// JoinHashes returns the bytes of a tile of hashes.
func JoinHashes(hashes []tlog.Hash) []byte {
	data := make([]byte, 0, len(hashes)*tlog.HashSize)
	for i := range hashes {
		data = append(data, hashes[i][:]...)
	}
	return data
}
