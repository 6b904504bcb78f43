//go:build unix

package cputime

import (
	"syscall"
	"time"
)

// Used is the processor time that this process has used, over all threads.
func Used() (time.Duration, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err
}
