package club

import (
	"errors"
	"os"
	"testing"
	"time"

	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"

	"golang.org/x/sys/unix"
)

// The anchor's folder stays, as when a home folder's backup is unpacked over it.
func TestAnAnchorThatIsPutBackInPlaceIsACopy(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &stat); err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no time of birth")
	}
	e := electiontest.New(t, electiontest.Config{}).Election
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	open := func(wantCopy bool, what string) *anchor {
		t.Helper()
		a, err := openAnchor("club", "", e)
		check(err)
		check(a.Close())
		if (a.damage != nil) != wantCopy {
			t.Errorf("%s: got %v", what, a.damage)
		}
		return a
	}
	a := open(false, "no anchor")
	check(a.set(held, record.Checkpoint{}))
	backup, err := os.ReadFile(a.path)
	time.Sleep(50 * time.Millisecond) // The kernel's clock for files moves in ticks.
	check(err, a.set(held, record.Checkpoint{}))
	open(false, "the latest")
	check(os.WriteFile(a.path, backup, 0o600))
	open(true, "a backup")

	check(os.WriteFile(a.path, []byte(`{"version":1,"state":"held"}`), 0o600))
	open(false, "release 5's")
	check(os.Chtimes(a.path, time.Time{}, time.Now().Add(-time.Hour)))
	open(true, "a backup of release 5's")
}
