package officer

import (
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
)

// maxInvitations is far above the number of parties in any election.
const maxInvitations = 500

// Group is an organisation that takes part, with one party for each of its roles.
type Group struct {
	Name  string          `toml:"name"`
	Roles []election.Role `toml:"roles"`
}

// WithInvited returns the cards, after one without keys for each party that the groups will bring. It adds the officer's likewise.
func (d *Draft) WithInvited(cards []Card) []Card {
	var invited []Card
	for _, g := range d.Groups {
		for _, role := range g.Roles {
			invited = append(invited, Card{Card: election.Card{Name: g.Name}, Role: role})
		}
	}
	if invited != nil && !slices.ContainsFunc(cards, func(c Card) bool { return c.Role == election.Officer }) {
		invited = append(invited, Card{Role: election.Officer})
	}
	return append(invited, cards...)
}

func (d *Draft) addGroups(groups []Group) {
	invited := map[[2]string]bool{}
	for i, g := range groups {
		at := fmt.Sprintf("group/%d/", i)
		g.Name = strings.TrimSpace(g.Name)
		d.doc.check(at+"name", election.CheckLine("name", g.Name))
		if len(g.Roles) == 0 {
			d.doc.failf(at+"roles", `the group has no roles: add a line such as roles = ["board", "mixer"]`)
		}
		for _, role := range g.Roles {
			party := [2]string{g.Name, string(role)}
			if role == election.Officer || !slices.Contains(election.Roles, role) {
				d.doc.failf(at+"roles", "a role is one of %v, not %.40q", election.Roles[1:], role)
			} else if invited[party] {
				d.doc.failf(at+"roles", "%q has the role %s twice: give the second a [[group]] with another name", g.Name, role)
			}
			if invited[party] = true; len(invited) > maxInvitations {
				d.doc.failf(at, "the groups have more than %d roles in all", maxInvitations)
				return
			}
		}
		d.Groups = append(d.Groups, g)
	}
}
