package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Shred overwrites a file and deletes it, if it exists. A disk that remaps writes
// may keep the old bytes.
func Shred(path string) error {
	f, err := os.OpenFile(filepath.Clean(path), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	info, err := f.Stat()
	for done := int64(0); err == nil && done < info.Size(); done += int64(len(zeros)) {
		_, err = f.Write(zeros[:min(int64(len(zeros)), info.Size()-done)])
	}
	if err := errors.Join(err, Sync(f), f.Close()); err != nil {
		return err
	}
	return os.Remove(path)
}
