package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// syncData leaves out a file's times, which would cost a second write whenever its bytes are only replaced.
// Its size and a folder's names are still synced.
func syncData(f *os.File) error {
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
