package mixer

import (
	"os"
	"path/filepath"
)

// steps is a folder of finished steps: a shuffle.Store. The prover seals and
// checks what it puts there, and does again whatever is lost, so nothing is
// synced and failures are ignored.
type steps string

func stepsRoot(dataDir string) string { return filepath.Join(dataDir, "steps") }

func newSteps(dataDir, name string) steps {
	dir := filepath.Join(stepsRoot(dataDir), name)
	_ = os.MkdirAll(dir, 0o700)
	return steps(dir)
}

func (s steps) Get(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(string(s), name))
	return data
}

func (s steps) Put(name string, data []byte) {
	_ = os.WriteFile(filepath.Join(string(s), name), data, 0o600)
}
