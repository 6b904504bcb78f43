package core

import (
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
	own.applied, own.extends[c.cfg.Self] = c.log.at(c.handed), true
	for _, p := range c.peers {
		if p.report == nil {
			continue
		}
		own.contains[p.id] = p.report.applied.Index < c.log.base.Index || c.log.contains(p.report.applied)
		if trees := [2]tlog.Tree{own.tree, p.report.tree}; p.compared == nil || *p.compared != trees {
			p.compared, own.extends[p.id], changed = &trees, c.extends(p.report.tree), true
		}
	}
	extended, others := log.Heads(c.survey)
	if uint64(extended) > own.heads {
		own.heads, changed = uint64(extended), true
	}
	own.outvoted = others >= c.cfg.Witnessed.Heads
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
	all := len(members) == c.cfg.Replicas
	if w := c.cfg.Witnessed; w != nil {
		i := slices.IndexFunc(members, func(m member) bool { return c.vouches(m, members, all) })
		if i < 0 {
			return w.Split && c.yield(members)
		}
		// A restart that dropped a standing checkpoint has the later terms, but must not win.
		voucher := members[i]
		dropped := func(m member) bool {
			return m.behind && !voucher.behind && Epoch(m.last.Term) > Epoch(voucher.last.Term) && !m.contains[voucher.id]
		}
		if dropped(members[0]) {
			c.divergedAt = max(c.now, 1)
		}
		if slices.ContainsFunc(members, dropped) {
			return false
		}
	}
	best, term := members[0], c.term
	for _, m := range members {
		if term = max(term, m.term); m.last.after(best.last) {
			best = m
		}
	}
	if i := slices.IndexFunc(members, func(m member) bool { return c.misses(m, best.last) }); i >= 0 {
		// A peer that may be lying cannot stop this replica, and an absent one may yet have the entries.
		if c.cfg.Witnessed == nil || i == 0 && omitted == Nobody {
			c.out.Err = ErrLost
		}
		return c.out.Err != nil
	}
	if term++; !all {
		term = c.jump(term, members)
	}
	c.omitted, c.supplier = omitted, best.id
	c.pursue(&goal{Position: best.last, source: best.id}, term)
	return true
}

// vouches reports whether a member's signed log extends those of all members
// and, unless they are all the replicas, enough witnesses' heads and all that it knows to stand.
func (c *Core) vouches(m member, members []member, all bool) bool {
	return !slices.ContainsFunc(members, func(other member) bool { return !m.extends[other.id] }) &&
		(all || !m.behind && m.heads >= uint64(c.cfg.Witnessed.Heads))
}

// misses reports whether a member knows of committed entries beyond the best log.
// Those of an earlier epoch may have been dropped on purpose.
func (c *Core) misses(m member, best Position) bool {
	return m.floor > best.Index && (c.cfg.Witnessed == nil || m.floor > m.last.Index && Epoch(m.term) >= Epoch(best.Term))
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
