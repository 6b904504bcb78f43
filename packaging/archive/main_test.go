package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestBytesIgnoreTimesModesAndOrder(t *testing.T) {
	sources := func(mode os.FileMode, modified time.Time, names ...string) (paths []string) {
		for _, name := range names {
			path := filepath.Join(t.TempDir(), name)
			if os.WriteFile(path, []byte(name), mode) != nil || os.Chtimes(path, modified, modified) != nil {
				t.Fatal("cannot write", path)
			}
			paths = append(paths, path)
		}
		return paths
	}
	for _, name := range []string{"r.tar.gz", "r.zip"} {
		first, err := pack(name, sources(0o600, time.Now(), "hustings", "LICENSE"))
		second, _ := pack(name, sources(0o755, time.Now().Add(-time.Hour), "LICENSE", "hustings"))
		other, _ := pack(name, sources(0o600, time.Now(), "hustings"))
		if err != nil || !bytes.Equal(first, second) || bytes.Equal(first, other) {
			t.Errorf("%s does not depend on names and contents alone: %v", name, err)
		}
	}
}

// The demo needs the second program, also in an archive that is unpacked and not installed.
func TestBothProgramsCanRun(t *testing.T) {
	t.Chdir(t.TempDir())
	programs := []string{"hustings", "hustings-lab"}
	unwritten := errors.Join(os.WriteFile(programs[0], nil, 0o600), os.WriteFile(programs[1], nil, 0o600))
	data, unpacked := pack("r.zip", programs)
	archive, unread := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err := errors.Join(unwritten, unpacked, unread); err != nil {
		t.Fatal(err)
	}
	for _, name := range programs {
		if info, err := fs.Stat(archive, "r/"+name); err != nil || info.Mode() != 0o755 {
			t.Errorf("%s cannot be run: %v", name, err)
		}
	}
}
