package club

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns when a file was made, which no copy of it keeps. It is zero if the system does not say.
func birthOf(path string) (time.Time, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	// An old kernel or a container's filter lacks the call, and some file systems lack the time.
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) || err == nil && stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, nil
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), err
}
