//go:build !unix

package host

import (
	"errors"
	"os"
)

var errCannotPause = errors.New("this system cannot pause a process")

func suspend(signaller) error { return errCannotPause }

func resume(signaller) error { return errCannotPause }

type family int

func (family) Signal(os.Signal) error { return errors.ErrUnsupported }
