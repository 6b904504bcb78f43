package election

import (
	"slices"

	"hustings/internal/crypto/shuffle"
)

// This file holds the log's rules for paired proofs, which only version 3 has. See docs/specification/pairs.md.

// SaltSize is the length of a partner's digest.
const SaltSize = len(shuffle.Statement{}.Salt)

// partnerAt returns the role of a mixer that pairs at a position of the chain. Pairs are counted
// from the end, so with an odd number of mixers the first has no partner.
func (e *Election) partnerAt(position int) shuffle.Role {
	switch {
	case !e.Rules().Pairs:
		return shuffle.Alone
	case (len(e.Mixers)-position)%2 == 0:
		return shuffle.First
	case position > 0:
		return shuffle.Second
	}
	return shuffle.Alone
}

func (e *Election) checkSalt(x *Completion) *Refusal {
	if len(x.Salt) > 0 && (len(x.Salt) != SaltSize || x.Number != 1 || e.partnerAt(x.Position) == shuffle.Alone) {
		return refuse(Malformed, "a salt has %d bytes, and only a first attempt that has a partner takes one", SaltSize)
	}
	return nil
}

// MiddleLists returns, without repeats, the middle list of each partner's completion. Those lists
// belong in the record, but Blobs leaves them out, since no entry and no result waits for them.
func MiddleLists(notices []Notice) (middles []Blob) {
	for _, n := range notices {
		c, ok := n.Entry.(*Completion)
		if !ok || c.Role == shuffle.Alone {
			continue
		}
		list := c.Output
		if c.Role == shuffle.Second {
			list.Index = c.Input
		}
		if !slices.Contains(middles, list) {
			middles = append(middles, list)
		}
	}
	return middles
}

// MiddleList publishes the list between two partners, so that their links can join singly.
type MiddleList struct {
	MixerBox
	List Blob
}

// Kind implements Entry.
func (*MiddleList) Kind() Kind { return KindMiddleList }

func (x *MiddleList) fields(c *codec) { c.ciphertexts(&x.List, x.visit(c).CiphertextSize()) }
func (x *MiddleList) key() uniqueKey  { return keyFor(x.Kind(), x.Mixer, x.Box, 0) }
func (x *MiddleList) blobs() []Blob   { return []Blob{x.List} }

func (x *MiddleList) check(s *State) *Refusal {
	return checkRows(Party{Mixer, x.Mixer}, x.List, s.stackAt[x.Box].Ballots)
}
