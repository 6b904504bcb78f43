package logstore

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// An index spares a start the reading of the log. For each group of entries it holds their root, and their length in four bytes.
const indexItemSize = tlog.HashSize + 4

// scrubStep is how many entries Scrub reads at once.
const scrubStep = 1 << 15

// Index returns what the index gains as the log grows from one size to another, which must be committed.
func (s *Store) Index(from, to int64) []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var index []byte
	for g := from / groupSize; g < to/groupSize; g++ {
		index = append(index, s.tree.levels[0][g][:]...)
		index = binary.BigEndian.AppendUint32(index, uint32(s.starts[g+1]-s.starts[g]))
	}
	return index
}

// takeIndex gives an empty store the groups of an index that lie within all of the slots' commits.
// The caller must still find that the tree has the root of one of them.
func (s *Store) takeIndex(index []byte, slots []slot) error {
	groups := int64(len(index) / indexItemSize)
	for _, slot := range slots {
		groups = min(groups, slot.N/groupSize)
	}
	if groups == 0 {
		return nil
	}
	for item := range slices.Chunk(index[:groups*indexItemSize], indexItemSize) {
		s.tree.addGroup(tlog.Hash(item))
		s.written += int64(min(binary.BigEndian.Uint32(item[tlog.HashSize:]), maxGroupLength))
		s.starts = append(s.starts, s.written)
	}
	s.unread.Store(s.tree.size())
	_, _, err := s.read(s.tree.size()-1, s.tree.size()) // This shows that the file is long enough.
	return err
}

// Unread is the number of entries, at the start of the log, that an index stood in for and that Scrub has not read yet.
func (s *Store) Unread() int64 { return s.unread.Load() }

// Scrub reads those entries, and fails with ErrDamaged unless the file holds them all.
func (s *Store) Scrub(ctx context.Context) error {
	end := s.Unread()
	for from := int64(0); from < end; from += scrubStep {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		_, _, err := s.read(from, min(from+scrubStep, end))
		if err != nil {
			return err
		}
	}
	s.unread.Store(0)
	return nil
}
