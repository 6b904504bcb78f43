package consensus

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"hustings/internal/testkit/disktest"
)

func TestFullDiskStopsTheReplicaCleanly(t *testing.T) {
	t.Parallel()
	if !disktest.Alone(t) {
		return
	}
	c := newCluster(t, 1, 0)
	m := c.leader()
	m.commitMany(3)
	before := m.records()

	free := disktest.Fill(t, MaxBatch/2)
	err := m.running().Propose(make([]byte, MaxBatch))
	if err == nil {
		err = m.wait()
	}
	free()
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
