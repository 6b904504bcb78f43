package disktest

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Zeros is enough of them to fill a block of a file, wherever they begin.
var Zeros = make([]byte, 60_000)

// Hollow takes the Zeros in a file off the disk. They can still be read, like the bytes that a failed write leaves
// in the cache. The function that it returns reports whether they have been written again.
func Hollow(t testing.TB, path string) (isFilled func() bool) {
	t.Helper()
	data, errRead := os.ReadFile(path)
	f, errOpen := os.OpenFile(path, os.O_RDWR, 0)
	if err := errors.Join(errRead, errOpen); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	at := int64(bytes.LastIndex(data, Zeros))
	isFilled = func() bool {
		hole, err := f.Seek(at, unix.SEEK_HOLE)
		if err != nil {
			t.Fatal(err)
		}
		return hole >= at+int64(len(Zeros))
	}
	err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, int64(len(Zeros)))
	if errors.Is(err, errors.ErrUnsupported) || err == nil && isFilled() {
		t.Skip("this file system shows no holes")
	} else if err != nil {
		t.Fatal(err)
	}
	return isFilled
}
