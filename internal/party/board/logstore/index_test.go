package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// indexedLog is a closed log of 96 entries, whose two last commits are alike.
type indexedLog struct {
	*model
	path        string
	file, index []byte
}

const indexedSize = 6 * groupSize

func newIndexedLog(t testing.TB) indexedLog {
	x := indexedLog{model: new(model), path: filepath.Join(t.TempDir(), "log")}
	s := must(Open(x.path, testElection))
	commit := Commit{Tree: s.Append(x.grow(indexedSize))}
	noError(t, errors.Join(s.Commit(commit), s.Commit(commit)))
	x.index = slices.Concat(s.Index(0, 21), s.Index(21, indexedSize))
	noError(t, s.Close())
	x.file = must(os.ReadFile(x.path))
	return x
}

// An index spares the reading of the entries, so their damage shows only later, but before any of them leaves the store.
func TestDamageUnderAnIndex(t *testing.T) {
	x := newIndexedLog(t)
	x.file[entriesOffset+2] ^= 1
	noError(t, os.WriteFile(x.path, x.file, 0o600))
	s := must(OpenIndexed(x.path, testElection, x.index))
	defer s.Close()
	_, errRead := s.Entries(0, 1)
	errScrub := s.Scrub(t.Context())
	if !errors.Is(errRead, ErrDamaged) || !errors.Is(errScrub, ErrDamaged) || s.Unread() != indexedSize {
		t.Errorf("a read gave %v and the scrub %v, with %d entries unread", errRead, errScrub, s.Unread())
	}
}

func TestAnIndexHidesNoCut(t *testing.T) {
	x := newIndexedLog(t)
	noError(t, os.Truncate(x.path, int64(len(x.file)-1)))
	_, err := OpenIndexed(x.path, testElection, x.index)
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("a cut log gave %v", err)
	}
}

// FuzzIndex opens a log with any index. It must give the true entries or none, and all of them for a part of the true index.
func FuzzIndex(f *testing.F) {
	x := newIndexedLog(f)
	f.Add(x.index)
	f.Add(x.index[:2*indexItemSize+1])
	f.Add(x.index[indexItemSize:])
	f.Add(slices.Concat(x.index, x.index))
	f.Fuzz(func(t *testing.T, index []byte) {
		path := filepath.Join(t.TempDir(), "log")
		noError(t, os.WriteFile(path, x.file, 0o600))
		s := must(OpenIndexed(path, testElection, index))
		defer s.Close()
		if s.Committed().Tree != x.tree(indexedSize) {
			t.Fatalf("the log has the tree %v", s.Committed().Tree)
		}
		if s.Scrub(t.Context()) != nil && !slices.Equal(s.Index(0, indexedSize), x.index) {
			return // The root does not cover the groups' lengths, so false ones look like damage.
		}
		if !slices.EqualFunc(must(s.Entries(0, indexedSize)), x.entries, slices.Equal) || s.Unread() != 0 {
			t.Error("the log has other entries")
		}
	})
}
