package club

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// birthmark returns something that a folder keeps for life, and that no copy of its files has.
func birthmark(dir string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat)
	// An old kernel or a container's filter lacks the call, and some file systems lack the time.
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) || err == nil && stat.Mask&unix.STATX_BTIME == 0 {
		return "", nil
	}
	return fmt.Sprintf("%d.%09d", stat.Btime.Sec, stat.Btime.Nsec), err
}
