// Package record reads the public board, and carries entries to it.
//
// The board is an append-only log in C2SP tiles (c2sp.org/tlog-tiles). Nothing
// in this package trusts a server:
//  1. A checkpoint counts only with the manifest's quorum of replicas' signatures.
//  2. An entry is handed on only after it hashes into such a checkpoint.
//  3. A Log never goes back, and two checkpoints that conflict stop it with a
//     Fork, which proves the conflict to anyone.
//
// docs/specification/record.md gives the formats.
package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/util/recent"
)

// MaxCheckpointSize is above the size of a checkpoint that every replica signed.
const MaxCheckpointSize = 16 << 10

// Checkpoint is a state of the log that a quorum of replicas signed.
type Checkpoint struct {
	tlog.Tree
	// Note is the signed text.
	Note []byte
}

// Origin is the first line of an election's checkpoints.
func Origin(e *election.Election) string { return "hustings/" + e.ID.String() }

// KeyName is the name under which a replica signs checkpoints.
func KeyName(replica int) string { return "replica-" + strconv.Itoa(replica+1) }

// CheckpointBody is the text that replicas sign for a tree, with Ed25519.
func CheckpointBody(e *election.Election, tree tlog.Tree) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", Origin(e), tree.N, tree.Hash)
}

// NewCheckpoint writes the note for a tree. signatures[i] is replica i's
// signature on the body, or nil. They are not checked.
func NewCheckpoint(e *election.Election, tree tlog.Tree, signatures [][]byte) Checkpoint {
	note := append(CheckpointBody(e, tree), '\n')
	for i, signature := range signatures {
		if signature != nil {
			const algorithmEd25519 = "\x01"
			id := sha256.Sum256(append([]byte(KeyName(i)+"\n"+algorithmEd25519), e.Replicas[i].SigningKey[:]...))
			note = fmt.Appendf(note, "— %s %s\n", KeyName(i), base64.StdEncoding.EncodeToString(slices.Concat(id[:4], signature)))
		}
	}
	return Checkpoint{tree, note}
}

// ErrCheckpoint marks a checkpoint that is malformed or not properly signed.
var ErrCheckpoint = errors.New("bad checkpoint")

// OpenCheckpoint accepts a note only in its one encoding, with a quorum of
// signatures of which every one is good.
func OpenCheckpoint(e *election.Election, note []byte) (Checkpoint, error) {
	fail := func(format string, args ...any) (Checkpoint, error) {
		return Checkpoint{}, fmt.Errorf("%w: %s", ErrCheckpoint, fmt.Sprintf(format, args...))
	}
	if len(note) > MaxCheckpointSize {
		return fail("longer than %d bytes", MaxCheckpointSize)
	}
	lines := strings.Split(string(note), "\n")
	if len(lines) < 5 {
		return fail("cut short")
	}
	if lines[0] != Origin(e) {
		return fail("not of this election")
	}
	// What these lenient reads get wrong shows when the note is written again.
	var tree tlog.Tree
	size, _ := strconv.ParseUint(lines[1], 10, 32)
	tree.N = int64(size)
	tree.Hash, _ = tlog.ParseHash(lines[2])
	signatures := make([][]byte, len(e.Replicas))
	for _, line := range lines[4:] {
		number, encoded, _ := strings.Cut(strings.TrimPrefix(line, "— replica-"), " ")
		n, _ := strconv.Atoi(number)
		if raw, _ := base64.StdEncoding.DecodeString(encoded); n >= 1 && n <= len(signatures) && len(raw) > 4 {
			signatures[n-1] = raw[4:]
		}
	}
	c := NewCheckpoint(e, tree, signatures)
	if !bytes.Equal(c.Note, note) {
		return fail("not in its one valid encoding")
	}
	body, signed := CheckpointBody(e, tree), 0
	for i, signature := range signatures {
		if signature == nil {
			continue
		}
		if !ed25519.Verify(e.Replicas[i].SigningKey[:], body, signature) {
			return fail("the signature of %s does not hold", election.Party{Role: election.Board, Index: i})
		}
		signed++
	}
	if signed < e.ReceiptQuorum {
		return fail("%d replicas signed it, and %d must", signed, e.ReceiptQuorum)
	}
	return c, nil
}

// Verifier checks checkpoints and receipts. It remembers recent checkpoints,
// since many receipts share each. It is safe for concurrent use.
type Verifier struct {
	e *election.Election

	mu     sync.Mutex
	opened recent.Map[string, func() (Checkpoint, error)]
}

const rememberedCheckpoints = 512

// NewVerifier returns a verifier for one election.
func NewVerifier(e *election.Election) *Verifier {
	v := &Verifier{e: e}
	v.opened.Size = rememberedCheckpoints
	return v
}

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
