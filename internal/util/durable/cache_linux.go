package durable

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// dropCache has a file read from the disk again, except for what is still to be written. When a write fails, Linux
// reports that once and keeps the pages as if they had been written, so a later process would read them and sync nothing.
func dropCache(path string) error {
	f, err := Open(path, os.O_RDONLY)
	if isAny(err, fs.ErrPermission, fs.ErrNotExist) {
		return nil // Nothing will be read from it.
	} else if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)), f.Close())
}
