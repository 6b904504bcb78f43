package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// syncData leaves out a file's times, which would cost a second write whenever its bytes are only replaced.
// Its size is still synced. A folder gets the full sync, since before Linux 6.4 the other may leave out its names.
func syncData(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return f.Sync() //nolint:forbidigo // This is the one place.
	}
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error = syscall.EINTR
	err = conn.Control(func(fd uintptr) {
		for errors.Is(failure, syscall.EINTR) {
			failure = syscall.Fdatasync(int(fd))
		}
	})
	if err == nil && failure != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: failure}
	}
	return err
}
