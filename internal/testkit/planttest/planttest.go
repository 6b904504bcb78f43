// Package planttest shows that a test catches a bug, by running the test on a
// build in which the bug is planted. The source on disk is never changed.
package planttest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Bug replaces the text Right, which File must hold exactly once, with Wrong.
type Bug struct{ File, Right, Wrong string }

// Fails runs "go test" with args and the bug, and returns the output. It fails t
// unless the build succeeds and some test fails.
func (b Bug) Fails(t *testing.T, args ...string) []byte {
	t.Helper()
	output, caught := b.Try(t, args...)
	if !caught {
		t.Fatalf("no test caught the bug:\n%s", output)
	}
	return output
}

// Try is like Fails, except that it reports whether a test failed. It fails t only if the build does.
// Both skip t under -short, as in the race run, whose detector would not be in that build.
func (b Bug) Try(t *testing.T, args ...string) (output []byte, caught bool) {
	t.Helper()
	if testing.Short() {
		t.Skip("it builds the package again")
	}
	path, err := filepath.Abs(b.File)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || bytes.Count(source, []byte(b.Right)) != 1 {
		t.Fatalf("%s does not hold %q exactly once: %v", b.File, b.Right, err)
	}
	dir := t.TempDir()
	buggy, overlay := filepath.Join(dir, filepath.Base(path)), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: buggy}}) // Strings can be marshalled.
	for name, data := range map[string][]byte{buggy: bytes.Replace(source, []byte(b.Right), []byte(b.Wrong), 1), overlay: replace} {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	test := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet", "off"}, args...)...)
	test.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay) // The programs that the test builds have the bug too.
	output, err = test.CombinedOutput()
	caught = bytes.Contains(output, []byte("--- FAIL"))
	if err != nil && !caught {
		t.Fatalf("the tests did not run (%v):\n%s", err, output)
	}
	return output, caught
}
