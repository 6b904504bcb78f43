package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
)

var syncFile = syncData

// Sync makes durable what has been written to an open file. Every sync in the
// program goes through here, so that tests can see what a power cut would keep.
func Sync(f *os.File) error { return syncFile(f) }

// Rewrite writes part of a file again as it reads now, so that the next Sync covers it. When a write fails, Linux reports
// that once and keeps the bytes in its cache as if they were on the disk, so a later process would read them and sync nothing.
func Rewrite(f interface {
	io.ReaderAt
	io.WriterAt
}, from, to int64) error {
	_, err := io.CopyBuffer(io.NewOffsetWriter(f, from), io.NewSectionReader(f, from, to-from), make([]byte, 1<<20))
	return err
}

// ReplaceSync is for package disktest, which calls it before any test starts.
func ReplaceSync(sync func(*os.File) error) { syncFile = sync }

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
	return errors.Join(Sync(f), f.Close())
}

// Settle makes durable every name in and below dir, and those that lead to it. A process that was killed between a rename and
// its sync leaves a file that the next one can read, and that a power cut would still undo.
func Settle(dir string) error {
	path, err := filepath.Abs(dir)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		// The program made no folder in one that it cannot open, or on a file system that has nothing to sync.
		if err = SyncDir(path); isAny(err, fs.ErrPermission, fs.ErrNotExist, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	// The separator makes the walk enter a folder that is given as a symbolic link.
	return filepath.WalkDir(dir+string(filepath.Separator), func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			err = SyncDir(path)
		}
		// The program wrote nothing in a folder that it cannot open, such as lost+found. One that is gone holds nothing.
		if isAny(err, fs.ErrPermission, fs.ErrNotExist) {
			return fs.SkipDir
		}
		return err
	})
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}
