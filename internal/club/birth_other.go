//go:build !linux

package club

// birthmark returns nothing, since the tools that copy a folder here also copy its time of birth.
func birthmark(string) (string, error) { return "", nil }
