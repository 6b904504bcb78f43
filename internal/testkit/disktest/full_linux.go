package disktest

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
)

// aloneVariable names the one test that a process was started for.
const aloneVariable = "HUSTINGS_TEST_ALONE"

// Alone reports whether the test has a process of its own. If it has not, Alone runs
// it in one and takes over the outcome, so the caller has nothing left to do.
func Alone(t *testing.T) bool {
	t.Helper()
	if os.Getenv(aloneVariable) == t.Name() {
		return true
	}
	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	alone.Env = append(os.Environ(), aloneVariable+"="+t.Name())
	if out, err := alone.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
		t.Fatalf("the test did not pass in its own process (%v):\n%s", err, out)
	}
	return false
}

// Fill makes every write that would take a file past size bytes fail part-way, as on
// a full disk, until free is called. That limit covers a whole process, and would break
// the files that `go test` keeps for itself, so the test must be Alone.
func Fill(t *testing.T, size int64) (free func()) {
	t.Helper()
	if os.Getenv(aloneVariable) != t.Name() {
		t.Fatal("only a test that has a process of its own may fill the disk")
	}
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	set := func(limit uint64) {
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: usual.Max}); err != nil {
			t.Fatal(err)
		}
	}
	set(uint64(size))
	return func() { set(usual.Cur) }
}
