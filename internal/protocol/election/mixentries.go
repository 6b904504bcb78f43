package election

import (
	"cmp"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
)

// This file holds the mixers' entries after the close.

// Shuffling says which list an attempt shuffles, and at which position in the chain.
type Shuffling struct {
	// Box is the index of the first box in the list's stack.
	Box int
	// Position is the number of links before this one in the chain.
	Position int
	// Input is the Index of the list to shuffle.
	Input Hash
	// Rows is m, the number of rows in which the proof lays the list out.
	Rows int
}

// Attempt records that a mixer has begun a shuffle. Sealed is for that mixer alone, and tells
// it after a restart whether it can still make the shuffle's secret seed.
type Attempt struct {
	Mixer int
	// Number counts the mixer's attempts in the stack from 1.
	Number int
	Shuffling
	Sealed []byte
}

// Completion ends an attempt with its output and proof.
type Completion struct {
	Mixer  int
	Number int
	Shuffling
	Output, Proof Blob
	// Salt is empty, or else the digest of the partner with whom the mixer proves.
	Salt []byte
	// Role is not encoded, since it follows from the salt and the position.
	Role shuffle.Role
}

// Abandon ends an attempt without an output.
type Abandon struct {
	Mixer  int
	Number int
	Box    int
}

// Move is a mixer's vote to send Target to the end of the order, in every stack.
type Move struct {
	Mixer  int
	Target int
	// Round is the number of times that a majority has moved Target before.
	Round int
}

// Decryption is a mixer's shares for a list, one row for each ciphertext.
type Decryption struct {
	Mixer int
	// Number counts the mixer's decryptions in the stack from 1.
	Number int
	Box    int
	List   Hash
	Shares Blob
	Proof  []byte
	// Lot is the mixer's proved part of the seed for lots.
	Lot []byte
}

// box visits the index of a stack, which version 1 leaves out, and returns that box.
func (c *codec) box(index *int) *Box {
	if c.e.Rules().Classes {
		number(c, index, 2)
	}
	if *index >= len(c.e.Boxes) {
		c.fail("names box %d, and the election has %d", *index+1, len(c.e.Boxes))
		return c.e.Boxes[0]
	}
	return c.e.Boxes[*index]
}

// shuffling returns the size of a row of the lists.
func (c *codec) shuffling(s *Shuffling) (rowSize int) {
	rowSize = c.box(&s.Box).CiphertextSize()
	number(c, &s.Position, 1)
	c.fixed(s.Input[:])
	number(c, &s.Rows, 2)
	return rowSize
}

// BoxOf returns the first box of the stack that an entry of the mix is about, if it is about one.
func BoxOf(entry Entry) (int, bool) {
	if entry, ok := entry.(interface{ box() int }); ok {
		return entry.box(), true
	}
	return 0, false
}

func (s Shuffling) box() int   { return s.Box }
func (x *Abandon) box() int    { return x.Box }
func (x *Decryption) box() int { return x.Box }

// Kind implements Entry.
func (*Attempt) Kind() Kind { return KindAttempt }

func (x *Attempt) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	number(c, &x.Number, 2)
	c.shuffling(&x.Shuffling)
	c.sized(&x.Sealed)
}

func (x *Attempt) key() uniqueKey { return keyFor(KindAttempt, x.Mixer, x.Box, x.Number) }

func (x *Attempt) check(s *State) *Refusal {
	if open := s.open[MixerBox{x.Mixer, x.Box}]; open != nil {
		return refuse(OutOfOrder, "%s has not ended attempt %d", Party{Mixer, x.Mixer}, open.Number)
	}
	if x.Position >= len(s.mixers) {
		return refuse(Malformed, "a chain of %d mixers has no position %d", len(s.mixers), x.Position)
	}
	return s.checkNext(x, Party{Mixer, x.Mixer})
}

func (x *Attempt) apply(s *State) {
	s.mixers[x.Mixer].Attempts++
	s.open[MixerBox{x.Mixer, x.Box}] = x
}

// Kind implements Entry.
func (*Completion) Kind() Kind { return KindCompletion }

func (x *Completion) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	number(c, &x.Number, 2)
	c.ciphertexts(&x.Output, c.shuffling(&x.Shuffling))
	c.blob(&x.Proof, 1)
	if c.e.Rules().Pairs {
		c.sized(&x.Salt)
	}
	if c.decoding && len(x.Salt) > 0 {
		x.Role = c.e.partnerAt(x.Position)
	}
}

func (x *Completion) key() uniqueKey { return keyFor(KindCompletion, x.Mixer, x.Box, x.Number) }
func (x *Completion) apply(s *State) { delete(s.open, MixerBox{x.Mixer, x.Box}) }

func (x *Completion) check(s *State) *Refusal {
	if refusal := s.checkOpen(x.Mixer, x.Box, x.Number); refusal != nil {
		return refusal
	}
	if x.Shuffling != s.open[MixerBox{x.Mixer, x.Box}].Shuffling {
		return refuse(OutOfOrder, "%s completes another statement than it attempted", Party{Mixer, x.Mixer})
	}
	return x.checkForm(s)
}

func (x *Completion) checkForm(s *State) *Refusal {
	return cmp.Or(s.e.checkSalt(x), s.checkShuffleSize(Party{Mixer, x.Mixer}, x.Box, x.Output, x.Proof))
}

func (x *Completion) blobs() []Blob {
	if x.Role == shuffle.First {
		return []Blob{x.Proof}
	}
	return []Blob{x.Output, x.Proof}
}

// Kind implements Entry.
func (*Abandon) Kind() Kind { return KindAbandon }

func (x *Abandon) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	number(c, &x.Number, 2)
	c.box(&x.Box)
}

func (x *Abandon) key() uniqueKey          { return keyFor(KindAbandon, x.Mixer, x.Box, x.Number) }
func (x *Abandon) check(s *State) *Refusal { return s.checkOpen(x.Mixer, x.Box, x.Number) }
func (x *Abandon) apply(s *State)          { delete(s.open, MixerBox{x.Mixer, x.Box}) }

// Kind implements Entry.
func (*Move) Kind() Kind { return KindMove }

func (x *Move) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	c.party(Mixer, &x.Target)
	number(c, &x.Round, 2)
}

func (x *Move) key() uniqueKey { return keyFor(KindMove, x.Mixer, x.Target, x.Round) }

func (x *Move) check(s *State) *Refusal {
	return checkNumber(x, Party{Mixer, x.Mixer}, x.Round, s.mixers[x.Target].Moves)
}

func (x *Move) cast(s *State) (decisive bool) {
	target := &s.mixers[x.Target]
	target.votes++
	if target.votes < Majority(len(s.mixers)) {
		return false
	}
	target.votes = 0
	target.Moves++
	return true
}

// Kind implements Entry.
func (*Decryption) Kind() Kind { return KindDecryption }

func (x *Decryption) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	number(c, &x.Number, 2)
	box := c.box(&x.Box)
	c.fixed(x.List[:])
	c.blob(&x.Shares, box.Width()*group.ElementSize)
	c.sized(&x.Proof)
	c.sized(&x.Lot)
}

func (x *Decryption) key() uniqueKey { return keyFor(KindDecryption, x.Mixer, x.Box, x.Number) }
func (x *Decryption) blobs() []Blob  { return []Blob{x.Shares} }

func (x *Decryption) check(s *State) *Refusal {
	author := Party{Mixer, x.Mixer}
	return cmp.Or(s.checkNext(x, author), checkRows(author, x.Shares, s.stackAt[x.Box].Ballots))
}
