package logstore

import (
	"path/filepath"
	"testing"

	"hustings/internal/testkit/disktest"
)

func TestEachCommitSurvivesAPowerCut(t *testing.T) {
	disk, m := disktest.New(t), new(model)
	want := Commit{Tree: m.tree(0)}
	for round := range uint64(4) {
		s := must(Open(filepath.Join(disk.Dir, "log"), testElection))
		if got := s.Committed(); got.N != want.N || round > 0 && got != want {
			t.Fatalf("the log is at %+v, want %+v", got, want)
		}
		want = Commit{s.Append(m.grow(20)), Mark{Index: round}}
		noError(t, s.Commit(want))
		s.Append([][]byte{[]byte("never committed")})
		noError(t, s.Flush())
		disk = disk.Reboot()
		noError(t, s.Close())
	}
}
