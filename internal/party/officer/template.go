package officer

import (
	_ "embed" // for the templates
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/wording"
)

var (
	//go:embed election.toml
	template string
	//go:embed layouts/own.toml
	ownGroups string
	//go:embed layouts/club.toml
	clubGroups string
	//go:embed layouts/three.toml
	threeGroups string
	//go:embed layouts/federation.toml
	federationGroups string
)

// A Layout is a usual way to share out an election's roles.
type Layout struct {
	Name, Summary string
	groups        string
}

// Layouts lists them, from the smallest.
var Layouts = []Layout{
	{"club", "one machine, whose owner every member must trust", clubGroups},
	{"three", "the society, its scrutineer and one outsider, who check one another; the poll needs all three", threeGroups},
	{"federation", "two registrars, seven rival groups and three custodians; the poll goes on if any one site is lost", ownGroups + federationGroups},
}

// Template returns a commented election file whose groups are left to the officer, for a poll a fortnight after now.
func Template(now time.Time) []byte { return Layout{groups: ownGroups}.Template(now) }

// Template is the same with the layout's groups.
func (l Layout) Template(now time.Time) []byte {
	day := func(ahead int) string { return now.UTC().AddDate(0, 0, ahead).Format(time.DateOnly) + " 12:00 UTC" }
	var phrases []string
	for name, text := range wording.In("en", "en", nil) {
		phrases = append(phrases, fmt.Sprintf("# %s = %q", name, text))
	}
	slices.Sort(phrases)
	return []byte(strings.NewReplacer("{{opens}}", day(14), "{{reminder}}", day(16), "{{closes}}", day(17),
		"{{parties}}", l.groups, "{{blanks}}", strings.Join(wording.Blanks, " "), "{{phrases}}", strings.Join(phrases, "\n")).Replace(template))
}
