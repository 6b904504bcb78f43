package paper

import (
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/count"
)

// This file turns what clerks see on a paper into its marks.

// ReadMarks returns the marks on a paper, given the number beside each option. That is 0 for none, and any other for a cross.
func ReadMarks(c count.Contest, numbers []int) []int {
	if c.Rule.Ranked() {
		return readRanks(c, numbers)
	}
	return readCrosses(c, numbers)
}

// readRanks ends a ranking before the first number that is missing or repeated. A paper that has numbers, but no single 1, is spoiled.
func readRanks(c count.Contest, ranks []int) (options []int) {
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

// readCrosses spoils a paper that has too many.
func readCrosses(c count.Contest, numbers []int) (crossed []int) {
	for i, number := range numbers {
		if number != 0 {
			crossed = append(crossed, i+1)
		}
	}
	if len(crossed) > c.MaxMarks() {
		return []int{count.SpoiledMark}
	}
	return crossed
}

// A Keying is one clerk's reading of a paper. One without Marks says that no paper has the number.
type Keying struct {
	Paper
	Clerk string
	// Sure says that the clerk means to overturn what was keyed before. Only such a reading reopens a paper that is agreed.
	Sure bool
}

// Agrees reports whether two readings are the same.
func (k Keying) Agrees(other Keying) bool { return k.content() == other.content() }

// SameClerk reports whether one person made two readings, however their name was spelt.
func (k Keying) SameClerk(other Keying) bool { return members.SameWords(k.Clerk, other.Clerk) }

// Keyed is how far one paper has come.
type Keyed struct {
	// Readings holds each clerk's latest, the newest last.
	Readings []Keying
	// Agreed says that the newest is also another clerk's.
	Agreed bool
	// Reopened says that it was agreed before, so that one clerk cannot remove it.
	Reopened bool
}

// Add takes the paper's next keying.
func (k *Keyed) Add(next Keying) {
	removes := next.Marks == nil
	others := slices.DeleteFunc(slices.Clone(k.Readings), next.SameClerk)
	seconded := slices.ContainsFunc(others, next.Agrees)
	switch {
	case removes && seconded, removes && len(k.Readings) <= 1 && !k.Reopened:
		*k = Keyed{}
	case (k.Agreed || removes) && !next.Sure:
	case k.Agreed:
		*k = Keyed{Readings: []Keying{next}, Reopened: true}
	default:
		k.Readings = append(others, next)
		k.Agreed = seconded
	}
}

// Has reports whether a keying only repeats what its clerk has said already, and nobody has overruled.
func (k Keyed) Has(again Keying) bool {
	if len(k.Readings) == 0 {
		return again.Marks == nil
	}
	isOverruled := k.Agreed && !again.Agrees(k.Readings[len(k.Readings)-1])
	return !isOverruled && slices.ContainsFunc(k.Readings, func(r Keying) bool { return r.SameClerk(again) && r.Agrees(again) })
}

// IsDisputed reports whether clerks have keyed the paper differently, and no two alike.
func (k Keyed) IsDisputed() bool { return !k.Agreed && len(k.Readings) > 1 }

// Paper returns the newest reading.
func (k Keyed) Paper() Paper { return k.Readings[len(k.Readings)-1].Paper }
