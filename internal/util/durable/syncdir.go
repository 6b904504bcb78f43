package durable

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// SyncDir makes durable the creations, renames and removals of files in dir.
// On Windows, which cannot sync a folder and journals those changes itself, it
// only checks that dir can be opened.
func SyncDir(dir string) error {
	f, err := os.Open(filepath.Clean(dir))
	if err != nil {
		return err
	}
	if runtime.GOOS == "windows" {
		return f.Close()
	}
	return errors.Join(f.Sync(), f.Close())
}
