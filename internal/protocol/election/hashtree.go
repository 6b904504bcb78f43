package election

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A hashTree is the Merkle tree of RFC 6962 over one or more leaves, in memory.
type hashTree struct {
	size   int64
	stored []tlog.Hash
	root   Hash
}

func newHashTree(leaves [][]byte) *hashTree {
	t := &hashTree{size: int64(len(leaves))}
	for i, leaf := range leaves {
		t.stored = append(t.stored, inMemory(tlog.StoredHashes(int64(i), leaf, t))...)
	}
	t.root = Hash(inMemory(tlog.TreeHash(t.size, t)))
	return t
}

// inMemory drops an error that only a failed read, or an index outside the tree, could cause.
func inMemory[T any](v T, err error) T {
	if err != nil {
		panic("election: " + err.Error())
	}
	return v
}

// ReadHashes implements tlog.HashReader.
func (t *hashTree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, t.stored[i])
	}
	return hashes, nil
}

// path returns the hashes that prove a leaf, joined.
func (t *hashTree) path(index int) (path []byte) {
	for _, h := range inMemory(tlog.ProveRecord(t.size, int64(index), t)) {
		path = append(path, h[:]...)
	}
	return path
}

// isLeaf reports whether a path proves a leaf at an index, in a tree of some size.
func isLeaf(root Hash, size, index int, leaf, path []byte) bool {
	if len(path)%tlog.HashSize != 0 {
		return false
	}
	var proof tlog.RecordProof
	for h := range slices.Chunk(path, tlog.HashSize) {
		proof = append(proof, tlog.Hash(h))
	}
	return tlog.CheckRecord(proof, int64(size), tlog.Hash(root), int64(index), tlog.RecordHash(leaf)) == nil
}
