package shuffle

import (
	"slices"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/transcript"
)

// This file is all that a pair adds to the proof. See docs/specification/pairs.md.

// Role is a prover's part in a pair.
type Role string

// The roles, as the transcript spells them.
const (
	Alone  Role = ""
	First  Role = "first"
	Second Role = "second"
)

// sharedWeights returns the digest that stands for both partners' weights.
func (c *Challenges) sharedWeights() [64]byte {
	first, second := c.Digest, c.statement.Salt
	if c.statement.Role == Second {
		first, second = second, first
	}
	t := transcript.New("hustings/pair/3", c.election)
	t.Append("first", first[:])
	t.Append("second", second[:])
	return t.Digest("t")
}

// Agree checks that two partners state the same sum for their middle list, under the same
// weights. If both their outputs pass Weigh too, those two lists hold the same plaintexts.
// A *lists.CheckError does not say which partner is at fault.
func Agree(first, second *Obligation) error {
	switch {
	case !first.made || first.salt != second.digest || second.salt != first.digest:
		return lists.Failf("Q3", "the partners' salts are not each other's digests")
	case !slices.Equal(first.inputSum, second.inputSum):
		return lists.Failf("Q4", "the partners state different sums for the list between them")
	}
	return nil
}
