package mixer

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// steps is a shuffle.Store in a folder, where finished steps are kept for a restart.
// The prover encrypts and authenticates each step, and repeats any that is lost. So
// nothing is synced, and failures are ignored.
type steps string

const maxStepSize = 1 << 30

func stepsRoot(dataDir string) string { return filepath.Join(dataDir, "steps") }

func newSteps(dataDir, name string) steps {
	dir := filepath.Join(stepsRoot(dataDir), name)
	_ = os.MkdirAll(dir, 0o700)
	return steps(dir)
}

func (s steps) Get(name string) []byte {
	data, _ := durable.ReadFile(filepath.Join(string(s), name), maxStepSize)
	return data
}

func (s steps) Put(name string, data []byte) {
	path := filepath.Join(string(s), name)
	_ = os.Remove(path) // What is there may be no plain file.
	_ = os.WriteFile(path, data, 0o600)
}

// counted is a lists.Store that counts the steps which had to be made.
type counted struct {
	lists.Store
	made atomic.Int64
}

func (c *counted) Put(name string, data []byte) {
	c.made.Add(1)
	c.Store.Put(name, data)
}

// outputStep holds the digest of an attempt's output, sealed to that attempt. A mixer that
// restarts during its proof then need not shuffle again.
const outputStep = "output"

func (b *box) rememberOutput(a *election.Attempt, output election.Hash) {
	b.steps(stepsName(a)).Put(outputStep, b.sealer.seal(output[:], append([]byte(outputStep), a.Sealed...)))
}

// recallOutput returns the zero hash unless the step is there and genuine.
func (b *box) recallOutput(a *election.Attempt) (output election.Hash) {
	digest, _ := b.sealer.open(b.steps(stepsName(a)).Get(outputStep), append([]byte(outputStep), a.Sealed...))
	copy(output[:], digest)
	return output
}
