package setup

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/util/durable"
)

const guestsFile = "invited.json"

// A guest is one invited party, as the server stores it.
type guest struct {
	// Party is its place in the manifest.
	Party  election.Party `json:"party"`
	Name   string         `json:"name"`
	Secret Secret         `json:"secret"`
	// Card is the text of its card, and Key the signing key on it.
	Card string             `json:"card,omitempty"`
	Key  election.PublicKey `json:"key,omitzero"`
	// Reused says that another key came with the invitation, and Kept that the officer has made sure of the first.
	Reused bool `json:"reused,omitempty"`
	Kept   bool `json:"kept,omitempty"`
	// Confirmed is the election whose fingerprint it says it has compared.
	Confirmed election.Hash `json:"confirmed,omitzero"`
	// Restored says that it was read from the manifest, so the party holds an invitation with another secret.
	Restored bool `json:"restored,omitempty"`
}

// seal completes a secret whose first half is random. The second half lets an officer who has only their key know it for this guest's.
func (g guest) seal(key *partykey.Key, secret Secret) Secret {
	const half = secretSize / 2
	tag := key.Secret(election.Hash{}, fmt.Sprintf("invitation/%x/%s/%s", secret[:half], g.Party.Role, g.Name))
	copy(secret[half:], tag[:])
	return secret
}

func (g guest) wasGiven(key *partykey.Key, secret Secret) bool {
	sealed := g.seal(key, secret)
	return subtle.ConstantTimeCompare(sealed[:], secret[:]) == 1
}

// withSecrets returns the guests, with a new secret for each that has none.
func withSecrets(key *partykey.Key, guests []guest) []guest {
	guests = slices.Clone(guests)
	for i, g := range guests {
		if g.Secret == (Secret{}) {
			rand.Read(g.Secret[:])
			guests[i].Secret = g.seal(key, g.Secret)
		}
	}
	return guests
}

func (g guest) inDoubt() bool { return g.Reused && !g.Kept }

// readGuests returns nothing for a folder in which no set-up has begun.
func readGuests(dir string) ([]guest, error) {
	return ReadStored[[]guest](filepath.Join(dir, guestsFile), "delete it, and send the new invitations; the parties keep their keys")
}

func writeGuests(dir string, guests []guest) error {
	return WriteStored(filepath.Join(dir, guestsFile), guests, 0o600)
}

// invite returns a guest for each role of each group. Those who were invited before keep what they had.
func invite(earlier []guest, groups []officer.Group) (guests []guest) {
	for _, role := range election.Roles {
		party := election.Party{Role: role}
		for _, group := range groups {
			if !slices.Contains(group.Roles, role) {
				continue
			}
			g := guest{Party: party, Name: group.Name}
			if i := slices.IndexFunc(earlier, func(old guest) bool { return old.Party.Role == role && old.Name == group.Name }); i >= 0 {
				g, g.Party = earlier[i], party
			}
			guests = append(guests, g)
			party.Index++
		}
	}
	return guests
}

func checkReuse(guests []guest) error {
	var errs []error
	for _, g := range guests {
		if g.inDoubt() {
			errs = append(errs, fmt.Errorf("the invitation of %s (%s) was used by two keys; the one that got in begins %.16s", g.Party, g.Name, election.Hash(g.Key)))
		}
	}
	if errs == nil {
		return nil
	}
	return fmt.Errorf("%w\nAsk that party by phone how its key begins. Then stop the set-up server, and run 'hustings officer reinvite PARTY', with --keep if the key is theirs", errors.Join(errs...))
}

// CheckReuse names each invitation in a server's folder that two keys have used, until Reinvite settles it.
func CheckReuse(dir string) error {
	guests, err := readGuests(dir)
	return errors.Join(err, checkReuse(guests))
}

// Reinvite voids a party's invitation and card, so that the server makes it a new invitation.
// With keep, it notes instead that the card is the party's own. The server must be stopped.
func Reinvite(dir string, party election.Party, keep bool) error {
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	guests, err := readGuests(dir)
	if err != nil {
		return err
	}
	switch i := slices.IndexFunc(guests, func(g guest) bool { return g.Party == party }); {
	case i < 0:
		return fmt.Errorf("%s was not invited", party)
	case keep && guests[i].Card == "":
		return fmt.Errorf("%s has handed in no card to keep", party)
	case keep:
		guests[i].Kept = true
	default:
		guests[i] = guest{Party: party, Name: guests[i].Name}
	}
	return writeGuests(dir, guests)
}

// RestoreOfficer makes, from the manifest, the files with which the officer's server goes on, unless they are there.
func RestoreOfficer(id *node.Identity) error {
	guests, err := readGuests(Folder)
	if err != nil || guests != nil {
		return err
	}
	for p, card := range id.Election.Parties() {
		if p.Role != election.Officer {
			g := guest{Party: p, Name: card.Name}
			g.Card = string(officer.Card{Card: card, Role: p.Role, Address: id.Network.Nodes[p]}.Bytes())
			g.Key = card.SigningKey
			g.Restored = true
			guests = append(guests, g)
		}
	}
	if err := errors.Join(durable.MkdirAll(Folder, 0o700), durable.WriteFile(InvitationsFile, nil, 0o600)); err != nil {
		return err
	}
	return writeGuests(Folder, guests)
}
