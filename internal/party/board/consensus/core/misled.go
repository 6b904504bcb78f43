package core

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A replica that took a snapshot on one word may hold a true log at a false position, or entries that no leader ordered.
// Nobody can confirm either for the others, so an exchange that chose its log could never be followed.

// withoutFalsePositions drops the candidates whose position is doubted and in no other participant's log, unless that leaves none.
// The rest lead to the same signed log. Two in doubt that hold different logs at one position do not bear each other out.
func withoutFalsePositions(candidates, participants []participant) []participant {
	sound := those(candidates, func(m participant) bool {
		return !m.Doubted || slices.ContainsFunc(participants, func(other participant) bool {
			return other.id != m.id && other.Of[m.id].Contains && (!other.Doubted || other.Applied.Position != m.Applied.Position || other.Tree == m.Tree)
		})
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

// Adrift returns the position for a standing log whose true one is not known. No entry has the term 0, so no true position equals it,
// and its holder must take a snapshot to follow another's log. Standing logs of one size are equal, so those who share it hold the same.
func Adrift(standing tlog.Tree) Position { return Position{Index: uint64(standing.N)} }

// IsAdrift reports whether [Adrift] gives such a position.
func IsAdrift(p Position) bool { return p.Index > 0 && p.Term == 0 }

// withoutAdrift drops the participants whose log is adrift, if another holds that log and has a position for it.
// Each side would otherwise go on from its own log, since the witnesses vouch for that first.
func withoutAdrift(participants []participant) []participant {
	return those(participants, func(m participant) bool {
		return !IsAdrift(m.Applied.Position) ||
			!slices.ContainsFunc(participants, func(other participant) bool { return !IsAdrift(other.Applied.Position) && other.Of[m.id].Extends })
	})
}
