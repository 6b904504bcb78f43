// Package witness makes a mixer a witness of the board's log, in the formats of
// c2sp.org/tlog-witness and c2sp.org/tlog-cosignature.
//
// A witness keeps the replicas from signing two different logs unnoticed. It remembers
// the size and root hash of the last log that it cosigned, which is called its head.
//  1. It cosigns only a tree that the manifest's quorum of replicas signed.
//  2. It moves its head only to an extension of it, or to a standing checkpoint that is
//     at least as long. The second case lets it leave a branch that the board has
//     dropped.
//  3. The new head is on disk before the cosignature leaves.
//
// It shares no lock, queue or connection with the mix, and needs nothing from the
// board in order to start. docs/specification/http.md gives its paths.
package witness

import (
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
)

// The reasons for which a witness refuses to cosign, besides a *boardapi.OldSizeError.
var (
	ErrUnsigned     = errors.New("the checkpoint lacks a quorum of good signatures from replicas")
	ErrOldTooLarge  = errors.New("the old size is above the checkpoint's")
	ErrOtherRoot    = errors.New("the witness's head has this size and another root")
	ErrInconsistent = errors.New("the proof does not show that the checkpoint extends the witness's head")
)

// Check returns nil if a witness may move its head to the tree of an addition.
// A witness that has no head yet passes the zero Tree.
func Check(q record.Quorum, keys record.SignatureChecker, head tlog.Tree, a *boardapi.Addition) error {
	switch {
	case record.Count(a.Signatures) < q.Signers || a.Verify(keys) != nil:
		return ErrUnsigned
	case a.Old > a.N:
		return ErrOldTooLarge
	case a.Old != head.N:
		return &boardapi.OldSizeError{Size: head.N}
	case q.Stands(a.SignedTree):
		// The checkpoint already stands. If it does not extend the head, then the head
		// is on a branch that can never stand, and is safe to leave.
		return nil
	case head.N == 0 && len(a.Proof) == 0:
		return nil
	case head.N == a.N && head.Hash != a.Hash:
		return ErrOtherRoot
	case tlog.CheckTree(a.Proof, a.N, a.Hash, head.N, head.Hash) != nil:
		return ErrInconsistent
	}
	return nil
}
