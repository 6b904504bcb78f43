//go:build !linux

package durable

import "os"

func syncData(f *os.File) error { return f.Sync() } //nolint:forbidigo // This is the one place.
