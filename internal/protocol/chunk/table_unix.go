//go:build unix

package chunk

import (
	"errors"
	"io"
	"syscall"
)

// readAt fills data from a file. Package os would take three times as long, since it tries to poll each file that it opens.
func readAt(path string, data []byte, offset int64) error {
	// O_NONBLOCK keeps a pipe in the file's place from holding this up.
	file, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	n, err := syscall.Pread(file, data, offset)
	if err == nil && n < len(data) {
		err = io.ErrUnexpectedEOF
	}
	return errors.Join(err, syscall.Close(file))
}
