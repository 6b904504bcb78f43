package main

import (
	"bytes"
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
