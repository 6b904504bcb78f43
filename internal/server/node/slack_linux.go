package node

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep. Its default is 50 µs.
const timerSlack = 400 * time.Microsecond

// spareWakings lets the kernel end each of the process's sleeps a little late. Whenever a node does anything, Go's
// monitor thread looks at it every 20 µs for a while, which costs more than most of a quiet node's work. See journal/board/an-idle-election-rests.md.
func spareWakings() error {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
