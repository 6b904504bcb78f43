// Package durable writes files that survive a crash or a power cut, reads them
// back within bounds, and keeps a folder to one process.
//
// When a function that writes returns nil, its effect is on stable storage.
// When it fails, or the machine dies during it, the path holds either what it
// held before or the whole new content, never a part. A crash can leave a
// temporary file beside the path; IsTemp recognises those.
package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const tempPrefix = ".tmp-"

// WriteFile creates or replaces the file at path. Its folder must exist.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return WriteStream(path, perm, writeAll(data))
}

// WriteJSON is WriteFile for a value, which only the file's owner may read.
func WriteJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(path, data, 0o600)
}

// WriteStream is WriteFile for content too large to hold in memory. The writer
// given to fill is not buffered. If fill fails, path is left as it was.
func WriteStream(path string, perm fs.FileMode, fill func(io.Writer) error) error {
	return publish(path, perm, fill, os.Rename)
}

// CreateFile creates the file at path and never replaces one: if path exists,
// the error matches fs.ErrExist. Of several concurrent calls, one succeeds.
func CreateFile(path string, data []byte, perm fs.FileMode) error {
	return CreateStream(path, perm, writeAll(data))
}

// CreateStream is to CreateFile what WriteStream is to WriteFile.
func CreateStream(path string, perm fs.FileMode, fill func(io.Writer) error) error {
	return publish(path, perm, fill, renameExclusive)
}

// LinkFile is CreateFile for a folder in which other machines create files too. It refuses a file system without hard links.
func LinkFile(path string, data []byte, perm fs.FileMode) error {
	return publish(path, perm, writeAll(data), func(from, to string) error {
		err := os.Link(from, to)
		if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
			return errors.New("the file system has no hard links, as with FAT, exFAT and some shares")
		}
		if err != nil {
			return err
		}
		return os.Remove(from)
	})
}

// MkdirAll creates the folder at path and any missing parents.
func MkdirAll(path string, perm fs.FileMode) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MkdirAll(parent, perm); err != nil {
			return err
		}
	}
	// Unlike os.Mkdir, this accepts a folder that someone else has just made.
	if err := os.MkdirAll(path, perm); err != nil {
		return err
	}
	return SyncDir(parent)
}

// IsTemp reports whether path names a temporary file of this package. One that
// no running process is writing was left by a crash and can be deleted.
func IsTemp(path string) bool {
	return strings.HasPrefix(filepath.Base(path), tempPrefix)
}

func writeAll(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// publish fills and syncs a temporary file, then gives it its name with move.
func publish(path string, perm fs.FileMode, fill func(io.Writer) error, move func(from, to string) error) error {
	dir := filepath.Dir(path)
	temp, err := os.CreateTemp(dir, tempPrefix+"*")
	if err != nil {
		return writeError(path, err)
	}
	err = errors.Join(fillAndSync(temp, perm, fill), temp.Close())
	if err == nil {
		err = move(temp.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temp.Name()) // The first error is the one to report.
		return writeError(path, err)
	}
	return SyncDir(dir)
}

func fillAndSync(f *os.File, perm fs.FileMode, fill func(io.Writer) error) error {
	if err := fill(f); err != nil {
		return err
	}
	// Some file systems, FAT among them, have no permissions to set.
	if err := f.Chmod(perm); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return Sync(f)
}

// writeError names the path that the caller asked for in place of the temporary one.
func writeError(path string, err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && IsTemp(pathErr.Path) {
		err = pathErr.Err
	} else if linkErr, ok := errors.AsType[*os.LinkError](err); ok {
		err = linkErr.Err
	}
	return fmt.Errorf("write %s: %w", path, err)
}

// renameExclusive renames from to to, unless to exists.
func renameExclusive(from, to string) error {
	err := os.Link(from, to)
	if err == nil {
		return os.Remove(from)
	}
	if errors.Is(err, fs.ErrExist) {
		return err
	}
	// The file system has no hard links, as on a FAT memory stick. Reserving the
	// name keeps the call exclusive, though a crash can then leave an empty file.
	reserved, err := os.OpenFile(filepath.Clean(to), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := reserved.Close(); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// ErrDiffers says that a file which is written only once holds something else.
var ErrDiffers = errors.New("the file holds something else")

// WriteOnce creates a file that is never changed afterwards. Calling it again with the
// same data succeeds. If the file holds other data, it returns that data and
// ErrDiffers.
func WriteOnce(path string, data []byte, perm fs.FileMode) (held []byte, err error) {
	if err := CreateFile(path, data, perm); !errors.Is(err, fs.ErrExist) {
		return data, err
	}
	const maxOther = 1 << 20
	if held, err = ReadFile(path, int64(len(data))+maxOther); err != nil {
		return nil, err
	}
	if !bytes.Equal(held, data) {
		return held, ErrDiffers
	}
	// An earlier run may have died before the file's name was durable.
	return held, SyncDir(filepath.Dir(path))
}
