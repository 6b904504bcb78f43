//go:build !unix

package host

import (
	"errors"
	"os"
	"time"
)

var errCannotPause = errors.New("this system cannot pause a process")

func suspend(*os.Process) error { return errCannotPause }

func resume(*os.Process) error { return errCannotPause }

// ownCPU is measured on Unix only.
func ownCPU() time.Duration { return 0 }
