package officer

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds the smallest sets of organisations that together have some power, and puts them in words.

// maxCoalitions bounds the search, for a manifest whose organisations nearly all differ in what they hold.
const maxCoalitions = 20_000

// An organisation is all that bears one name in a manifest.
type organisation struct {
	name  string
	holds holdings
}

// A kind is some organisations that hold the same, as far as one power goes.
type kind struct {
	names []string
	holds holdings
}

// A coalition says how many organisations of each kind take part.
type coalition []int

func kindsOf(all []organisation, counted []asset) (kinds []kind) {
	for _, o := range all {
		var holds holdings
		for _, a := range counted {
			holds[a] = o.holds[a]
		}
		at := slices.IndexFunc(kinds, func(k kind) bool { return k.holds == holds })
		if at >= 0 {
			kinds[at].names = append(kinds[at].names, o.name)
		} else if holds != (holdings{}) {
			kinds = append(kinds, kind{[]string{o.name}, holds})
		}
	}
	return kinds
}

// everyCoalition returns nil if there are too many.
func everyCoalition(kinds []kind) []coalition {
	all := []coalition{nil}
	for _, k := range kinds {
		if len(all)*(len(k.names)+1) > maxCoalitions {
			return nil
		}
		var longer []coalition
		for n := range len(k.names) + 1 {
			for _, c := range all {
				longer = append(longer, append(slices.Clone(c), n))
			}
		}
		all = longer
	}
	return all
}

func (c coalition) size() (n int) {
	for _, count := range c {
		n += count
	}
	return n
}

// isSmallest reports whether the coalition has a power, and would lose it without any one of its members.
func (c coalition) isSmallest(kinds []kind, can func(holdings) bool) bool {
	var together holdings
	for i, count := range c {
		together = together.plus(count, kinds[i].holds)
	}
	for i, count := range c {
		if count > 0 && can(together.plus(-1, kinds[i].holds)) {
			return false
		}
	}
	return can(together)
}

// whoCan names every smallest coalition that has a power.
func whoCan(organisations []organisation, p power) (ways []string) {
	kinds := kindsOf(organisations, p.counted)
	all := everyCoalition(kinds)
	if all == nil {
		return []string{"too many sets of groups to list: see the numbers under Trust"}
	}
	smallest := slices.DeleteFunc(slices.Clone(all), func(c coalition) bool { return !c.isSmallest(kinds, p.can) })
	if names := interchangeable(kinds, all, smallest); names != nil {
		return []string{someOf(smallest[0].size(), names)}
	}
	for _, c := range smallest {
		var parts []string
		for i, count := range c {
			if count > 0 {
				parts = append(parts, someOf(count, kinds[i].names))
			}
		}
		ways = append(ways, strings.Join(parts, ", with "))
	}
	return ways
}

// interchangeable returns the organisations in the smallest coalitions, if only their number matters.
func interchangeable(kinds []kind, all, smallest []coalition) (names []string) {
	if len(smallest) == 0 {
		return nil
	}
	alike := slices.DeleteFunc(slices.Clone(all), func(c coalition) bool { return c.size() != smallest[0].size() })
	for i, k := range kinds {
		takesPart := func(c coalition) bool { return c[i] > 0 }
		if slices.ContainsFunc(smallest, takesPart) {
			names = append(names, k.names...)
		} else {
			alike = slices.DeleteFunc(alike, takesPart)
		}
	}
	if !slices.EqualFunc(alike, smallest, slices.Equal) {
		return nil
	}
	return names
}

func someOf(n int, names []string) string {
	last := len(names) - 1
	if last == 0 {
		return `"` + names[0] + `"`
	}
	list := `"` + strings.Join(names[:last], `", "`) + `" and "` + names[last] + `"`
	switch n {
	case len(names):
		return list + " together"
	case 1:
		return "any one of " + list
	}
	return fmt.Sprintf("any %d of %s", n, list)
}
