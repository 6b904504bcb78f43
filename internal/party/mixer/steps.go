package mixer

import (
	"crypto/hmac"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"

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

// The names that any release has given to the folders of steps, and to the steps in them.
var (
	stepsFolder = regexp.MustCompile(`^(box-\d+-)?(half|(attempt|decryption)(-\d+)+)$`)
	stepFile    = regexp.MustCompile(`^(output|half|(shuffle|shares|proof-(a|b|b0|e|ends|f|sums|v|z))(-\d+)+)$`)
)

// clear deletes the steps, and their folder unless someone keeps other files there.
func (s steps) clear() error {
	return clearFolder(string(s), func(path string, entry os.DirEntry) error {
		if entry.IsDir() || !stepFile.MatchString(entry.Name()) {
			return nil
		}
		return os.Remove(path)
	})
}

// clearSteps deletes all the steps in a data folder, and nothing else.
func clearSteps(dataDir string) error {
	return clearFolder(stepsRoot(dataDir), func(path string, entry os.DirEntry) error {
		if !entry.IsDir() || !stepsFolder.MatchString(entry.Name()) {
			return nil
		}
		return steps(path).clear()
	})
}

// clearFolder calls remove for each entry of a folder, and then deletes the folder if it is empty.
func clearFolder(dir string, remove func(path string, entry os.DirEntry) error) error {
	entries, err := os.ReadDir(dir)
	failures := []error{err}
	for _, entry := range entries {
		failures = append(failures, remove(filepath.Join(dir, entry.Name()), entry))
	}
	_ = syscall.Rmdir(dir) // It stays if it holds other files, or is a link to another disk.
	return errors.Join(slices.DeleteFunc(failures, os.IsNotExist)...)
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

// outputStep holds the digest of an attempt's output, and a MAC of it under the attempt's seed. A mixer that
// restarts during its proof then need not shuffle again.
const outputStep = "output"

func (s steps) rememberOutput(of seed, output election.Hash) {
	tag := mac(of[:], outputStep, output[:])
	s.Put(outputStep, append(output[:], tag[:]...))
}

// recallOutput returns the zero hash unless the step is there and genuine.
func (s steps) recallOutput(of seed) (output election.Hash) {
	step := s.Get(outputStep)
	n := copy(output[:], step)
	if tag := mac(of[:], outputStep, output[:]); !hmac.Equal(step[n:], tag[:]) {
		return election.Hash{}
	}
	return output
}
