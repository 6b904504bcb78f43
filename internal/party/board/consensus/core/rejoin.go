package core

import (
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	reportTicks  = 10  // between reports
	silentTicks  = 100 // without a report before a peer counts as absent
	blockedTicks = 30  // of a lost quorum before a replica leaves Raft for an exchange

	leaderlessTicks = 200 // without a leader before a replica joins a waiting peer, if it has witnesses
	divergedTicks   = 200 // for which a replica whose log has diverged takes no marker
)

// A nonce identifies one period of waiting by one replica. The zero nonce means that none is known.
type nonce [16]byte

// A peer is what a replica knows of another.
type peer struct {
	id      int
	gone    bool    // the operators have declared it gone for good
	report  *report // its latest report, or nil if it has been silent
	heardAt int
	term    uint64 // the term that it last said it was in, believed or not
	// compared holds this replica's tree and the peer's, as they were last compared.
	compared *[2]tlog.Tree

	// These describe the last marker that this replica, as leader, appended for the peer.
	marked   nonce
	marker   Position
	admitted bool
}

// wait leaves Raft, if the replica was in it, and starts a period of waiting.
// From here on it sends no vote or acknowledgement, not even one that was waiting for a sync.
func (c *Core) wait() {
	c.raft, c.goal, c.leader, c.joined, c.blocked = nil, nil, Nobody, false, 0
	c.began, c.omitted = c.now, Nobody
	c.survey++
	for i := range c.pending {
		c.pending[i].held = nil
	}
	n := c.cfg.Replicas
	c.own = report{
		waiting: true, seen: make([]nonce, n),
		witnessed: c.cfg.Witnessed != nil, extends: make([]bool, n), contains: make([]bool, n), answers: make([]answer, n),
	}
	c.restartSearch()
	for _, p := range c.peers {
		p.compared = nil
	}
	fresh := c.own.seen[c.cfg.Self][:]
	binary.BigEndian.PutUint64(fresh, c.cfg.Rand.Uint64()|1)
	binary.BigEndian.PutUint64(fresh[8:], c.cfg.Rand.Uint64())
	c.exchange()
	c.broadcastReport()
}

func (c *Core) tickRejoin() {
	for _, p := range c.peers {
		if c.now-p.heardAt > silentTicks {
			p.report = nil
		}
	}
	switch {
	case c.own.waiting:
		c.exchange()
	case !c.quorumLost():
		c.blocked = 0
	case c.blocked < blockedTicks:
		c.blocked++
	default:
		c.wait()
	}
	if c.now%reportTicks == 0 {
		c.broadcastReport()
	}
}

func (c *Core) broadcastReport() {
	c.own.leading, c.own.accused, c.own.complaint = c.leading(), c.watch.accused, c.watch.complaint
	c.own.currentTerm = c.term
	for _, p := range c.peers {
		c.send(p.id, &c.own)
	}
}

func (c *Core) onReport(p *peer, r *report) {
	p.report, p.heardAt = r, c.now
	c.judgeLeaders()
	if c.own.waiting {
		c.exchange()
	} else if r.waiting && c.leading() {
		c.mark(p, r.seen[p.id])
	}
}

// mark appends a marker for a waiting peer, unless this term already has one for the same nonce.
func (c *Core) mark(p *peer, n nonce) {
	c.raft.ReportUnreachable(raftID(p.id)) // A waiting peer ignores entries.
	p.admitted = false                     // An admission already sent may have been lost.
	if p.marked != n || p.marker.Term != c.term {
		if c.appendEntry(entryMarker, n[:]) != nil {
			return
		}
		p.marked, p.marker = n, c.log.last()
	}
	c.admit()
}

// admit tells peers that their markers are committed.
func (c *Core) admit() {
	for _, p := range c.peers {
		if c.leading() && !p.admitted && p.marker.Term == c.term && p.marker.Index <= c.commit {
			p.admitted = true
			c.send(p.id, &admission{nonce: p.marked, marker: p.marker})
		}
	}
}

func (c *Core) onAdmission(from int, a *admission) {
	recentlyDiverged := c.divergedAt > 0 && c.now-c.divergedAt < divergedTicks
	if c.own.waiting && a.nonce == c.own.seen[c.cfg.Self] && !recentlyDiverged {
		c.catchUpTo(&goal{Position: a.marker, committed: true, source: from}, a.marker.Term)
	}
}

// quorumLost reports whether an exchange is both needed and possible: no marker
// can commit, and enough replicas are there.
func (c *Core) quorumLost() bool {
	able, waiting := c.cfg.Replicas, false
	for _, p := range c.peers {
		switch {
		case p.report == nil:
			able--
		case p.report.waiting:
			waiting = true
			// A peer with the same nonces is about to finish the exchange that this replica has finished.
			if !c.sameNonces(p.report, c.omitted) {
				able--
			}
		}
	}
	// A liar may send normal reports and still not help to commit, so a long time without a leader counts too.
	stuck := waiting && c.raft != nil && c.watch.leaderless >= leaderlessTicks
	return (able < c.cfg.majority() || stuck) && c.exchangePossible()
}

// diverge handles the finding that the others' log lacks entries that this
// replica holds as committed. With witnesses that is no proof of which side is
// right, so the replica waits for a standing checkpoint to decide.
func (c *Core) diverge() {
	if c.cfg.Witnessed == nil {
		c.out.Err = ErrDiverged
		return
	}
	c.divergedAt = max(c.now, 1)
	c.wait()
}

// missing lists the silent replicas that are not declared gone.
func (c *Core) missing() []int {
	var ids []int
	for _, p := range c.peers {
		if p.report == nil && !p.gone {
			ids = append(ids, p.id)
		}
	}
	return ids
}
