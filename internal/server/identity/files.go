package identity

import (
	"cmp"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

// Files names what any party needs, online or not.
type Files struct {
	Manifest, Network, KeyDir string
	// AllowInsecure accepts a manifest with the test-small suite.
	AllowInsecure bool
}

// Load reads the files of a party, which must have role unless that is empty.
func (f Files) Load(role election.Role) (*Identity, error) {
	key, err := partykey.Load(f.KeyDir)
	if err != nil {
		return nil, err
	}
	return f.LoadWith(key, role)
}

// Election reads the manifest.
func (f Files) Election() (*election.Election, error) {
	data, err := record.ReadFile(f.Manifest, election.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	return election.Load(data, f.AllowInsecure)
}

// LoadWith is Load with a key from elsewhere than the key folder.
func (f Files) LoadWith(key *partykey.Key, role election.Role) (*Identity, error) {
	e, err := f.Election()
	if err != nil {
		return nil, err
	}
	network, err := addressbook.ReadNetwork(f.Network)
	if err != nil {
		return nil, err
	}
	self, _ := e.Find(key.Card().SigningKey)
	id, err := New(e, network, key, cmp.Or(role, self.Role))
	if err == nil {
		id.keepIn(f)
	}
	return id, err
}

// keepIn makes the identity store what it hears of moves and of its party's fronts.
func (id *Identity) keepIn(f Files) {
	id.book.file = f.Network
	id.book.keyDir = f.KeyDir
	id.book.suspected.Interval = 2 * swapTimeout
	id.rosters.file = rosterFile(f.KeyDir, id.Election)
}
