package keyholder

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
)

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
	return partykey.Pin(v.file(suffix), "list", list, ErrOtherList)
}

// PinProof makes proof the only one from a sealed seed that the party will ever
// release. All proofs from one seed use the same random masks. If a hardware fault
// spoiled one of them, anyone who had both that proof and the right one could work out
// the permutation.
func (v *View) PinProof(sealed []byte, proof election.Hash) error {
	return partykey.Pin(v.seedFile("proof", sealed), "proof", proof, ErrOtherProof)
}

// saltPin says under which salt a sealed seed is proved. An empty salt means alone.
type saltPin struct {
	Version int    `json:"version"`
	Salt    []byte `json:"salt"`
}

// PinSalt returns the one salt under which a sealed seed is ever proved. Unless an earlier run
// has stored it, it asks choose, and stores the answer first.
func (v *View) PinSalt(sealed []byte, choose func() ([]byte, error)) ([]byte, error) {
	path := v.seedFile("salt", sealed)
	data, err := partykey.Once(path, func() ([]byte, error) {
		salt, err := choose()
		if err != nil {
			return nil, err
		}
		return json.Marshal(saltPin{partykey.OnceVersion, salt})
	})
	if err != nil {
		return nil, err
	}
	var pin saltPin
	if json.Unmarshal(data, &pin) != nil || len(pin.Salt) != 0 && len(pin.Salt) != election.SaltSize {
		return nil, fmt.Errorf("%s is damaged: %w", path, ErrOtherProof)
	}
	return pin.Salt, nil
}

func (v *View) seedFile(what string, sealed []byte) string {
	name := sha256.Sum256(sealed)
	return v.file(fmt.Sprintf(".%s-%x.pin", what, name[:16]))
}
