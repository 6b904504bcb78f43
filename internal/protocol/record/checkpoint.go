// Package record reads the public board. Package boardapi carries entries to it.
//
// The board is an append-only log in C2SP tiles (c2sp.org/tlog-tiles). Nothing
// in this package trusts a server:
//  1. A checkpoint counts only if it stands, which means that enough replicas and
//     witnesses have signed it. [Quorum] says how many.
//  2. An entry is given to the caller only after its hash has been checked against such
//     a checkpoint.
//  3. A [Log] never moves to a shorter checkpoint. If it meets two checkpoints that
//     conflict, it stops with a [Fork], which proves the conflict to anyone.
//
// docs/specification/record.md gives the formats.
package record

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/util/recent"
)

// MaxCheckpointSize is above the size of a checkpoint that every replica and witness signed.
const MaxCheckpointSize = 16 << 10

// A Checkpoint is the size and root hash of the log, with enough signatures to stand.
type Checkpoint struct {
	tlog.Tree
	// Note is the signed text.
	Note []byte
}

// ErrCheckpoint marks a checkpoint that is malformed or not properly signed.
var ErrCheckpoint = errors.New("bad checkpoint")

// OpenCheckpoint accepts a note only if it is a standing checkpoint, and every
// signature in it from a key of the manifest is good.
func OpenCheckpoint(e *election.Election, note []byte) (Checkpoint, error) {
	s, err := ParseNote(e, note)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	if err := s.Verify(ManifestKeys{e}); err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	switch q := QuorumOf(e); {
	case s.Provisional:
		return Checkpoint{}, fmt.Errorf("%w: it is provisional", ErrCheckpoint)
	case !q.Stands(s):
		return Checkpoint{}, fmt.Errorf("%w: it does not stand: %d replicas and %d mixers signed it, and it needs %s",
			ErrCheckpoint, Count(s.Signatures), Count(s.Cosignatures), q)
	}
	return Checkpoint{s.Tree, bytes.Clone(note)}, nil
}

// Verifier checks checkpoints and receipts. It remembers recent checkpoints,
// since many receipts share each. It is safe for concurrent use.
type Verifier struct {
	e *election.Election

	mu     sync.Mutex
	opened recent.Map[string, func() (Checkpoint, error)]
	// harmless holds notes that FindReceipt has given back unchanged.
	harmless recent.Map[string, bool]
}

const rememberedCheckpoints = 512

// NewVerifier returns a verifier for one election.
func NewVerifier(e *election.Election) *Verifier {
	v := &Verifier{e: e}
	v.opened.Size = rememberedCheckpoints
	v.harmless.Size = rememberedCheckpoints
	return v
}

// Election returns the election whose checkpoints the verifier takes.
func (v *Verifier) Election() *election.Election { return v.e }

// Checkpoint is OpenCheckpoint, done once for each note.
func (v *Verifier) Checkpoint(note []byte) (Checkpoint, error) {
	if len(note) > MaxCheckpointSize {
		return OpenCheckpoint(v.e, note)
	}
	v.mu.Lock()
	open := v.opened.Get(string(note))
	if open == nil {
		text := string(note)
		open = sync.OnceValues(func() (Checkpoint, error) { return OpenCheckpoint(v.e, []byte(text)) })
		v.opened.Put(text, open)
	}
	v.mu.Unlock()
	return open()
}
