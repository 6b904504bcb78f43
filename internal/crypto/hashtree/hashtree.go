// Package hashtree is the Merkle tree of RFC 6962 over one or more leaves, in memory.
package hashtree

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/util/parallel"
)

// A Tree has its leaves' hashes, and all those above them.
type Tree struct {
	Root [tlog.HashSize]byte

	size   int64
	stored []tlog.Hash
}

// New hashes some leaves, which it asks for on all cores.
func New(size int, leaf func(index int) []byte) *Tree {
	const together = 16
	hashes := make([]tlog.Hash, size)
	parallel.Do(size, together, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			hashes[i] = tlog.RecordHash(leaf(i))
		}
	})
	t := &Tree{size: int64(size)}
	for i, hash := range hashes {
		t.stored = append(t.stored, inMemory(tlog.StoredHashesForRecordHash(int64(i), hash, t))...)
	}
	t.Root = inMemory(tlog.TreeHash(t.size, t))
	return t
}

// inMemory drops an error that only a failed read, or an index outside the tree, could cause.
func inMemory[T any](v T, err error) T {
	if err != nil {
		panic("hashtree: " + err.Error())
	}
	return v
}

// ReadHashes implements tlog.HashReader.
func (t *Tree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, t.stored[i])
	}
	return hashes, nil
}

// Path returns the hashes that prove a leaf, joined.
func (t *Tree) Path(index int) (path []byte) {
	for _, h := range inMemory(tlog.ProveRecord(t.size, int64(index), t)) {
		path = append(path, h[:]...)
	}
	return path
}

// IsLeaf reports whether a path proves a leaf at an index, in a tree of some size.
func IsLeaf(root [tlog.HashSize]byte, size, index int, leaf, path []byte) bool {
	if len(path)%tlog.HashSize != 0 {
		return false
	}
	var proof tlog.RecordProof
	for h := range slices.Chunk(path, tlog.HashSize) {
		proof = append(proof, tlog.Hash(h))
	}
	return tlog.CheckRecord(proof, int64(size), root, int64(index), tlog.RecordHash(leaf)) == nil
}
