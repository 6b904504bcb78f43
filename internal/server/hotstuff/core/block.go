package core

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A share is what one block may add of one replica's batches.
const (
	ShareBytes   = 2 << 20
	ShareBatches = 32
	// MaxBatch is the size of the largest batch.
	MaxBatch = 1 << 20
	// MaxRefs is the most batches in a block of MaxReplicas: a share of each replica that it carries on, and one that it adds.
	MaxRefs = 2 * MaxReplicas * ShareBatches
)

// A Ref names a batch. An honest author's numbers rise, even across the loss of its disk.
type Ref struct {
	Author int
	Number uint64
	Size   int
	Hash   tlog.Hash
}

// A Batch is entries that one replica has checked. Its Size and Hash must be those of its Data, as [NewBatch] makes them.
type Batch struct {
	Ref
	Epoch     uint64 // numbers begin again in each, so a batch is good only in its own
	Data      []byte
	Signature Signature
}

// NewBatch returns a batch that is not signed yet.
func NewBatch(author int, number uint64, data []byte) *Batch {
	return &Batch{Ref: Ref{author, number, len(data), sha256.Sum256(data)}, Data: data}
}

// Claim returns what the author signs.
func (b *Batch) Claim() Claim { return Claim{Authored, b.Epoch, b.Number, b.Hash} }

// A load is an amount of batches.
type load struct{ bytes, batches int }

func (l load) plus(r Ref) load { return load{l.bytes + r.Size, l.batches + 1} }

func (l load) within(shares int) bool {
	return l.bytes <= shares*ShareBytes && l.batches <= shares*ShareBatches
}

func loadOf(refs []Ref) (l load) {
	for _, r := range refs {
		l = l.plus(r)
	}
	return l
}

// A Point is the log after so many batches of an epoch. A log that no epoch has adopted has epoch 0.
type Point struct {
	Epoch, Count uint64
	Tree         tlog.Tree
}

// A Block is only a header. It never changes once it is sealed.
type Block struct {
	View, ParentView uint64
	Parent           tlog.Hash
	Base             Point
	Batches          []Ref

	id tlog.Hash
}

// Seal returns the block with its ID worked out.
func (b Block) Seal() *Block {
	text := make([]byte, 0, 128+56*len(b.Batches))
	add := func(hash tlog.Hash, numbers ...uint64) {
		text = append(text, hash[:]...)
		for _, number := range numbers {
			text = binary.BigEndian.AppendUint64(text, number)
		}
	}
	add(b.Parent, b.ParentView, b.View)
	add(b.Base.Tree.Hash, uint64(b.Base.Tree.N), b.Base.Epoch, b.Base.Count)
	for _, r := range b.Batches {
		add(r.Hash, uint64(r.Author), r.Number, uint64(r.Size))
	}
	b.id = sha256.Sum256(text)
	return &b
}

// ID returns the hash that votes name.
func (b *Block) ID() tlog.Hash { return b.id }

// Claim returns a claim of some kind about the block.
func (b *Block) Claim(kind Kind) Claim { return Claim{kind, b.Base.Epoch, b.View, b.id} }

// End returns the count of batches once the block is applied.
func (b *Block) End() uint64 { return b.Base.Count + uint64(len(b.Batches)) }

// after returns the block's batches from a count on.
func (b *Block) after(count uint64) []Ref {
	return b.Batches[min(max(count, b.Base.Count), b.End())-b.Base.Count:]
}

// follows reports whether a block carries on all of its parent beyond its own base, and adds no more than it may.
func (b *Block) follows(parent *Block, replicas int) bool {
	switch {
	case b.ParentView != parent.View || b.Parent != parent.id || b.View <= parent.View:
		return false
	case parent.View == 0:
		return b.End() == 0
	case b.Base.Count < parent.Base.Count || b.Base.Count > parent.End() || b.End() < parent.End():
		return false
	case b.Base.Count == parent.Base.Count && b.Base != parent.Base:
		return false
	}
	carried, added := parent.after(b.Base.Count), b.after(parent.End())
	var shares [MaxOldReplicas]load
	for _, r := range added {
		if r.Author >= replicas {
			return false
		}
		shares[r.Author] = shares[r.Author].plus(r)
		if !shares[r.Author].within(1) {
			return false
		}
	}
	return slices.Equal(carried, b.Batches[:len(carried)]) && (len(added) == 0 || loadOf(carried).within(replicas))
}
