package durable

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
)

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
