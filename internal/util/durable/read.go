package durable

import (
	"fmt"
	"os"
	"path/filepath"
)

// Open opens a stored file that exists, with a flag of os.OpenFile. It refuses a
// pipe or a device, which might never open or never end.
func Open(path string, flag int) (*os.File, error) {
	if _, err := plainSize(path); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Clean(path), flag, 0)
}

// ReadFile returns a stored file. It refuses what Open does, and a file of more
// than limit bytes, without reading any of it.
func ReadFile(path string, limit int64) ([]byte, error) {
	size, err := plainSize(path)
	if err != nil {
		return nil, err
	}
	if size > limit {
		return nil, fmt.Errorf("%s is longer than %d bytes", path, limit)
	}
	return os.ReadFile(filepath.Clean(path))
}

func plainSize(path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is not a plain file", path)
	}
	return info.Size(), nil
}
