//go:build unix

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestOnlyPlainFilesWithinTheLimitAreRead(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(
		WriteFile("file", []byte("four"), 0o600), os.Symlink("file", "link"),
		WriteFile("sparse", nil, 0o600), os.Truncate("sparse", 1<<36),
		syscall.Mkfifo("pipe", 0o600), os.Symlink("/dev/zero", "device"), os.Mkdir("folder", 0o700),
	); err != nil {
		t.Fatal(err)
	}
	if data, err := ReadFile("link", 4); err != nil || string(data) != "four" {
		t.Errorf("through a link: %q, %v", data, err)
	}
	if _, err := ReadFile("absent", 4); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("absent: %v", err)
	}
	if _, err := ReadFile("sparse", 4); err == nil || !strings.Contains(err.Error(), "longer than 4 bytes") {
		t.Errorf("sparse: %v", err)
	}
	for _, name := range []string{"pipe", "device", "folder"} {
		_, readErr := ReadFile(name, 4)
		_, openErr := Open(name, os.O_RDONLY)
		for _, err := range []error{readErr, openErr} {
			if err == nil || err.Error() != name+" is not a plain file" {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestAFolderHasOneHolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	for range 2 {
		lock, err := Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
			t.Errorf("a second holder got %v", err)
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
