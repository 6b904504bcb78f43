package addressbook

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

const (
	rosterVersion = 1
	// MaxFronts is the most fronts of one party.
	MaxFronts = 64
	// MaxRosterSize is above the size of any roster.
	MaxRosterSize = 10 << 10
)

// A Roster is an issuer's or intake node's signed list of its fronts. Anyone may pass it on, and the
// highest Serial counts. So the party adds or removes a front with nobody else's step, and no clock is trusted.
type Roster struct {
	Version int            `json:"version"`
	Party   election.Party `json:"party"`
	// Serial is 0 for a party that has never had a front.
	Serial int64   `json:"serial"`
	Fronts []Front `json:"fronts"`
	// Signature is the party's, in hexadecimal.
	Signature string `json:"signature"`
}

// A Front is a process that takes members' connections for a party.
type Front struct {
	Name string `json:"name"`
	// Key is the one that the front proves to other nodes.
	Key election.PublicKey `json:"key"`
	// Added tells the front from any earlier one of its name. The party derives Key from the two, so its backup restores the front.
	Added int64 `json:"added"`
}

var frontName = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)

func (r Roster) message(e *election.Election) []byte {
	message := fmt.Appendf(nil, "hustings/v5/fronts\x00%s\x00%s\x00%d", e.ID, r.Party, r.Serial)
	for _, front := range r.Fronts {
		message = fmt.Appendf(message, "\x00%s\x00%x\x00%d", front.Name, front.Key[:], front.Added)
	}
	return message
}

// With returns the party's next roster, which lists these fronts.
func (r Roster) With(e *election.Election, fronts []Front, key ed25519.PrivateKey, now time.Time) (Roster, error) {
	next := Roster{Version: rosterVersion, Party: r.Party, Serial: max(now.UnixMilli(), r.Serial+1), Fronts: append([]Front{}, fronts...)}
	next.Signature = hex.EncodeToString(ed25519.Sign(key, next.message(e)))
	return next, next.Verify(e)
}

// Verify refuses a roster that is malformed, or that its party has not signed for this election.
func (r Roster) Verify(e *election.Election) error {
	card, known := e.Card(r.Party)
	switch {
	case r.Version != rosterVersion:
		return fmt.Errorf("the list of fronts has version %d, and this release reads version %d", r.Version, rosterVersion)
	case !known || r.Party.Role != election.Issuer && r.Party.Role != election.Intake:
		return fmt.Errorf("only an issuer or an intake node has fronts, and this is %s", r.Party)
	case r.Party.Role == election.Issuer && !e.ServesMembers(r.Party):
		return fmt.Errorf("%s may have no front, since its group takes ballots", r.Party)
	case len(r.Fronts) > MaxFronts:
		return fmt.Errorf("a party has at most %d fronts", MaxFronts)
	}
	names := r.Names()
	for i, name := range names {
		if !frontName.MatchString(name) {
			return fmt.Errorf("%.40q is not a name for a front: use 1 to 32 small letters, digits and hyphens", name)
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("%s already has a front named %s", r.Party, name)
		}
	}
	signature, err := hex.DecodeString(r.Signature)
	if err != nil || !ed25519.Verify(card.SigningKey[:], r.message(e), signature) {
		return fmt.Errorf("%s has not signed this list of fronts", r.Party)
	}
	return nil
}

// Names returns those of the fronts, in order.
func (r Roster) Names() (names []string) {
	for _, front := range r.Fronts {
		names = append(names, front.Name)
	}
	return names
}

// Index returns the place of the front that has a key, or -1.
func (r Roster) Index(key election.PublicKey) int {
	return slices.IndexFunc(r.Fronts, func(front Front) bool { return front.Key == key })
}

// Bytes returns the roster as it is stored.
func (r Roster) Bytes() []byte {
	data, _ := json.Marshal(r) // Every field can be marshalled.
	return data
}

// ParseRoster reads and verifies a roster.
func ParseRoster(e *election.Election, data []byte) (Roster, error) {
	var r Roster
	if len(data) > MaxRosterSize {
		return r, errors.New("the list of fronts is too long")
	}
	if err := json.Unmarshal(data, &r); err != nil {
		return r, fmt.Errorf("the list of fronts: %w", err)
	}
	return r, r.Verify(e)
}
