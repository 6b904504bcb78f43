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
	c.own.sharedSize, c.own.searched, c.own.question = 0, false, tlog.Tree{}
	clear(c.own.answers)
}

// search answers the peers' questions, and takes the next step of its own
// bisection: its log is shared up to own.sharedSize entries, and not up to c.unsharedSize.
// It reports whether the report has changed.
func (c *Core) search() (changed bool) {
	own, participants := &c.own, c.participants(Nobody)
	if participants == nil {
		return false
	}
	// The absent replicas may have signed anything.
	yes, no := c.cfg.Replicas-len(participants)+1, 0
	for _, m := range participants[1:] {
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
		c.unsharedSize = own.tree.N + 1
	case yes >= alone:
		own.sharedSize = own.question.N
	case c.cfg.Replicas-no < alone:
		c.unsharedSize = own.question.N
	default:
		return changed
	}
	if own.searched = c.unsharedSize == own.sharedSize+1; !own.searched {
		own.question = c.cfg.Witnessed.Log.Prefix((own.sharedSize + c.unsharedSize) / 2)
	}
	return true
}

// support ranks a participant by the length of its longest shared prefix. A log that too many
// witnesses contradict ranks last. That is safe, because it happens only after replicas
// have lost data and restarted, and the log was then signed only as provisional.
func (m participant) support() int64 {
	if m.outvoted || m.behind {
		return -1
	}
	return m.sharedSize
}

// leaveLosingBranch stops this replica if the winner's branch conflicts with its own. Replicas
// that lack the longest shared prefix stop first. If one that has it stopped earlier, too few
// would share that prefix, and the next comparison could choose a branch without it.
func (c *Core) leaveLosingBranch(participants []participant) bool {
	if slices.ContainsFunc(participants, func(m participant) bool { return !m.searched }) {
		return false
	}
	winner := slices.MaxFunc(participants, func(a, b participant) int {
		return cmp.Or(cmp.Compare(a.support(), b.support()), cmp.Compare(a.heads, b.heads), cmp.Compare(a.tree.N, b.tree.N), cmp.Compare(b.id, a.id))
	})
	loses := func(m participant) bool { return !winner.extends[m.id] && !m.extends[winner.id] }
	goesFirst := func(m participant) bool { return loses(m) && m.support() < winner.support() }
	if self := participants[0]; winner.behind || winner.heads < uint64(c.cfg.Witnessed.HeadsNeeded) || !loses(self) || !goesFirst(self) && slices.ContainsFunc(participants, goesFirst) {
		return false
	}
	c.stopAsLoser(participants)
	return true
}

// awaitConflictingRaftLogs is for participants whose signed logs agree. It reports whether
// any has a Raft log that cannot lead to the longest signed log, and stops this
// replica if it is one. For example, a replica may have applied the empty first batch
// of a new epoch at an index where the winner has a ballot. Its signed log is then a
// prefix of the winner's, but its later term would make the exchange drop that ballot.
func (c *Core) awaitConflictingRaftLogs(participants []participant) bool {
	// Every participant must pick the same ones, so ties go to the lowest index.
	sorted := slices.SortedFunc(slices.Values(participants), func(a, b participant) int { return cmp.Compare(a.id, b.id) })
	longest := mostRecent(slices.DeleteFunc(slices.Clone(sorted), func(m participant) bool { return !extendsAll(m, participants) }))
	best := mostRecent(slices.DeleteFunc(sorted, func(m participant) bool { return m.id != longest.id && !m.contains[longest.id] }))
	conflicts := func(m participant) bool {
		return m.last.compare(best.last) > 0 || m.id != longest.id && !best.contains[m.id]
	}
	if conflicts(participants[0]) {
		c.stopAsLoser(participants)
	}
	return slices.ContainsFunc(participants, conflicts)
}

// stopAsLoser has this replica set its log aside. It starts again in a new epoch,
// so it signs nothing that could stand until witnesses have cosigned the winner's branch.
func (c *Core) stopAsLoser(participants []participant) {
	c.out.Err = &LosingBranchError{c.jump(c.term, participants)}
}
