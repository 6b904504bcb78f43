package record

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
)

// ForkVersion is the version of a Fork's JSON form.
const ForkVersion = 1

// Fork proves that two checkpoints stand, though neither log
// extends the other. Its JSON form is what a reader keeps and publishes.
type Fork struct {
	Version int `json:"version"`
	// Short and Long are the two checkpoints. Short is not the longer.
	Short string `json:"short"`
	Long  string `json:"long"`
	// Prefix is the root of Long's log at Short's size, and Proof shows that.
	Prefix tlog.Hash      `json:"prefix"`
	Proof  tlog.TreeProof `json:"proof"`
}

func (f *Fork) Error() string {
	return "the board has forked: a quorum of replicas signed two conflicting checkpoints"
}

// findFork compares two checkpoints, given the hashes of the longer one's log.
func findFork(short, long Checkpoint, hashes tlog.HashReader) (*Fork, error) {
	if short.N == 0 {
		return nil, nil
	}
	prefix, err := long.Hash, error(nil)
	if short.N < long.N {
		prefix, err = tlog.TreeHash(short.N, hashes)
	}
	if err != nil || prefix == short.Hash {
		return nil, err
	}
	proof, err := tlog.ProveTree(long.N, short.N, hashes)
	if err != nil {
		return nil, err
	}
	return &Fork{ForkVersion, string(short.Note), string(long.Note), prefix, proof}, nil
}

// Check verifies the proof, and returns the replicas and mixers that signed both logs.
func (f *Fork) Check(e *election.Election) ([]election.Party, error) {
	if f.Version != ForkVersion {
		return nil, fmt.Errorf("the proof has version %d, and this release reads version %d", f.Version, ForkVersion)
	}
	short, err := OpenCheckpoint(e, []byte(f.Short))
	if err != nil {
		return nil, err
	}
	long, err := OpenCheckpoint(e, []byte(f.Long))
	if err != nil {
		return nil, err
	}
	if tlog.CheckTree(f.Proof, long.N, long.Hash, short.N, f.Prefix) != nil {
		return nil, errors.New("the proof does not show a prefix of the longer log")
	}
	if f.Prefix == short.Hash {
		return nil, errors.New("the two checkpoints agree")
	}
	a, _ := ParseNote(e, short.Note) // Both have been opened.
	b, _ := ParseNote(e, long.Note)
	return append(signedBoth(election.Board, a.Signatures, b.Signatures), signedBoth(election.Mixer, a.Cosignatures, b.Cosignatures)...), nil
}

func signedBoth(role election.Role, a, b [][]byte) (both []election.Party) {
	for i := range a {
		if a[i] != nil && b[i] != nil {
			both = append(both, election.Party{Role: role, Index: i})
		}
	}
	return both
}
