//go:build unix

package chunk

import (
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
