package lists

import (
	"errors"
	"fmt"
)

// CheckError is the verdict that a shuffle or a decryption is wrong.
type CheckError struct {
	// Index is the position of the wrong one among those given. All before it are right.
	Index int
	// Check is the check's number in the specification, such as "S14".
	Check string
	// Reason says what is wrong.
	Reason string
}

func (e *CheckError) Error() string { return "check " + e.Check + ": " + e.Reason }

// Failf returns the verdict that a check has failed.
func Failf(check, format string, args ...any) error {
	return &CheckError{Check: check, Reason: fmt.Sprintf(format, args...)}
}

// FirstWrong finds which of n items is the first wrong one, after their combined check
// has failed, and returns the verdict on it.
func FirstWrong(combined error, n int, checkOne func(i int) error) error {
	if !IsVerdict(combined) || n == 1 {
		return combined
	}
	for i := range n {
		if err := checkOne(i); err != nil {
			return Moved(err, i)
		}
	}
	return ErrUnrepeatable
}

// ErrUnrepeatable is no verdict.
var ErrUnrepeatable = errors.New("a combined check failed but each part of it passed: a list changed, or the machine is faulty")

// ErrFault says that a party's own work has failed its check, and was withheld.
var ErrFault = errors.New("this machine has miscalculated, so its memory or processor may be faulty")

// AsFault turns a verdict on a party's own work into an ErrFault, which blames no list or other party.
func AsFault(err error) error {
	if IsVerdict(err) {
		return fmt.Errorf("%w: %s", ErrFault, err.Error())
	}
	return err
}

// IsVerdict reports whether err is a *CheckError.
func IsVerdict(err error) bool {
	_, verdict := errors.AsType[*CheckError](err)
	return verdict
}

// Moved adds offset to the index of a verdict.
func Moved(err error, offset int) error {
	if wrong, verdict := errors.AsType[*CheckError](err); verdict {
		wrong.Index += offset
	}
	return err
}
