package core

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// omitTicks is how long the waiting replicas wait for an absent one before they may leave it out.
// It counts from when the last of them began to wait.
const omitTicks = 150

const (
	backOffTicks = 50 // the most that each fruitless exchange after the first adds to omitTicks
	maxBackOffs  = 3
)

// A participant is a replica that takes part in an exchange, with its report.
type participant struct {
	id int
	*report
}

// exchange brings a waiting replica's report up to date, and ends the wait if
// enough replicas have made reports that name the same nonces.
func (c *Core) exchange() {
	c.updateReport()
	for _, omitted := range c.omissions() {
		if participants := c.participants(omitted); participants != nil && c.conclude(participants, omitted) {
			return
		}
	}
}

// updateReport refreshes this replica's report, and sends it at once if peers may be waiting for the change.
func (c *Core) updateReport() {
	own, changed := &c.own, false
	own.last, own.term, own.knownCommit = c.log.last(), c.term, c.knownCommit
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

// omissions lists the replicas that an exchange may now leave out, the best choice first.
// A barred replica may be left out at once. So may the suspect, whose log an exchange
// chose without the replica coming to join. Any other is left out only after omitTicks.
func (c *Core) omissions() (choices []int) {
	if w := c.cfg.Witnessed; w == nil || !w.MayOmit {
		return []int{Nobody}
	}
	for _, p := range c.peers {
		if c.barred(p.id) || p.id == c.suspect {
			choices = append(choices, p.id)
		}
	}
	tooSoon := c.now-c.began < omitTicks+c.backOff()
	if choices == nil || !tooSoon {
		choices = append(choices, Nobody)
	}
	for _, p := range c.peers {
		if !tooSoon && !slices.Contains(choices, p.id) {
			choices = append(choices, p.id)
		}
	}
	return choices
}

// backOff returns the extra ticks that a replica waits after exchanges that led nowhere.
// Without it, two replicas with fast clocks can take turns to leave each other out, and each
// new nonce restarts the others' wait just before it ends. The nonce supplies the randomness.
func (c *Core) backOff() int {
	most := backOffTicks * min(max(c.attempts-1, 0), maxBackOffs)
	return most * int(c.own.seen[c.cfg.Self][0]) / math.MaxUint8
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

// participants returns this replica and its peers, less the omitted one or those that
// are gone. It returns nil unless all of them have reported the same nonces.
func (c *Core) participants(omitted int) []participant {
	participants := []participant{{c.cfg.Self, &c.own}}
	for _, p := range c.peers {
		switch {
		case p.id == omitted || omitted == Nobody && p.gone && p.report == nil:
		case p.report == nil || !c.sameNonces(p.report, omitted):
			return nil
		default:
			participants = append(participants, participant{p.id, p.report})
		}
	}
	return participants
}

func (c *Core) sameNonces(r *report, omitted int) bool {
	for id, n := range r.seen {
		if id != omitted && n != c.own.seen[id] {
			return false
		}
	}
	return true
}

// conclude ends the wait with the best of the participants' logs, if they may go on.
func (c *Core) conclude(participants []participant, omitted int) bool {
	all, best := len(participants) == c.cfg.Replicas, mostRecent(participants)
	dropsEntries := !all
	if w := c.cfg.Witnessed; w != nil {
		i := slices.IndexFunc(participants, func(m participant) bool { return extendsAll(m, participants) && (all || c.witnessesAccept(m)) })
		switch {
		case i < 0 || !onOneBranch(participants):
			return w.Split && c.leaveLosingBranch(participants)
		case w.Split && c.awaitConflictingRaftLogs(participants), c.awaitDroppedEpochs(participants, participants[i]):
			return c.out.Err != nil
		case c.tooFewCanFollow(best, participants):
			if !c.witnessesAccept(participants[i]) {
				return false
			}
			unusable := func(m participant) bool { return c.tooFewCanFollow(m, participants) }
			best, dropsEntries = mostRecent(slices.DeleteFunc(slices.Clone(participants), unusable)), true
		}
	}
	if c.lacksCommitted(participants, best, omitted) {
		return c.out.Err != nil
	}
	term := slices.MaxFunc(participants, func(a, b participant) int { return cmp.Compare(a.term, b.term) }).term + 1
	// If the best log has no part in the latest epoch, other logs may have used that epoch's terms.
	if dropsEntries || c.newEpoch(best.last.Term, term) {
		term = c.jump(term, participants)
	}
	// A replica that failed to supply its log is left out of two exchanges. With only one, two
	// groups of replicas could take turns to leave it out, and neither would have a majority.
	// With no limit, each replica could go on leaving out a different one.
	if !c.fetchFailed || omitted == Nobody || omitted != c.suspect {
		c.suspect = best.id
	}
	c.omitted, c.fetchFailed = omitted, false
	c.attempts++
	c.catchUpTo(&goal{Position: best.last, holder: best.id, source: best.id}, term)
	return true
}

// mostRecent returns the first participant whose Raft log ends with the highest term and index.
func mostRecent(participants []participant) participant {
	return slices.MaxFunc(participants, func(a, b participant) int { return a.last.compare(b.last) })
}

// tooFewCanFollow reports whether so many participants have applied entries that a
// Raft log lacks that the rest are no majority. Such a log comes from a restart that
// dropped those entries, and ended before it had added any of its own.
func (c *Core) tooFewCanFollow(source participant, participants []participant) bool {
	able := 0
	for _, m := range participants {
		if source.contains[m.id] || m.tree.N <= source.tree.N {
			able++
		}
	}
	return able < c.cfg.majority()
}

// extendsAll reports whether a participant's signed log extends those of all the participants.
func extendsAll(m participant, participants []participant) bool {
	return !slices.ContainsFunc(participants, func(other participant) bool { return !m.extends[other.id] })
}

// onOneBranch reports whether, of any two participants, one says that its signed log extends
// the other's. A liar can claim to extend two logs that conflict, but their holders know better.
func onOneBranch(participants []participant) bool {
	return !slices.ContainsFunc(participants, func(a participant) bool {
		return slices.ContainsFunc(participants, func(b participant) bool { return !a.extends[b.id] && !b.extends[a.id] })
	})
}

// witnessesAccept reports whether a participant's signed log extends the heads of enough
// witnesses, and every standing checkpoint that the participant knows of.
func (c *Core) witnessesAccept(m participant) bool {
	return !m.behind && m.heads >= uint64(c.cfg.Witnessed.HeadsNeeded)
}

// awaitDroppedEpochs reports whether any participant took part in a restart that dropped
// a standing checkpoint, which the participant longest still holds. Such a Raft log has
// the later terms, but must not be chosen. The exchange waits until it is set aside.
func (c *Core) awaitDroppedEpochs(participants []participant, longest participant) bool {
	dropped := func(m participant) bool {
		return m.behind && !longest.behind && Epoch(m.last.Term) > Epoch(longest.last.Term) && !m.contains[longest.id]
	}
	if dropped(participants[0]) {
		c.divergedAt = max(c.now, 1)
	}
	return slices.ContainsFunc(participants, dropped)
}

// lacksCommitted reports whether a participant knows of committed entries that the best
// log lacks. If that participant is this replica, and nobody can have them, it stops.
//
// With witnesses, entries may have been dropped on purpose, so they count as lost only if
// no participant's log is that long. An earlier epoch's entries never count. Nor do a
// later epoch's, if the witnesses accept the participants' log: had anything stood in that
// epoch, they would have cosigned its restart entry.
func (c *Core) lacksCommitted(participants []participant, best participant, omitted int) bool {
	if c.cfg.Witnessed == nil {
		if slices.ContainsFunc(participants, func(m participant) bool { return m.knownCommit > best.last.Index }) {
			c.out.Err = ErrLost
		}
		return c.out.Err != nil
	}
	accepted, epoch := slices.ContainsFunc(participants, c.witnessesAccept), Epoch(best.last.Term)
	longest := slices.MaxFunc(participants, func(a, b participant) int { return cmp.Compare(a.last.Index, b.last.Index) }).last.Index
	lost := func(m participant) bool {
		return m.knownCommit > longest && (Epoch(m.term) == epoch || Epoch(m.term) > epoch && !accepted)
	}
	// A peer's word is not enough to stop for, and a replica that was left out may still have the entries.
	undecided := Epoch(c.term) > epoch && slices.ContainsFunc(participants, func(m participant) bool { return !m.outvoted })
	if lost(participants[0]) && omitted == Nobody && !undecided {
		c.out.Err = ErrLost
	}
	return slices.ContainsFunc(participants, lost)
}

// jump returns a term in a new epoch, which no absent replica can have used. Otherwise
// two different entries could have the same term and index, and Raft would take them
// to be equal. With witnesses the epoch is random, because two groups of replicas that
// restart without knowing of each other must not choose the same one.
func (c *Core) jump(term uint64, participants []participant) uint64 {
	if c.cfg.Witnessed == nil {
		return term - 1 + 1<<epochBits
	}
	var random uint64
	for _, m := range participants {
		random ^= binary.BigEndian.Uint64(c.own.seen[m.id][8:])
	}
	return (Epoch(term) + 1 + random%(1<<epochBits)) << epochBits
}
