//go:build unix

package main

import (
	"os"
	"syscall"
)

// become replaces this process with a program, which so gets its signals.
func become(program string, args []string) error {
	return syscall.Exec(program, append([]string{program}, args...), os.Environ())
}
