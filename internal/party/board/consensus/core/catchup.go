package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	fetchTicks = 50  // how long a peer may leave a fetch unanswered before another is asked
	stallTicks = 400 // how long a replica may make no progress before it seeks a new goal
)

// A goal is a position that a replica's log must reach before it enters Raft.
type goal struct {
	Position
	committed bool   // true for a marker, and false for the result of an exchange
	holder    int    // the replica that reported this position, if it is no marker
	source    int    // the peer that is asked for entries
	reached   uint64 // the log is known to agree with the goal's up to here
	idle      int    // ticks without progress
}

// catchUpTo ends the wait, and starts to fetch the log up to g.
func (c *Core) catchUpTo(g *goal, term uint64) {
	c.own.waiting, c.goal, c.divergedAt = false, g, 0
	c.raiseTerm(term)
	c.vote = raftID(c.cfg.Self)
	c.broadcastReport()
	switch {
	case c.log.contains(g.Position) && c.commit <= g.Index:
		c.advance(g.Index)
	case c.commit < g.Index:
		c.advance(c.commit)
	default:
		c.diverge()
	}
}

// raiseTerm moves up to term. The replica may have voted in it and forgotten, so it counts its vote as used.
func (c *Core) raiseTerm(term uint64) {
	if term > c.term {
		c.term, c.vote = term, raftID(c.cfg.Self)
	}
}

// advance notes progress up to index, and takes the next step.
func (c *Core) advance(index uint64) {
	g := c.goal
	g.reached, g.idle = index, 0
	if g.reached < g.Index {
		c.send(g.source, &fetch{goal: g.Position, after: g.reached})
		return
	}
	c.knownCommit = min(c.knownCommit, c.log.lastIndex())
	c.write(c.log.last(), nil)
}

// joinIfReady enters Raft once the goal is reached and everything is synced.
func (c *Core) joinIfReady() {
	if c.goal.reached < c.goal.Index || len(c.pending) > 0 {
		return
	}
	if c.goal.committed {
		c.commit = max(c.commit, c.goal.Index)
	}
	c.startRaft()
}

func (c *Core) tickCatchUp() {
	g := c.goal
	if g.reached >= g.Index || c.restoring() {
		return
	}
	g.idle++
	// Give the goal up only if a leader or an exchange could supply a new one.
	hasLeader := slices.ContainsFunc(c.peers, func(p *peer) bool { return p.report != nil && p.report.leading })
	if g.idle >= stallTicks && (hasLeader || c.exchangePossible()) {
		if !g.committed {
			c.suspect, c.fetchFailed = g.holder, true
		}
		c.wait()
	} else if g.idle%fetchTicks == 0 {
		next := slices.IndexFunc(c.peers, func(p *peer) bool { return p.id > g.source })
		g.source = c.peers[max(next, 0)].id
		c.send(g.source, &fetch{goal: g.Position, after: g.reached})
	}
}

// onFetch helps a peer to catch up. That is safe in any phase, because two logs that
// contain the same position agree up to it, and a snapshot holds only committed batches.
func (c *Core) onFetch(from int, f *fetch) {
	switch {
	case f.after >= f.goal.Index:
	case !c.log.contains(f.goal) && c.log.base.Index < f.goal.Index:
	case f.after < c.log.base.Index:
		c.send(from, &snapshotOffer{goal: f.goal, base: c.log.base.Index, snapshot: c.log.snapshot})
	default:
		entries := c.log.slice(f.after, f.goal.Index, maxAppendBytes)
		c.send(from, &fetchReply{goal: f.goal, prev: c.log.at(f.after), entries: entries})
	}
}

// fetching reports whether the replica still lacks part of the log up to goal.
func (c *Core) fetching(goal Position) bool {
	return c.raft == nil && c.goal != nil && c.goal.Position == goal && c.goal.reached < goal.Index
}

func (c *Core) onFetchReply(ch *fetchReply) {
	if !c.fetching(ch.goal) || c.restoring() || ch.prev.Index != c.goal.reached || len(ch.entries) == 0 {
		return
	}
	if !c.log.contains(ch.prev) {
		c.diverge()
		return
	}
	// Overwrite only from the first entry that differs. If none does, later entries stay, since they may be committed.
	differs := func(e *pb.Entry) bool { return !c.log.contains(Position{e.GetIndex(), e.GetTerm()}) }
	if i := slices.IndexFunc(ch.entries, differs); i >= 0 {
		c.write(c.log.at(ch.prev.Index+uint64(i)), ch.entries[i:])
	}
	c.advance(ch.prev.Index + uint64(len(ch.entries)))
}

// onSnapshotOffer restores a peer's snapshot, unless the entries that the peer still has
// are enough. Under load, more entries arrive during a restore, so several may be
// needed. Each is shorter than the last, until one ends within the retained entries.
func (c *Core) onSnapshotOffer(from int, o *snapshotOffer) {
	at, restore := o.snapshot.Position, &Task{Snapshot: o.snapshot, From: from}
	switch {
	case c.fetching(o.goal) && !c.restoring() && c.goal.reached < o.base:
		if c.log.contains(at) {
			c.advance(at.Index)
		} else {
			c.assign(restore)
		}
	case c.raft == nil || o.term < c.term:
	case c.log.contains(at):
		c.step(from, &raftMessage{kind: pb.MsgApp, term: o.term, at: at, commit: at.Index})
	case c.commit >= o.base:
		// Raft answers an append below its commit index with that index.
		c.step(from, &raftMessage{kind: pb.MsgApp, term: o.term})
	case len(c.pending) == 0: // A disk that is behind is given no more work.
		c.assign(restore)
	}
}
