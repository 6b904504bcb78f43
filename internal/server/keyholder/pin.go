package keyholder

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
)

// ErrOtherList refuses to decrypt a second list.
var ErrOtherList = errors.New("this party has pinned another list, and decrypts only one: the board may have shown it two logs")

// ErrOtherProof refuses to release a second proof of one shuffle.
var ErrOtherProof = errors.New("this party has made two different proofs of one shuffle, so its memory or disk may be faulty")

// pinList makes list the only one of its stack's boxes that the party will ever decrypt. A fork could sort
// the boxes into other stacks, so the stacking is pinned too. That takes one file for any number of boxes.
func (v *View) pinList(stack *election.Stack, list election.Hash) error {
	if stack.Partition != nil && len(v.Election.Boxes) > 1 {
		if err := partykey.Pin(v.file(".stacks.pin"), "stacking", election.Stacking(v.State.Stacks()), ErrOtherList); err != nil {
			return err
		}
	}
	suffix := ".pin"
	if stack.Index > 0 {
		suffix = fmt.Sprintf(".box-%d.pin", stack.Index+1)
	}
	return partykey.Pin(v.file(suffix), "list", list, ErrOtherList)
}

// PinProof makes proof the only one from the seed with a name that the party will ever
// release. All proofs from one seed use the same random masks. If a hardware fault
// spoiled one of them, anyone who had both that proof and the right one could work out
// the permutation.
func (v *View) PinProof(seedName []byte, proof election.Hash) error {
	name := sha256.Sum256(seedName)
	err := partykey.Pin(v.file(fmt.Sprintf(".proof-%x.pin", name[:16])), "proof", proof, ErrOtherProof)
	if errors.Is(err, partykey.ErrDamagedPin) { // It is always safe to give the shuffle up, and make another.
		return fmt.Errorf("%w; it may be that %w", err, ErrOtherProof)
	}
	return err
}
