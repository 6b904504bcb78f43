package board

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"hustings/internal/testkit/electiontest"
)

// The limit on a file's size is the whole process's, so this test runs alone.
func TestFullDiskStopsTheReplicaCleanly(t *testing.T) {
	c := openPoll(t, electiontest.Config{Members: 40, Replicas: 1}, Options{})
	v := c.newVoters(40)
	receipts := c.vote(v[:10], 0)()

	var unlimited syscall.Rlimit
	c.check(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &unlimited))
	full := unlimited
	full.Cur = uint64(must(os.Stat(filepath.Join(c.replicas[0].dir, logFile))).Size()) + 100
	c.check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &full))
	defer func() { c.check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &unlimited)) }()

	wait := c.vote(v[10:], 0)
	signed := c.at(0).notary
	if err := c.awaitFailure(0); !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("the replica stopped with %v", err)
	}
	c.check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &unlimited))
	c.start(0)
	if stored := c.at(0).store.Committed().N; signed.SignedSize(0) > stored {
		t.Errorf("it signed %d entries and stored %d", signed.SignedSize(0), stored)
	}
	c.audit(append(receipts, wait()...)...)
}
