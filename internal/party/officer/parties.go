package officer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

// checkParties applies the rules on parties that only a new election must meet. A stored manifest loads without them.
func (d *Draft) checkParties(m *election.Manifest) error {
	var errs []error
	if n := len(m.Replicas); n == 4 || n == 6 {
		errs = append(errs, fmt.Errorf("a board of %d replicas can drop saved ballots, and survives no more outages than one of %d: have %[2]d or %d", n, n-1, n+1))
	}
	errs = append(errs, d.checkCustodianChoice(m))
	errs = append(errs, checkCustodiansApart(m)...)
	errs = append(errs, checkSides(m)...)
	doc := document{name: d.doc.name, lines: d.doc.lines}
	for _, err := range errs {
		doc.check("cards", err)
	}
	return doc.err()
}

// checkCustodianChoice makes the officer of several mixers choose between two risks, since neither is safe to take unawares.
func (d *Draft) checkCustodianChoice(m *election.Manifest) error {
	switch named := len(m.Custodians) > 0; {
	case named && d.noCustodians:
		return errors.New("the file says no_custodians = true, and there are custodians: remove one or the other")
	case named && len(m.Mixers) == 1:
		return errors.New("custodians need at least 2 mixers, or they alone could open the ballots: add mixers, or remove the custodians")
	case !named && !d.noCustodians && len(m.Mixers) > 1:
		return fmt.Errorf("choose for or against custodians. Without them, any one of the %d mixers can see the result and then void the election. "+
			"With three, two of them together with %d of the mixers could open ballots that have not been shuffled. "+
			"Name three custodians, or put no_custodians = true at the top of the file", len(m.Mixers), m.HolderThreshold(election.Mixer))
	}
	return nil
}

// checkCustodiansApart refuses a custodian who would bring the parties that can open the ballots into fewer hands.
// Names are all that it can go by.
func checkCustodiansApart(m *election.Manifest) (errs []error) {
	for i, custodian := range m.Custodians {
		self := election.Party{Role: election.Custodian, Index: i}
		for other, card := range m.Parties() {
			rival := other.Role == election.Officer || other.Role == election.Mixer || other.Role == election.Custodian && other.Index < i
			if rival && card.Name != "" && plainName(card.Name) == plainName(custodian.Name) {
				errs = append(errs, fmt.Errorf("%q is both %s and %s: each custodian must be of a group that is not the officer's, a mixer's or another custodian's", custodian.Name, self, other))
			}
		}
	}
	return errs
}

// checkExampleGroups names each of the templates' groups that the draft still has.
func (d *Draft) checkExampleGroups() error {
	var examples []Group
	for _, layout := range Layouts {
		template, err := parseDraft("the template", layout.Template(time.Now()))
		if err != nil {
			return err
		}
		examples = append(examples, template.Groups...)
	}
	found := document{name: d.doc.name, lines: d.doc.lines}
	for i, g := range d.Groups {
		kind := "organisation"
		if slices.Contains(g.Roles, election.Custodian) {
			kind = "custodian"
		}
		if slices.ContainsFunc(examples, func(example Group) bool { return example.Name == g.Name }) {
			found.failf(fmt.Sprintf("group/%d/name", i), "%q is the template's example: name a real %s, or delete this [[group]]", g.Name, kind)
		}
	}
	return found.err()
}

// checkInvited refuses cards that lack a party whom the file names.
func (d *Draft) checkInvited(cards []Card) error {
	found := document{name: d.doc.name, lines: d.doc.lines}
	for i, g := range d.Groups {
		for _, role := range g.Roles {
			if !slices.ContainsFunc(cards, func(c Card) bool { return c.Role == role && c.Name == g.Name }) {
				found.failf(fmt.Sprintf("group/%d/name", i), "there is no card for the %s of %q: get one with that name, or change this [[group]]", role, g.Name)
			}
		}
	}
	return found.err()
}

// isClub reports whether an election is a club's, whose file names no parties that count.
func isClub(m *election.Manifest) bool { return m.Officer.Name == ClubParty(election.Officer) }
