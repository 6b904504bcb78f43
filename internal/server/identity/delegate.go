package identity

import (
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// This file has a front's identity: how a party delegates a key to one, and how the front loads it.

// frontKeyFile is not named as a party's key is, so that no command takes one for the other.
const frontKeyFile = "front.key"

func errRemoved(from election.Party) error {
	return fmt.Errorf("%s has removed this front: stop it for good, and add another with 'hustings front add'", from)
}

// AddFront puts a new front on the party's roster, and writes all the files that the front needs.
func (id *Identity) AddFront(name string, to Files) error {
	roster := id.Roster(id.Self)
	added := max(time.Now().UnixMilli(), roster.Serial+1)
	key := id.Key.Delegate(id.Election.ID, name, added)
	fronts := append(slices.Clone(roster.Fronts), addressbook.Front{Name: name, Key: key.Card().SigningKey, Added: added})
	roster, err := roster.With(id.Election, fronts, id.Key.Signing(), time.Now())
	if err != nil {
		return err
	}
	if err := id.writeFront(key, roster, to); err != nil {
		return err
	}
	return errors.Join(id.HearRosters(roster), id.SyncRoster())
}

// RestoreFront writes the files of a front on the party's roster again. The roster stays as it is, so many can be restored at once.
func (id *Identity) RestoreFront(front addressbook.Front, to Files) error {
	return id.writeFront(id.Key.Delegate(id.Election.ID, front.Name, front.Added), id.Roster(id.Self), to)
}

func (id *Identity) writeFront(key *partykey.Key, roster addressbook.Roster, to Files) error {
	network := id.Addresses()
	if id.Self.Role == election.Issuer {
		network = network.Public() // A claim front dials no peer address.
	}
	if err := durable.MkdirAll(to.KeyDir, 0o700); err != nil {
		return err
	}
	for path, data := range map[string][]byte{
		to.Manifest: id.Election.Bytes, to.Network: network.Bytes(),
		filepath.Join(to.KeyDir, frontKeyFile): key.Bytes(), rosterFile(to.KeyDir, id.Election): roster.Bytes(),
	} {
		if err := durable.WriteFile(path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// RemoveFront takes a front off the party's roster. Each node refuses its key once it has heard.
func (id *Identity) RemoveFront(name string) error {
	roster := id.Roster(id.Self)
	place := slices.Index(roster.Names(), name)
	if place < 0 {
		return fmt.Errorf("%s has no front named %.40q", id.Self, name)
	}
	roster, err := roster.With(id.Election, slices.Delete(slices.Clone(roster.Fronts), place, place+1), id.Key.Signing(), time.Now())
	if err != nil {
		return err
	}
	return errors.Join(id.HearRosters(roster), id.SyncRoster())
}

// LoadFront reads the files that AddFront wrote. The identity's Self is the front's party, and its Key is the front's own.
func (f Files) LoadFront() (*Identity, error) {
	key, err := partykey.LoadFile(filepath.Join(f.KeyDir, frontKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no front's key: run this in a folder that 'hustings front add' has made", f.KeyDir)
	}
	if err != nil {
		return nil, err
	}
	e, err := f.Election()
	if err != nil {
		return nil, err
	}
	network, err := addressbook.ReadNetwork(f.Network)
	if err != nil {
		return nil, err
	}
	roster, err := readRoster(rosterFile(f.KeyDir, e), e)
	if err != nil {
		return nil, err
	}
	place := roster.Index(key.Card().SigningKey)
	if place < 0 {
		return nil, errRemoved(roster.Party)
	}
	// The certificate carries the roster, so a node admits a new front before any other has told it.
	subject := pkix.Name{CommonName: e.Fingerprint(), Organization: []string{roster.Party.String()}, OrganizationalUnit: []string{string(roster.Bytes())}}
	id, err := newIdentity(e, network, key, roster.Party, subject)
	if err != nil {
		return nil, err
	}
	id.FrontName = roster.Fronts[place].Name
	id.Board.Home += (1 + place) * len(e.Intakes)
	id.keepIn(f)
	return id, id.HearRosters(roster)
}

// IsClaimFront reports whether this is an issuer's front.
func (id *Identity) IsClaimFront() bool { return id.FrontName != "" && id.Self.Role == election.Issuer }

// CheckOnRoster fails for a front that has heard of its removal.
func (id *Identity) CheckOnRoster() error {
	if id.FrontName != "" && id.Roster(id.Self).Index(id.Key.Card().SigningKey) < 0 {
		return errRemoved(id.Self)
	}
	return nil
}
