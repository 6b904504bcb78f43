package officer

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
)

// sideNames returns one of the file's lists of organisations as the manifest spells it.
func (d *Draft) sideNames(setting string, written []string) (names []string) {
	for _, name := range written {
		name = strings.TrimSpace(name)
		d.doc.check(setting, election.CheckLine("a name", name))
		names = append(names, name)
	}
	return names
}

// checkSides goes beyond the manifest's own rule, which compares names exactly and cannot know who runs a host.
func checkSides(m *election.Manifest) []error {
	if len(m.Issuers) == 0 {
		return nil // The missing cards are reported.
	}
	errs := []error{m.CheckSides()}
	if m.IsClub() {
		return errs
	}
	if m.OneGroupTakesClaims() {
		errs = append(errs, errors.New("ballots_only leaves one group to take all the claims, which could then stop the vote by itself: leave at least two groups with issuers out of it"))
	}
	if len(m.PageAddresses) > 0 && len(m.ClaimCarriers) == 0 {
		errs = append(errs, errors.New("name those who run the hosts of page_addresses in claim_carriers, since none of them may take ballots"))
	}
	claimSide := m.ClaimSide()
	for _, name := range m.BallotSide() {
		if slices.ContainsFunc(claimSide, func(other string) bool { return other != name && plainName(other) == plainName(name) }) {
			errs = append(errs, election.BothSides(name))
		}
	}
	return errs
}

// trustInSides says who could match a member's claim to their cast.
func trustInSides(m *election.Manifest) string {
	if !m.Rules().Sides || m.IsClub() || len(m.Intakes) == 0 {
		return ""
	}
	return fmt.Sprintf("It takes one of each of these two sides to match a member's claim to their encrypted ballot by its address:\n"+
		"  the page and claims: \"%s\"\n  ballots: \"%s\"\n", strings.Join(m.ClaimSide(), `", "`), strings.Join(m.BallotSide(), `", "`))
}
