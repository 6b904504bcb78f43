package node

import (
	"syscall"
	"time"
)

// spareWakings lets the kernel end each of the process's sleeps a little late. Whenever a node does anything, Go's
// monitor thread looks at it every 20 µs for a while, which costs more than most of a quiet node's work. See journal/board/an-idle-election-rests.md.
func spareWakings(slack time.Duration) error {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
