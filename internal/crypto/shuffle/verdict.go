package shuffle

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

func failf(check, format string, args ...any) error {
	return &CheckError{Check: check, Reason: fmt.Sprintf(format, args...)}
}

// firstWrong finds which of n items is the first wrong one, after their combined check
// has failed, and returns the verdict on it.
func firstWrong(combined error, n int, checkOne func(i int) error) error {
	if _, verdict := errors.AsType[*CheckError](combined); !verdict || n == 1 {
		return combined
	}
	for i := range n {
		err := checkOne(i)
		if wrong, verdict := errors.AsType[*CheckError](err); verdict {
			wrong.Index = i
		}
		if err != nil {
			return err
		}
	}
	return errUnrepeatable
}

var errUnrepeatable = errors.New("a combined check failed but each part of it passed: a list changed, or the machine is faulty")
