//go:build unix

package host

import (
	"errors"
	"os"
	"syscall"
)

func suspend(p signaller) error { return p.Signal(syscall.SIGSTOP) }

func resume(p signaller) error { return p.Signal(syscall.SIGCONT) }

// A family is the process group that Start gave the process with this id.
type family int

func (f family) Signal(s os.Signal) error {
	if err := syscall.Kill(-int(f), s.(syscall.Signal)); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return os.ErrProcessDone
}
