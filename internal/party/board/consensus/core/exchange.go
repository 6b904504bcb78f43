package core

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// omitTicks is how long a replica waits, after the last one has begun to, before it may leave one out.
const omitTicks = 150

// A member is one replica's part in an exchange.
type member struct {
	id int
	*report
}

// exchange brings a waiting replica's report up to date, and ends the wait if
// enough replicas have made reports that name the same nonces.
func (c *Core) exchange() {
	c.updateReport()
	for _, omitted := range c.omissions() {
		if members := c.members(omitted); members != nil && c.conclude(members, omitted) {
			return
		}
	}
}

// updateReport sends the report at once if it has news that peers are waiting for.
func (c *Core) updateReport() {
	own, changed := &c.own, false
	own.last, own.term, own.floor = c.log.last(), c.term, c.floor
	for _, p := range c.peers {
		var latest nonce
		if p.report != nil {
			latest = p.report.seen[p.id]
		}
		changed = changed || latest != own.seen[p.id]
		if latest != own.seen[p.id] && latest != (nonce{}) {
			c.began = c.now
		}
		own.seen[p.id] = latest
	}
	if changed {
		c.survey, own.heads = c.survey+1, 0
		c.restartSearch()
	}
	if own.witnessed && c.compareLogs() || changed {
		c.broadcastReport()
	}
}

// compareLogs fills in what the report says of the signed log, and reports whether that changed.
func (c *Core) compareLogs() (changed bool) {
	own, log := &c.own, c.cfg.Witnessed.Log
	own.tree, own.behind = log.Tree()
	own.applied, own.extends[c.cfg.Self], own.contains[c.cfg.Self] = c.log.at(c.handed), true, true
	for _, p := range c.peers {
		if p.report == nil {
			continue
		}
		if trees := [2]tlog.Tree{own.tree, p.report.tree}; p.compared == nil || *p.compared != trees {
			p.compared, own.extends[p.id], changed = &trees, c.extends(p.report.tree), true
		}
		// For a position before the entries that are kept, only the signed logs can be compared.
		own.contains[p.id] = c.log.contains(p.report.applied) || p.report.applied.Index < c.log.base.Index && own.extends[p.id]
	}
	extended, outvoted := log.Heads(c.survey)
	if uint64(extended) > own.heads {
		own.heads, changed = uint64(extended), true
	}
	own.outvoted = outvoted
	return c.cfg.Witnessed.Split && c.search() || changed
}

func (c *Core) extends(tree tlog.Tree) bool {
	return tree.N <= c.own.tree.N && c.cfg.Witnessed.Log.Prefix(tree.N) == tree
}

// omissions lists whom an exchange may now leave out, the best choice first.
// A known liar is left out at once, as is one whose log led the last exchange
// nowhere. Anyone else is left out only after a while.
func (c *Core) omissions() (choices []int) {
	if w := c.cfg.Witnessed; w == nil || !w.MayOmit {
		return []int{Nobody}
	}
	for _, p := range c.peers {
		if c.barred(p.id) || p.id == c.supplier {
			choices = append(choices, p.id)
		}
	}
	patient := c.now-c.began < omitTicks
	if choices == nil || !patient {
		choices = append(choices, Nobody)
	}
	for _, p := range c.peers {
		if !patient && !slices.Contains(choices, p.id) {
			choices = append(choices, p.id)
		}
	}
	return choices
}

// exchangePossible reports whether enough replicas can be heard for an exchange.
func (c *Core) exchangePossible() bool {
	silent := 0
	for _, p := range c.peers {
		if p.report == nil {
			silent++
		}
	}
	w := c.cfg.Witnessed
	return len(c.missing()) == 0 || w != nil && w.MayOmit && silent == 1
}

// members returns this replica and its peers, less the omitted one or those that
// are gone. It returns nil unless all of them have reported the same nonces.
func (c *Core) members(omitted int) []member {
	members := []member{{c.cfg.Self, &c.own}}
	for _, p := range c.peers {
		switch {
		case p.id == omitted || omitted == Nobody && p.gone && p.report == nil:
		case p.report == nil || !c.sameNonces(p.report, omitted):
			return nil
		default:
			members = append(members, member{p.id, p.report})
		}
	}
	return members
}

func (c *Core) sameNonces(r *report, omitted int) bool {
	for id, n := range r.seen {
		if id != omitted && n != c.own.seen[id] {
			return false
		}
	}
	return true
}

// conclude ends the wait with the best of the members' logs, if they may go on.
func (c *Core) conclude(members []member, omitted int) bool {
	all, best := len(members) == c.cfg.Replicas, mostRecent(members)
	if w := c.cfg.Witnessed; w != nil {
		i := slices.IndexFunc(members, func(m member) bool { return extendsAll(m, members) && (all || c.witnessesAccept(m)) })
		switch {
		case i < 0 || !onOneBranch(members):
			return w.Split && c.leaveLosingBranch(members)
		case w.Split && c.awaitConflictingRaftLogs(members), c.awaitDroppedEpochs(members, members[i]):
			return c.out.Err != nil
		}
	}
	if c.lacksCommitted(members, best, omitted) {
		return c.out.Err != nil
	}
	term := slices.MaxFunc(members, func(a, b member) int { return cmp.Compare(a.term, b.term) }).term + 1
	// If the best log has no part in the latest epoch, other logs may have used that epoch's terms.
	if !all || c.newEpoch(best.last.Term, term) {
		term = c.jump(term, members)
	}
	c.omitted, c.supplier = omitted, best.id
	c.pursue(&goal{Position: best.last, source: best.id}, term)
	return true
}

// mostRecent returns the first member whose Raft log ends with the highest term and index.
func mostRecent(members []member) member {
	return slices.MaxFunc(members, func(a, b member) int { return a.last.compare(b.last) })
}

// extendsAll reports whether a member's signed log extends those of all the members.
func extendsAll(m member, members []member) bool {
	return !slices.ContainsFunc(members, func(other member) bool { return !m.extends[other.id] })
}

// onOneBranch reports whether, of any two members, one says that its signed log extends
// the other's. A liar can claim to extend two logs that conflict, but their holders know better.
func onOneBranch(members []member) bool {
	return !slices.ContainsFunc(members, func(a member) bool {
		return slices.ContainsFunc(members, func(b member) bool { return !a.extends[b.id] && !b.extends[a.id] })
	})
}

// witnessesAccept reports whether a member's signed log extends the heads of enough
// witnesses, and every standing checkpoint that the member knows of.
func (c *Core) witnessesAccept(m member) bool {
	return !m.behind && m.heads >= uint64(c.cfg.Witnessed.Heads)
}

// awaitDroppedEpochs reports whether any member took part in a restart that dropped
// a standing checkpoint, which the member longest still holds. Such a Raft log has
// the later terms, but must not be chosen. The exchange waits until it is set aside.
func (c *Core) awaitDroppedEpochs(members []member, longest member) bool {
	dropped := func(m member) bool {
		return m.behind && !longest.behind && Epoch(m.last.Term) > Epoch(longest.last.Term) && !m.contains[longest.id]
	}
	if dropped(members[0]) {
		c.divergedAt = max(c.now, 1)
	}
	return slices.ContainsFunc(members, dropped)
}

// lacksCommitted reports whether a member knows of committed entries that the best
// log lacks. If that member is this replica, and nobody can have them, it stops.
//
// With witnesses, entries of another epoch may have been dropped on purpose. An
// earlier epoch's never matter. A later epoch has had no standing checkpoint if the
// witnesses accept the members' log, since they would have cosigned its restart entry.
func (c *Core) lacksCommitted(members []member, best member, omitted int) bool {
	if c.cfg.Witnessed == nil {
		if slices.ContainsFunc(members, func(m member) bool { return m.floor > best.last.Index }) {
			c.out.Err = ErrLost
		}
		return c.out.Err != nil
	}
	accepted, epoch := slices.ContainsFunc(members, c.witnessesAccept), Epoch(best.last.Term)
	lost := func(m member) bool {
		return m.floor > max(best.last.Index, m.last.Index) && (Epoch(m.term) == epoch || Epoch(m.term) > epoch && !accepted)
	}
	// A peer's word is not enough to stop for, and a replica that was left out may still have the entries.
	undecided := Epoch(c.term) > epoch && slices.ContainsFunc(members, func(m member) bool { return !m.outvoted })
	if lost(members[0]) && omitted == Nobody && !undecided {
		c.out.Err = ErrLost
	}
	return slices.ContainsFunc(members, lost)
}

// jump returns a term that no absent replica can have used, so that their logs
// are never confused. With witnesses the epoch is random, since two groups that
// have forgotten one another must not arrive at the same one.
func (c *Core) jump(term uint64, members []member) uint64 {
	if c.cfg.Witnessed == nil {
		return term - 1 + 1<<epochBits
	}
	var random uint64
	for _, m := range members {
		random ^= binary.BigEndian.Uint64(c.own.seen[m.id][8:])
	}
	return (Epoch(term) + 1 + random%(1<<epochBits)) << epochBits
}
