// Package logstore keeps a replica's copy of the public log.
//
// The log is one file: a header, two commit slots, then the entries, each
// behind a two-byte length as in a C2SP entry bundle. No hash is stored but the
// root in each slot. Memory holds the Merkle tree from groups of 16 entries
// upwards, about 5 bytes an entry, and the rest is recomputed when it is read.
//
//  1. Append touches only memory, so a slow disk delays Commit and nothing else.
//  2. After a crash, Open returns the log and mark of the last Commit that
//     returned, or of the one in progress, never a mixture.
//  3. Every byte that leaves the store has just been hashed and compared with
//     the tree in memory. A file that has changed gives ErrDamaged.
package logstore

import (
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
	"hustings/internal/util/parallel"
)

// lengthSize is the size of the length before each entry.
const lengthSize = 2

// maxGroupLength is the most bytes that a group of entries can take.
const maxGroupLength = groupSize * (lengthSize + math.MaxUint16)

// ErrDamaged means that the file no longer holds what was committed to it.
var ErrDamaged = errors.New("the log file is damaged")

// file is the part of os.File that a Store uses.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
}

// A Store is an open log. One goroutine at a time may call Append and
// Truncate; the other methods may be called from any goroutine.
type Store struct {
	file   file
	unread atomic.Int64

	writing  sync.Mutex // held while the file changes; taken before mu
	sequence uint64     // of the newest slot
	failure  error      // a failed write leaves the file in doubt, so none may follow

	reading sync.RWMutex // held by each read, so that none spans a cut; taken before mu

	mu        sync.RWMutex
	tree      tree
	starts    []int64 // where each group of entries starts, the unfinished one included
	written   int64   // how many bytes of entries are in the file
	buffer    []byte  // the bytes after those
	committed Commit
}

// A Commit is a durable state of the log.
type Commit struct {
	tlog.Tree
	// Mark is the caller's own, stored atomically with the tree.
	Mark Mark
}

// A Mark says how far the replica had come when it made a commit.
type Mark struct {
	// Index and Term say which batches the log reflects. Package ledger gives them their meaning.
	Index, Term uint64
	// The replica has not yet itself checked the entries in [UncheckedFrom, UncheckedTo).
	UncheckedFrom, UncheckedTo int64
}

// Committed returns the last commit.
func (s *Store) Committed() Commit {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.committed
}

// Size returns the number of entries appended, durable or not.
func (s *Store) Size() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.tree.size()
}

// Append adds entries of at most 65,535 bytes each, and returns the new tree.
func (s *Store) Append(entries [][]byte) tlog.Tree {
	leaves := HashLeaves(entries)
	s.mu.Lock()
	defer s.mu.Unlock()
	end := s.written + int64(len(s.buffer))
	s.index(entries, leaves, end)
	s.buffer = record.AppendBundle(s.buffer, entries...)
	return s.tree.head()
}

// index adds to the tree the entries that lie from offset on, and returns their end.
func (s *Store) index(entries [][]byte, leaves []tlog.Hash, offset int64) int64 {
	size := s.tree.size()
	for _, entry := range entries {
		offset += int64(lengthSize + len(entry))
		size++
		if size%groupSize == 0 {
			s.starts = append(s.starts, offset)
		}
	}
	s.tree.add(leaves)
	return offset
}

// HashLeaves returns the leaf hash of each entry.
func HashLeaves(entries [][]byte) []tlog.Hash {
	leaves := make([]tlog.Hash, len(entries))
	parallel.Do(len(entries), 2048, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			leaves[i] = tlog.RecordHash(entries[i])
		}
	})
	return leaves
}

// Flush moves the appended entries from memory to the file, without committing them.
func (s *Store) Flush() error {
	return s.write(s.flush)
}

// Commit makes durable a tree that Append returned, with one sync for any
// number of appends. After an error the store takes no more writes.
func (s *Store) Commit(c Commit) error {
	return s.write(func() error {
		if err := s.flush(); err != nil {
			return err
		}
		// The slot may reach the disk before the entries do. Its root then
		// fails to match, and Open falls back on the other slot.
		next := slot{Sequence: s.sequence + 1, Commit: c}
		if _, err := s.file.WriteAt(next.encode(), next.offset()); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
		s.sequence = next.Sequence
		s.mu.Lock()
		defer s.mu.Unlock()
		s.committed = c
		return nil
	})
}

// Truncate drops the entries from size on, none of which may be committed.
func (s *Store) Truncate(size int64) error {
	return s.write(func() error {
		if err := s.flush(); err != nil {
			return err
		}
		if err := s.cut(size); err != nil {
			return err
		}
		return s.file.Truncate(entriesOffset + s.written)
	})
}

// cut forgets the entries from size on. The buffer must be empty.
func (s *Store) cut(size int64) error {
	group := size / groupSize
	kept, err := s.Entries(group*groupSize, size)
	if err != nil {
		return err
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tree.keepGroups(group)
	s.starts = s.starts[:group+1]
	s.written = s.index(kept, HashLeaves(kept), s.starts[group])
	return nil
}

// Close releases the file. Entries that were not committed are lost.
func (s *Store) Close() error { return s.file.Close() }

func (s *Store) write(change func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failure == nil {
		s.failure = change()
	}
	return s.failure
}

func (s *Store) flush() error {
	s.mu.RLock()
	data, offset := s.buffer, s.written
	s.mu.RUnlock()
	if _, err := s.file.WriteAt(data, entriesOffset+offset); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffer = s.buffer[len(data):]
	s.written += int64(len(data))
	return nil
}
