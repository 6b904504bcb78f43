//go:build unix

package chunk

import (
	"errors"
	"io"
	"math"
	"sync"
	"syscall"
)

// maxKeptOpen is a sixteenth of the files that the process may have open, beyond the fewest that a node needs. Tests replace it.
var maxKeptOpen = sync.OnceValue(func() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return (int64(min(limit.Cur, math.MaxInt32)) - 4096) / 16
})

// readAt fills data from a file. Package os would take twice as long, since it tries to poll each file that it opens.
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
