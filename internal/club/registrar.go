package club

import (
	"errors"
	"io/fs"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
)

// Registrar returns the registrar of the club whose officer has the given key folder.
// It returns nil if the folder is not a club's.
func Registrar(officer *node.Identity, keys string) (*node.Identity, error) {
	key, err := partykey.Load(filepath.Join(keys, "..", string(election.Registrar)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return node.NewIdentity(officer.Election, officer.Network, key, election.Registrar)
}
