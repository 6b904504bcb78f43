package paper

import (
	"slices"

	"hustings/internal/protocol/count"
)

// This file turns what clerks see on a paper into its marks.

// ReadRanks returns the ranking on a paper, given the number beside each option, or 0. It ends before the first
// number that is missing or repeated. A paper that has numbers, but no single 1, is spoiled.
func ReadRanks(c count.Contest, ranks []int) (options []int) {
	for rank := 1; rank <= c.MaxMarks(); rank++ {
		at := slices.Index(ranks, rank)
		if at < 0 || slices.Contains(ranks[at+1:], rank) {
			break
		}
		options = append(options, at+1)
	}
	if options == nil && slices.Max(ranks) > 0 {
		return []int{count.SpoiledMark}
	}
	return options
}

// ReadCrosses returns the marks on a paper, given the options that have a cross, in rising order. Too many spoil it.
func ReadCrosses(c count.Contest, crossed []int) []int {
	if len(crossed) > c.MaxMarks() {
		return []int{count.SpoiledMark}
	}
	return crossed
}

// A Keying is one clerk's reading of a paper. One without Marks takes back a paper's only reading, as when its number was mistyped.
type Keying struct {
	Paper
	Clerk string
}

func (k Keying) agrees(other Keying) bool {
	return k.Class == other.Class && slices.EqualFunc(k.Marks, other.Marks, slices.Equal)
}

// Keyed is how far one paper has come.
type Keyed struct {
	// Readings holds each clerk's latest, the newest last.
	Readings []Keying
	// Agreed says that the newest is also another clerk's. Nothing changes it afterwards.
	Agreed bool
}

// Add takes the paper's next keying.
func (k *Keyed) Add(next Keying) {
	switch {
	case k.Agreed:
	case next.Marks != nil:
		others := slices.DeleteFunc(k.Readings, func(r Keying) bool { return r.Clerk == next.Clerk })
		k.Agreed = slices.ContainsFunc(others, next.agrees)
		k.Readings = append(others, next)
	case len(k.Readings) == 1:
		k.Readings = nil
	}
}

// Paper returns the newest reading.
func (k Keyed) Paper() Paper { return k.Readings[len(k.Readings)-1].Paper }
