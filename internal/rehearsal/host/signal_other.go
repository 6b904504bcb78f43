//go:build !unix

package host

import (
	"errors"
	"os"
)

var errCannotPause = errors.New("this system cannot pause a process")

func suspend(*os.Process) error { return errCannotPause }

func resume(*os.Process) error { return errCannotPause }
