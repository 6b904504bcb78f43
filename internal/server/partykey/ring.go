package partykey

import (
	"encoding/json"
	"errors"
	"slices"

	"hustings/internal/protocol/election"
)

const ringVersion = 2

// A Ring is what one backup holds: a group's key for each of its roles, or one key under AnyRole.
type Ring map[election.Role]*Key

// AnyRole stands for the role of a key that was backed up alone, which only a manifest tells.
const AnyRole election.Role = ""

type ringFile struct {
	Version int                               `json:"version"`
	Keys    map[election.Role]json.RawMessage `json:"keys"`
}

func (r Ring) bytes() ([]byte, error) {
	if alone, ok := r[AnyRole]; ok {
		return alone.Bytes(), nil
	}
	file := ringFile{Version: ringVersion, Keys: map[election.Role]json.RawMessage{}}
	for role, key := range r {
		file.Keys[role] = key.Bytes()
	}
	return json.MarshalIndent(file, "", " ")
}

// parseRing reads a ring or a key file. Its errors never quote it.
func parseRing(data []byte) (Ring, error) {
	if err := election.RefuseLater(data, ringVersion); err != nil {
		return nil, err
	}
	var file ringFile
	if json.Unmarshal(data, &file) != nil || file.Version != ringVersion {
		key, err := Parse(data)
		if err != nil {
			return nil, err
		}
		return Ring{AnyRole: key}, nil
	}
	ring := Ring{}
	for role, stored := range file.Keys {
		if !slices.Contains(election.Roles, role) {
			return nil, errors.New("the backup is damaged: it holds a key of no known role")
		}
		key, err := Parse(stored)
		if err != nil {
			return nil, err
		}
		ring[role] = key
	}
	if len(ring) == 0 {
		return nil, errors.New("the backup is damaged: it holds no key")
	}
	return ring, nil
}

// Roles returns the ring's roles in the manifest's order, or none for a key that was backed up alone.
func (r Ring) Roles() []election.Role {
	return slices.DeleteFunc(slices.Clone(election.Roles), func(role election.Role) bool { return r[role] == nil })
}

// Copy returns the ring's copy of a key, or nil.
func (r Ring) Copy(of *Key) *Key {
	for _, key := range r {
		if key.Card() == of.Card() {
			return key
		}
	}
	return nil
}
