package core

import (
	"cmp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// This file resolves a split, in which a liar has left the others on branches of
// which none is known to stand. The liar may hold receipts that nobody else has
// seen, in two ways.
//
//   - Its own signature may have completed a quorum of replicas. So the winner must
//     hold the longest log that so many of the others share. Each finds its own
//     longest such prefix by bisection, in which the others answer its questions.
//   - Witnesses may have cosigned. So the winner must extend enough of their heads.

// An answer says whether a replica's log extends the tree that another asked about.
type answer struct {
	size    int64
	extends bool
}

func (c *Core) restartSearch() {
	c.own.backed, c.own.searched, c.own.question = 0, false, tlog.Tree{}
	clear(c.own.answers)
}

// search answers the peers' questions, and takes the next step of its own
// bisection: its log is shared up to own.backed entries, and not up to c.refuted.
// It reports whether the report has changed.
func (c *Core) search() (changed bool) {
	own, members := &c.own, c.members(Nobody)
	if members == nil {
		return false
	}
	// The absent replicas may have signed anything.
	yes, no := c.cfg.Replicas-len(members)+1, 0
	for _, m := range members[1:] {
		if own.answers[m.id].size != m.question.N {
			own.answers[m.id], changed = answer{m.question.N, c.extends(m.question)}, true
		}
		if a := m.answers[c.cfg.Self]; a.size == own.question.N && a.extends {
			yes++
		} else if a.size == own.question.N {
			no++
		}
	}
	switch alone := c.cfg.Witnessed.Alone; {
	case own.searched:
		return changed
	case own.question.N == 0:
		c.refuted = own.tree.N + 1
	case yes >= alone:
		own.backed = own.question.N
	case c.cfg.Replicas-no < alone:
		c.refuted = own.question.N
	default:
		return changed
	}
	if own.searched = c.refuted == own.backed+1; !own.searched {
		own.question = c.cfg.Witnessed.Log.Prefix((own.backed + c.refuted) / 2)
	}
	return true
}

// support ranks a member by its longest shared prefix. Most witnesses can be against
// such a log only if replicas lost their data, and it was then signed as provisional.
func (m member) support() int64 {
	if m.outvoted || m.behind {
		return -1
	}
	return m.backed
}

// leaveLosingBranch stops this replica if the winner's branch conflicts with its own. Those
// who lack the longest shared log go first, so that it stays the longest.
func (c *Core) leaveLosingBranch(members []member) bool {
	if slices.ContainsFunc(members, func(m member) bool { return !m.searched }) {
		return false
	}
	winner := slices.MaxFunc(members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.support(), b.support()), cmp.Compare(a.heads, b.heads), cmp.Compare(a.tree.N, b.tree.N), cmp.Compare(b.id, a.id))
	})
	loses := func(m member) bool { return !winner.extends[m.id] && !m.extends[winner.id] }
	goesFirst := func(m member) bool { return loses(m) && m.support() < winner.support() }
	if self := members[0]; winner.behind || winner.heads < uint64(c.cfg.Witnessed.Heads) || !loses(self) || !goesFirst(self) && slices.ContainsFunc(members, goesFirst) {
		return false
	}
	c.stopAsLoser(members)
	return true
}

// awaitConflictingRaftLogs is for members whose signed logs agree. It reports whether
// any has a Raft log that cannot lead to the longest signed log, and stops this
// replica if it is one. For example, a replica may have applied the empty first batch
// of a new epoch at an index where the winner has a ballot. Its signed log is then a
// prefix of the winner's, but its later term would make the exchange drop that ballot.
func (c *Core) awaitConflictingRaftLogs(members []member) bool {
	// Every member must pick the same ones, so ties go to the lowest index.
	sorted := slices.SortedFunc(slices.Values(members), func(a, b member) int { return cmp.Compare(a.id, b.id) })
	longest := mostRecent(slices.DeleteFunc(slices.Clone(sorted), func(m member) bool { return !extendsAll(m, members) }))
	best := mostRecent(slices.DeleteFunc(sorted, func(m member) bool { return m.id != longest.id && !m.contains[longest.id] }))
	conflicts := func(m member) bool {
		return m.last.compare(best.last) > 0 || m.id != longest.id && !best.contains[m.id]
	}
	if conflicts(members[0]) {
		c.stopAsLoser(members)
	}
	return slices.ContainsFunc(members, conflicts)
}

// stopAsLoser has this replica set its log aside. It starts again in a new epoch,
// so it signs nothing that could stand until witnesses have cosigned the winner's branch.
func (c *Core) stopAsLoser(members []member) {
	c.out.Err = &LosingBranchError{c.jump(c.term, members)}
}
