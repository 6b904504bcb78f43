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

	hashes Hashes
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
	t := new(Tree)
	for _, hash := range hashes {
		t.hashes.addHash(hash)
	}
	t.Root = t.hashes.Root(int64(size))
	return t
}

// Hashes holds those of a tree that grows, as a log's does. The zero value has no leaves.
type Hashes struct {
	size   int64
	stored []tlog.Hash
}

// Add appends leaves.
func (h *Hashes) Add(leaves ...[]byte) {
	for _, leaf := range leaves {
		h.addHash(tlog.RecordHash(leaf))
	}
}

func (h *Hashes) addHash(leaf tlog.Hash) {
	h.stored = append(h.stored, inMemory(tlog.StoredHashesForRecordHash(h.size, leaf, h))...)
	h.size++
}

// Root returns that of the first leaves.
func (h *Hashes) Root(size int64) tlog.Hash { return inMemory(tlog.TreeHash(size, h)) }

// Prove shows that a leaf is among the first.
func (h *Hashes) Prove(size, index int64) tlog.RecordProof {
	return inMemory(tlog.ProveRecord(size, index, h))
}

// ReadHashes implements tlog.HashReader.
func (h *Hashes) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, h.stored[i])
	}
	return hashes, nil
}

// inMemory drops an error that only a failed read, or an index outside the tree, could cause.
func inMemory[T any](v T, err error) T {
	if err != nil {
		panic("hashtree: " + err.Error())
	}
	return v
}

// Path returns the hashes that prove a leaf, joined.
func (t *Tree) Path(index int) (path []byte) {
	for _, h := range t.hashes.Prove(t.hashes.size, int64(index)) {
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
