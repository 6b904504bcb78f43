package registrar

import (
	"crypto/sha256"
	"maps"
	"slices"

	"hustings/internal/protocol/election"
)

// A club that goes on from a copy publishes some slots and versions for a second time, perhaps for other members than
// those who hold the first codes. So each code is derived with the salt of the last restore entry before its publication.

// A restore is such an entry, with all that this registrar had published before it.
type restore struct {
	Salt     election.Salt `json:"salt"`
	Slots    int           `json:"slots"`
	Versions map[int]int   `json:"versions"`
}

func (v *boardView) noteRestore(x *election.Restore) {
	v.Restores = append(slices.Clip(v.Restores), restore{x.Salt, v.Lengths[v.self], maps.Clone(v.Versions)})
}

// salt returns that of a code which is published, or is about to be. It is zero for a code from before any restore.
func (v *boardView) salt(slot, version int) election.Salt {
	for _, r := range slices.Backward(v.Restores) {
		if slot >= r.Slots || version > r.Versions[slot] {
			return r.Salt
		}
	}
	return election.Salt{}
}

// salted returns the codes that have a salt.
func (c Codes) salted(salt election.Salt) Codes {
	if salt != (election.Salt{}) {
		c.secret = sha256.Sum256(slices.Concat([]byte("hustings/v6/salted-codes"), c.secret[:], salt[:]))
	}
	return c
}
