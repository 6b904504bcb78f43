//go:build !linux

package club

import "time"

// birthOf returns zero, since the tools that copy a file here also copy its time of birth.
func birthOf(string) (time.Time, error) { return time.Time{}, nil }
