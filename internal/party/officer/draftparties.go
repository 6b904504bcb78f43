package officer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
)

// Cards reads the cards that the file lists, each once, in the file's order.
func (d *Draft) Cards() ([]Card, error) {
	var (
		cards []Card
		errs  []error
		read  = map[string]bool{}
	)
	for _, pattern := range d.patterns {
		folder := filepath.Dir(d.locate(pattern))
		files, err := os.ReadDir(folder)
		if !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, d.errorAt("cards", err))
		}
		found := false
		for _, file := range files {
			path := filepath.Join(folder, file.Name())
			if match, _ := filepath.Match(filepath.Base(pattern), file.Name()); match && file.Name()[0] != '.' {
				found = true
				if !read[path] {
					card, err := ReadCard(path)
					cards = append(cards, card)
					errs = append(errs, err)
					read[path] = true
				}
			}
		}
		if !found && !strings.Contains(pattern, "*") {
			errs = append(errs, d.errorAt("cards", fmt.Errorf("there is no card %q: check the file's name", pattern)))
		}
	}
	return cards, errors.Join(errs...)
}

// WithParties returns the manifest so far and the address book, for the parties
// whose cards these are. Its error says what keeps them from holding the election.
func (d *Draft) WithParties(cards []Card) (election.Manifest, *addressbook.Network, error) {
	m, network, err := d.arrange(cards)
	if !isClub(&m) {
		err = errors.Join(err, d.checkExampleGroups(), d.checkInvited(cards), d.checkParties(&m))
		for p := range m.Parties() {
			if shared := network.CheckUnshared(p); shared != nil {
				err = errors.Join(err, d.errorAt("cards", shared))
			}
		}
	}
	return m, network, err
}

// arrange is WithParties without the rules that only a new election must meet.
func (d *Draft) arrange(cards []Card) (election.Manifest, *addressbook.Network, error) {
	m := d.Manifest
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	roles := map[election.Role][]election.Card{}
	holders := map[string]election.Party{}
	var errs []error
	for _, c := range cards {
		p := election.Party{Role: c.Role, Index: len(roles[c.Role])}
		roles[c.Role] = append(roles[c.Role], c.Card)
		if c.Address != (addressbook.Address{}) {
			network.Nodes[p] = c.Address
		}
		if c.Role == election.Intake {
			m.IntakeAddresses = append(m.IntakeAddresses, c.Address.Public)
		}
		// A club's roles share a URL.
		for _, held := range [][2]string{{"key", string(c.SigningKey[:])}, {"peer address", c.Address.Peer}, {string(c.Role) + " URL", c.Address.Public}} {
			if other, taken := holders[held[0]+held[1]]; taken && held[1] != "" && c.SigningKey != (election.PublicKey{}) {
				errs = append(errs, d.errorAt("cards", fmt.Errorf("%s (%s) has the same %s as %s: remove a card, or ask for a new one", p, c.Name, held[0], other)))
			}
			holders[held[0]+held[1]] = p
		}
	}
	var missing []election.Role
	for _, role := range election.Roles {
		if len(roles[role]) == 0 && !role.IsOptional() {
			missing = append(missing, role)
		}
	}
	if missing != nil {
		errs = append(errs, d.errorAt("cards", fmt.Errorf("there is no card for the roles %v: give them to a [[group]], or have each party make its own with 'hustings keys create'", missing)))
	}
	if officers := roles[election.Officer]; len(officers) > 1 {
		errs = append(errs, d.errorAt("cards", fmt.Errorf("there are %d officers' cards: keep one", len(officers))))
	} else if len(officers) == 1 {
		m.Officer = officers[0]
	}
	m.Registrars = roles[election.Registrar]
	m.Replicas = roles[election.Board]
	m.Issuers = roles[election.Issuer]
	m.Intakes = roles[election.Intake]
	m.Mixers = roles[election.Mixer]
	m.Custodians = roles[election.Custodian]
	m.Chairs = roles[election.Chair]
	errs = append(errs, d.checkChair(&m))
	errs = append(errs, d.placeCodePages(&m))
	for p := range m.Parties() {
		if url := network.Nodes[p].Public; url != "" {
			errs = append(errs, d.errorAt("cards", m.CheckURL(p, url)))
		}
	}
	majority := func(setting string, value, n int) int {
		value = cmp.Or(value, election.Majority(n))
		if n > 0 && (value < election.Majority(n) || value > n) {
			errs = append(errs, d.errorAt(setting, fmt.Errorf("%s must be from %d to %d with these cards: change it, or remove the line", setting, election.Majority(n), n)))
		}
		return value
	}
	m.ReceiptQuorum = majority("receipt_quorum", m.ReceiptQuorum, len(m.Replicas))
	m.IssuerThreshold = majority("issuer_threshold", m.IssuerThreshold, len(m.Issuers))
	return m, network, errors.Join(errs...)
}

// Seal makes a new election, with an identity of its own, from the draft, the
// parties' cards and the hash of the voting page.
func (d *Draft) Seal(cards []Card, page election.Hash, now time.Time) (*election.Election, *addressbook.Network, error) {
	m, network, err := d.WithParties(cards)
	err = errors.Join(d.CheckExamples(), err)
	if m.IsMeeting() {
		err = errors.Join(d.errorAt("meeting", errors.New("a meeting needs a charter's standing servers: call it from the desk, or with 'hustings call'")), err)
	}
	if m.Closes <= now.Unix() {
		err = errors.Join(d.errorAt("closes", errors.New("the closing time has passed: choose a later one")), err)
	}
	if err != nil {
		return nil, nil, err
	}
	m.Page = page
	rand.Read(m.Salt[:])
	e, err := election.New(m)
	return e, network, d.errorAt("cards", err)
}
