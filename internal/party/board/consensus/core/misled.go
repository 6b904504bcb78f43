package core

import "slices"

// A replica that took a snapshot on one word may hold a true log at a false position, or entries that no leader ordered.
// Nobody can confirm either for the others, so an exchange that chose its log could never be followed.

// withoutFalsePositions drops the candidates whose position is doubted and in no other participant's log, unless that leaves none.
// The rest lead to the same signed log.
func withoutFalsePositions(candidates, participants []participant) []participant {
	sound := those(candidates, func(m participant) bool {
		return !m.Doubted || slices.ContainsFunc(participants, func(other participant) bool { return other.id != m.id && other.Of[m.id].Contains })
	})
	if len(sound) == 0 {
		return candidates
	}
	return sound
}

// dropInvented reports whether the holders of the longest signed log must retreat first, and does so if this replica is one.
// They must if all of them doubt it and can give up its end, and another participant holds all that stands.
func (c *Core) dropInvented(longest participant, participants []participant) bool {
	holds := func(m participant) bool { return m.Of[longest.id].Extends }
	if slices.ContainsFunc(participants, func(m participant) bool { return holds(m) && (!m.Doubted || !m.Loose) }) ||
		!slices.ContainsFunc(participants, func(m participant) bool { return !holds(m) && m.Tree.N >= longest.Standing }) {
		return false
	}
	if holds(participants[0]) {
		c.cfg.Witnessed.Log.Retreat()
	}
	return true
}
