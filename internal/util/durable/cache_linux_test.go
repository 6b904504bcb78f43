package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only a failing disk makes the cache differ from it, so this checks that the cache is no longer used.
func TestAFolderThatIsLockedIsReadFromTheDiskAndNotFromTheCache(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir, system := t.TempDir(), unix.Statfs_t{}
	if check(unix.Statfs(dir, &system)); system.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary folder has no disk behind it")
	}
	cached := make([]byte, 64)
	path, data := filepath.Join(dir, "raft", "log"), bytes.Repeat([]byte{1}, len(cached)*os.Getpagesize())
	check(MkdirAll(filepath.Dir(path), 0o700), WriteFile(path, data, 0o600))
	lock, errLock := Lock(dir)
	f, errOpen := os.Open(path)
	check(errLock, errOpen)
	mapped, err := unix.Mmap(int(f.Fd()), 0, len(data), unix.PROT_READ, unix.MAP_SHARED)
	check(err)
	defer func() { check(unix.Munmap(mapped), f.Close(), lock.Close()) }()
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&cached[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if !bytes.Contains(cached, []byte{0}) {
		t.Error("the whole file is still in the cache")
	}
	if !bytes.Equal(mapped, data) {
		t.Error("the file has changed")
	}
}
