package keyholder

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

const pinVersion = 1

// ErrOtherList refuses to decrypt a second list.
var ErrOtherList = errors.New("this party has pinned another list, and decrypts only one: the board may have shown it two logs")

// ErrOtherProof refuses to release a second proof of one shuffle.
var ErrOtherProof = errors.New("this party has made two different proofs of one shuffle, so its memory or disk may be faulty")

// pinList makes list the only one of a box that the party will ever decrypt.
func (v *View) pinList(box int, list election.Hash) error {
	suffix := ".pin"
	if box > 0 {
		suffix = fmt.Sprintf(".box-%d.pin", box+1)
	}
	return v.pin(suffix, "list", list, ErrOtherList)
}

// pinProof makes proof the only one from a sealed seed that the party will ever
// release. All proofs from one seed use the same random masks. If a hardware fault
// spoiled one of them, anyone who had both that proof and the right one could work out
// the permutation.
func (v *View) pinProof(sealed []byte, proof election.Hash) error {
	name := sha256.Sum256(sealed)
	return v.pin(fmt.Sprintf(".proof-%x.pin", name[:16]), "proof", proof, ErrOtherProof)
}

// pin writes a hash to a file in the key folder. If the file already holds a different
// hash, it returns the error other.
func (v *View) pin(suffix, what string, h election.Hash, other error) error {
	path, want := v.file(suffix), fmt.Sprintf("{\"version\": %d, %q: %q}\n", pinVersion, what, h)
	pinned, err := durable.WriteOnce(path, []byte(want), 0o600)
	if !errors.Is(err, durable.ErrDiffers) {
		return err
	}
	if err := election.RefuseLater(pinned, pinVersion); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Errorf("refusing the %s %s: %w (see %s)", what, h, other, path)
}
