package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/gofrs/flock"
)

const lockFile = "lock"

// ErrLocked marks a folder that another process holds.
var ErrLocked = errors.New("is in use by another process")

// Lock makes the folder dir if need be, and keeps every other caller out of it
// until the result is closed or the process ends, however it ends.
func Lock(dir string) (io.Closer, error) {
	if err := MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, lockFile)
	if _, err := plainSize(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lock := flock.New(path)
	if ok, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	} else if !ok {
		return nil, fmt.Errorf("the folder %s %w: stop that one, or wait for it to end", dir, ErrLocked)
	}
	return lock, nil
}
