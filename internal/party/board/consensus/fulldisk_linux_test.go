package consensus

import (
	"errors"
	"slices"
	"syscall"
	"testing"
)

// A limit on file size makes a write fail part-way, as a full disk does. It
// covers the whole process, so this test does not run in parallel.
func TestFullDiskStopsTheReplicaCleanly(t *testing.T) {
	c := newCluster(t, 1, 0)
	m := c.leader()
	m.commitMany(3)
	before := m.records()

	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 4 << 20, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	err := m.running().Propose(make([]byte, MaxBatch))
	if err == nil {
		err = m.wait()
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("Run returned %v", err)
	}

	m.set(func() { m.applied = nil })
	m.start()
	c.agree(m)
	if !slices.Equal(m.records(), before) {
		t.Errorf("the log holds %d batches, want the %d that were committed", len(m.records()), len(before))
	}
	m.commitMany(1)
}
