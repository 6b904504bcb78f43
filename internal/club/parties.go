package club

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/standing/ledger"
)

// A club holds every key, so one command can take the steps of several parties.

// Party returns the party of a role in the club to which another party's key folder belongs.
// It returns nil if the folder is not a club's.
func Party(role election.Role, other *node.Identity, keys string) (*node.Identity, error) {
	if len(other.Election.Registrars) > 1 {
		return nil, nil
	}
	key, err := partykey.Load(filepath.Join(keys, "..", string(role)))
	if errors.Is(err, fs.ErrNotExist) {
		key = ledger.RoleKey(other.Key, role) // The key of a club with a desk gives all the others.
		if _, found := other.Election.Find(key.Card().SigningKey); !found {
			return nil, nil
		}
	} else if err != nil {
		return nil, err
	}
	return identity.New(other.Election, other.Network, key, role)
}

// ChangeRoll puts the book's changes on the board. It takes the registrar's and the officer's steps twice,
// since a slot can be struck only once it has joined the roll.
func ChangeRoll(ctx context.Context, book *registrar.Book, asOfficer *node.Identity, say func(format string, args ...any)) error {
	for range 2 {
		err := book.Publish(ctx)
		if err != nil || !book.NeedsOfficer() {
			return err
		}
		change, err := officer.Amendment(ctx, asOfficer)
		if err != nil || change.Entry == nil {
			return err
		}
		say("%s", change.Effect)
		err = change.Make(ctx, asOfficer)
		if err != nil {
			return err
		}
	}
	return nil
}
