package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const lockFile = "lock"

// ErrLocked marks a folder that another process holds.
var ErrLocked = errors.New("is in use by another process")

// Lock makes the folder dir if need be, and keeps every other caller out of it
// until the result is closed or the process ends, however it ends. It settles the folder.
func Lock(dir string) (io.Closer, error) { return lock(dir, lockFile, (*flock.Flock).TryLock) }

// Share is Lock, but keeps out only the callers of Lock.
func Share(dir string) (io.Closer, error) { return lock(dir, lockFile, (*flock.Flock).TryRLock) }

// LockJob is Lock, but keeps out only the callers who name the same job.
func LockJob(dir, job string) (io.Closer, error) {
	return lock(dir, lockFile+"-"+job, (*flock.Flock).TryLock)
}

// LockBare is Lock for a public folder that may hold no further file. It keeps nobody out
// where a folder itself cannot be locked, as on Windows or NFS, so nothing may depend on it.
func LockBare(dir string) (io.Closer, error) {
	if err := MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if ok, err := lock.TryLock(); !ok && err == nil {
		return nil, inUse(dir)
	}
	return lock, nil
}

func inUse(dir string) error {
	return fmt.Errorf("the folder %s %w: stop that one, or wait for it to end", dir, ErrLocked)
}

// ForgetJob removes the file of a job that has been closed, and that can never run again.
func ForgetJob(dir, job string) error { return os.Remove(filepath.Join(dir, lockFile+"-"+job)) }

func lock(dir, name string, try func(*flock.Flock) (bool, error)) (io.Closer, error) {
	if err := MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, name)
	if _, err := plainSize(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lock := flock.New(path)
	if ok, err := try(lock); err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	} else if !ok {
		return nil, inUse(dir)
	}
	if err := Settle(dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
