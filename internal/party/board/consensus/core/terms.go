package core

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Terms never fall, and end at maxNumber, so a replica that took any term on one peer's word
// could be left with none for its next election. On a board with witnesses it therefore believes
// a large step only if two peers have made it, or if it fits an allowance that grows slowly.
// The allowance is needed because an honest replica can be alone in a new epoch.
const (
	smallStep        = 1 << 10 // what elections may add before the reports show it
	longestJump      = 1 << (2 * epochBits)
	firstAllowance   = 64 * longestJump
	allowancePerTick = longestJump >> 10 // one jump in 10 s, and every term in 16 months
)

// believes reports whether a term may be taken from a single peer's message.
func (c *Core) believes(term uint64) bool {
	if c.cfg.Witnessed == nil || term <= c.term+smallStep || term <= c.firstTerm+firstAllowance+uint64(c.now)*allowancePerTick {
		return true
	}
	reached := 0
	for _, p := range c.peers {
		if term <= p.term+smallStep {
			reached++
		}
	}
	return reached >= 2
}

// highestTerm returns the highest term that a message could bring into a replica's state.
func highestTerm(m message) uint64 {
	switch m := m.(type) {
	case *report:
		return max(m.term, m.last.Term)
	case *admission:
		return m.marker.Term
	case *fetchReply:
		return termAbove(m.entries, m.goal.Term)
	case *snapshotOffer:
		return max(m.term, m.snapshot.Term)
	case *raftMessage:
		return termAbove(m.entries, m.term)
	}
	return 0
}

// termAbove returns the term under which entries were sent. If any is of a later
// term, which no honest replica sends, it returns one that nobody believes.
func termAbove(entries []*pb.Entry, term uint64) uint64 {
	for _, e := range entries {
		if e.GetTerm() > term {
			return math.MaxUint64
		}
	}
	return term
}
