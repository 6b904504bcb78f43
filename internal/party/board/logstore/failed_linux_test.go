package logstore

import (
	"path/filepath"
	"testing"

	"hustings/internal/testkit/disktest"
)

func TestOpenWritesTheLastCommitAgainSinceItMayHaveFailed(t *testing.T) {
	path, m := filepath.Join(t.TempDir(), "log"), new(model)
	s := must(Open(path, testElection))
	noError(t, s.Commit(Commit{Tree: s.Append(m.grow(40))}))
	want := Commit{Tree: s.Append(append([][]byte{disktest.Zeros}, m.grow(40)...))}
	noError(t, s.Commit(want))
	noError(t, s.Close())
	isFilled := disktest.Hollow(t, path)
	for range 2 {
		s = must(Open(path, testElection))
		if !isFilled() || s.Committed() != want {
			t.Errorf("the log is at %d entries, and all of them are on the disk: %t", s.Committed().N, isFilled())
		}
		noError(t, s.Close())
	}
}
