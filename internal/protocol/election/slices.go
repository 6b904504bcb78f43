package election

import (
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
)

// MixerBox says who writes an entry, and for which stack.
type MixerBox struct{ Mixer, Box int }

// SharesDigest holds the hash of the decryption shares that a mixer gave to the other
// mixers. The shares themselves are not part of the record. If they were wrong, the
// hash lets a checker prove who gave them.
type SharesDigest struct {
	MixerBox
	List, Shares Hash
}

// Slice is the part of a stack's plaintexts that a mixer worked out from everyone's shares.
type Slice struct {
	MixerBox
	Plaintexts Blob
}

// SliceProof is a mixer's part of the proof that all of a stack's slices are right.
type SliceProof struct {
	MixerBox
	// Sum holds the mixer's decryption shares of the list's weighted sum, and Lot its
	// part of the seed for lots. Each ends with its proof.
	Sum, Lot []byte
}

// SliceOf returns the number of the slice, from 0, that a mixer publishes for a stack. In
// a small stack only slice 0 has any rows, so that slice goes to a different mixer in
// each stack.
func (e *Election) SliceOf(x MixerBox) int { return (x.Mixer + x.Box) % len(e.Mixers) }

// ChainEnds returns the List of a Result, given the last list of each stack's chain.
func ChainEnds(lists []Hash) Hash {
	ends := lists[0]
	for _, list := range lists[1:] {
		ends = sha256.Sum256(slices.Concat(ends[:], list[:]))
	}
	return ends
}

// Kind implements Entry.
func (*SharesDigest) Kind() Kind { return KindSharesDigest }

// Kind implements Entry.
func (*Slice) Kind() Kind { return KindSlice }

// Kind implements Entry.
func (*SliceProof) Kind() Kind { return KindSliceProof }

func (x *MixerBox) visit(c *codec) *Box {
	c.party(Mixer, &x.Mixer)
	return c.box(&x.Box)
}

func (x *SharesDigest) fields(c *codec) {
	x.visit(c)
	c.fixed(x.List[:])
	c.fixed(x.Shares[:])
}

func (x *Slice) fields(c *codec) { c.blob(&x.Plaintexts, x.visit(c).Width()*group.ElementSize) }

func (x *SliceProof) fields(c *codec) {
	x.visit(c)
	c.sized(&x.Sum)
	c.sized(&x.Lot)
}

func (x *SharesDigest) key() uniqueKey { return keyFor(x.Kind(), x.Mixer, x.Box, 0) }
func (x *Slice) key() uniqueKey        { return keyFor(x.Kind(), x.Mixer, x.Box, 0) }
func (x *SliceProof) key() uniqueKey   { return keyFor(x.Kind(), x.Mixer, x.Box, 0) }

func (x *Slice) blobs() []Blob { return []Blob{x.Plaintexts} }

func (x MixerBox) box() int { return x.Box }

func (x *Slice) check(s *State) *Refusal {
	if refusal := s.checkAllWrote(KindSharesDigest, x.Box); refusal != nil {
		return refusal
	}
	rows := lists.SliceRows(s.stackAt[x.Box].Ballots, s.e.Boxes[x.Box].Width()*group.ElementSize, s.e.SliceOf(x.MixerBox), len(s.mixers))
	return checkRows(Party{Mixer, x.Mixer}, x.Plaintexts, rows)
}

func (x *SliceProof) check(s *State) *Refusal { return s.checkAllWrote(KindSlice, x.Box) }

func (s *State) checkAllWrote(kind Kind, box int) *Refusal {
	for i := range s.mixers {
		if !s.has(keyFor(kind, i, box, 0)) {
			return refuse(TooEarly, "too early: %s has written no %s entry for box %d", Party{Mixer, i}, kind, box+1)
		}
	}
	return nil
}
