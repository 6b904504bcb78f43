package election

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Whoever sees both a member's claim and their ballot arrive can match the two by address and time. So each organisation is on
// at most one side. The claim side gives out the page and takes claims, and the ballot side takes ballots.

// maxSideNames bounds each list of Sides.
const maxSideNames = 64

// Sides names the organisations whose side does not follow from their cards. A group is known by the name on its cards.
type Sides struct {
	// BallotsOnly holds the groups whose replicas and issuers serve no member, and which may therefore take ballots.
	BallotsOnly []string `json:"ballots_only,omitempty"`
	// ClaimCarriers and BallotCarriers hold those who run a side's hosts, balancers and content networks.
	ClaimCarriers  []string `json:"claim_carriers,omitempty"`
	BallotCarriers []string `json:"ballot_carriers,omitempty"`
}

// IsClub reports whether the election has one server of each kind. A club has one machine, which holds every key.
func (m *Manifest) IsClub() bool {
	return len(m.Replicas) == 1 && len(m.Issuers) == 1 && len(m.Intakes) == 1 && len(m.Mixers) == 1
}

// ServesMembers reports whether letters may lead to a replica or an issuer, and whether members' devices may ask it anything.
func (m *Manifest) ServesMembers(p Party) bool {
	card, _ := m.Card(p)
	return !slices.Contains(m.BallotsOnly, card.Name)
}

// OneGroupTakesClaims reports whether a single group runs all the issuers that serve members, though the other groups could make a credential without it.
func (m *Manifest) OneGroupTakesClaims() bool {
	var serving []string
	for _, card := range m.Issuers {
		if !slices.Contains(m.BallotsOnly, card.Name) {
			serving = append(serving, card.Name)
		}
	}
	return len(m.Issuers)-len(serving) >= cmp.Or(m.IssuerThreshold, Majority(len(m.Issuers))) && len(sortedSet(serving)) == 1
}

// ClaimSide returns the names of all who can see a member get the page, come for a code or claim.
func (m *Manifest) ClaimSide() []string {
	names := slices.Concat(m.ClaimCarriers, m.codePageSide())
	for p, card := range m.Parties() {
		if (p.Role == Board || p.Role == Issuer) && m.ServesMembers(p) {
			names = append(names, card.Name)
		}
	}
	return sortedSet(names)
}

// BallotSide returns the names of all who can see a member cast.
func (m *Manifest) BallotSide() []string {
	names := slices.Clone(m.BallotCarriers)
	for _, card := range m.Intakes {
		names = append(names, card.Name)
	}
	return sortedSet(names)
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// CheckSides applies the rules on the two sides.
func (m *Manifest) CheckSides() error {
	err := errors.Join(m.checkSideNames("ballots_only", m.BallotsOnly),
		m.checkSideNames("claim_carriers", m.ClaimCarriers), m.checkSideNames("ballot_carriers", m.BallotCarriers))
	if err != nil || !m.Rules().Sides {
		return err
	}
	var errs []error
	for _, name := range m.BallotsOnly {
		if !slices.ContainsFunc(m.Intakes, func(card Card) bool { return card.Name == name }) {
			errs = append(errs, fmt.Errorf("ballots_only names %q, which runs no intake node", name))
		}
	}
	if !slices.ContainsFunc(m.Issuers, func(card Card) bool { return !slices.Contains(m.BallotsOnly, card.Name) }) {
		errs = append(errs, errors.New("no issuer takes claims, since ballots_only names the groups of all"))
	}
	ballotSide := m.BallotSide()
	for _, name := range m.ClaimSide() {
		if slices.Contains(ballotSide, name) && !m.IsClub() {
			errs = append(errs, BothSides(name))
		}
	}
	return errors.Join(errs...)
}

// BothSides returns the error for an organisation that is on both sides.
func BothSides(name string) error {
	return fmt.Errorf("%q would see members both claim and cast, and could tie ballots to them: give the role intake to groups "+
		"that run no board or issuer, or name the group in ballots_only, and give each side carriers of its own", name)
}

func (m *Manifest) checkSideNames(field string, names []string) error {
	switch {
	case len(names) > 0 && !m.Rules().Sides:
		return fmt.Errorf("%s is new in version 5", field)
	case len(names) > maxSideNames || len(sortedSet(names)) < len(names):
		return fmt.Errorf("%s must have at most %d names, all different", field, maxSideNames)
	}
	var errs []error
	for _, name := range names {
		errs = append(errs, CheckLine("a name in "+field, name))
	}
	return errors.Join(errs...)
}
