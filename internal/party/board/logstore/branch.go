package logstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"hustings/internal/util/durable"
)

// A branchFile is a log file from which the bytes of the first entries are left out, since another file holds them.
type branchFile struct {
	file
	trunk  file
	shared int64 // bytes
}

// own returns where an offset of the whole log lies in the branch's file. No offset within the shared bytes has a place there.
func (f branchFile) own(offset int64) int64 {
	if offset < entriesOffset {
		return offset
	}
	return offset - f.shared
}

func (f branchFile) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset >= entriesOffset && offset < entriesOffset+f.shared {
		n, err = f.trunk.ReadAt(b[:min(int64(len(b)), entriesOffset+f.shared-offset)], offset)
	}
	if err != nil || n == len(b) {
		return n, err
	}
	more, err := f.file.ReadAt(b[n:], f.own(offset+int64(n)))
	return n + more, err
}

func (f branchFile) WriteAt(b []byte, offset int64) (int, error) {
	return f.file.WriteAt(b, f.own(offset))
}

func (f branchFile) Truncate(size int64) error { return f.file.Truncate(f.own(size)) }

// Branch opens or creates, at path, a log that begins with the first entries of this one. It copies none of them, so
// they must be committed, and this store must stay open for as long as the branch does. The caller remembers their number.
func (s *Store) Branch(path string, election [sha256.Size]byte, shared int64) (*Store, error) {
	b, err := s.prefix(shared)
	if err != nil {
		return nil, err
	}
	err = durable.CreateFile(path, header(election, Commit{Tree: b.tree.head()}), 0o600)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f, err := durable.Open(path, os.O_RDWR)
	if err != nil {
		return nil, err
	}
	b.file = branchFile{diskFile{f}, s.file, b.written}
	err = b.load(election, nil)
	if err == nil {
		err = b.file.Sync() // A killed process may have left its last commit unsynced.
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	return b, nil
}

// prefix returns a store, with no file yet, that has indexed the first entries of this one.
func (s *Store) prefix(size int64) (*Store, error) {
	group := size / groupSize
	last, leaves, err := s.read(group*groupSize, size)
	if err != nil {
		return nil, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	p := &Store{starts: slices.Clone(s.starts[:group+1])}
	for k, level := range s.tree.levels {
		p.tree.levels = append(p.tree.levels, slices.Clone(level[:group>>k]))
	}
	p.written = p.index(last, leaves, p.starts[group])
	return p, nil
}
