package officer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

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
			invited[party] = true
			if len(invited) > maxInvitations {
				d.doc.failf(at, "the groups have more than %d roles in all", maxInvitations)
				return
			}
		}
		d.Groups = append(d.Groups, g)
	}
}

// plainName drops all that a reader might overlook in a name: case, accents, spaces, punctuation and invisible characters.
func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.In(r, unicode.Letter, unicode.Digit) || unicode.Is(unicode.Other_Default_Ignorable_Code_Point, r) {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(name)))
}

// Namesakes describes each other party whose name is, or holds, that of a group's own. Equal fingerprints show only that all groups
// have one manifest. A card that the officer made under a group's name can be noticed by that group alone.
func Namesakes(m *election.Manifest, selves ...election.Party) (described []string) {
	own, _ := m.Card(selves[0])
	for p, card := range m.Parties() {
		if !slices.Contains(selves, p) && holdsName(card.Name, own.Name) {
			described = append(described, fmt.Sprintf("%s, %q, whose key begins %.16s", p, card.Name, election.Hash(card.SigningKey)))
		}
	}
	return described
}

// holdsName reports whether some of the words of a name, taken in a row, look like another name.
func holdsName(name, other string) bool {
	words, want := strings.FieldsFunc(name, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }), plainName(other)
	for from := range words {
		for to, run := from, ""; to < len(words) && len(run) < len(want); to++ {
			run += plainName(words[to])
			if run == want {
				return true
			}
		}
	}
	return plainName(name) == want
}

// GroupsOf lists each distinct name in a manifest with its parties. Names that only look alike stand on separate lines.
func GroupsOf(m *election.Manifest) (lines []string) {
	parties := map[string][]string{}
	for p, card := range m.Parties() {
		parties[card.Name] = append(parties[card.Name], p.String())
	}
	for _, name := range slices.Sorted(maps.Keys(parties)) {
		lines = append(lines, fmt.Sprintf("%q: %s", name, strings.Join(parties[name], ", ")))
	}
	return lines
}
