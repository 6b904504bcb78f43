package core

import (
	"encoding/binary"
	"slices"
)

const (
	reportTicks  = 10  // between reports
	silentTicks  = 100 // without a report before a peer counts as absent
	blockedTicks = 30  // of a lost quorum before a replica leaves Raft for an exchange

	// riskyTermGap puts a cluster that goes on without a replica in terms that
	// the absent one cannot have used, so that their logs are never confused.
	riskyTermGap = 1 << 20
)

// A nonce names one period of waiting by one replica. Zero means none.
type nonce [16]byte

// A peer is what a replica knows of another.
type peer struct {
	id      int
	gone    bool    // declared gone for good
	report  *report // its latest, or nil if it has been silent
	heardAt int

	// The marker last appended for it, by this replica as leader.
	marked   nonce
	marker   Position
	admitted bool
}

// wait leaves Raft, if the replica was in it, and starts a period of waiting.
// From here on it sends no vote or acknowledgement, not even one already held.
func (c *Core) wait() {
	c.raft, c.goal, c.leader, c.arrived, c.blocked = nil, nil, 0, false, 0
	for i := range c.pending {
		c.pending[i].held = nil
	}
	c.own = report{waiting: true, seen: make([]nonce, c.cfg.Replicas)}
	fresh := c.own.seen[c.cfg.Self-1][:]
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
	c.own.leading = c.leading()
	for _, p := range c.peers {
		c.send(p.id, &c.own)
	}
}

func (c *Core) onReport(p *peer, r *report) {
	p.report, p.heardAt = r, c.now
	if c.own.waiting {
		c.exchange()
	} else if r.waiting && c.leading() {
		c.mark(p, r.seen[p.id-1])
	}
}

// mark appends a marker for a waiting peer, unless it has one that stands.
func (c *Core) mark(p *peer, n nonce) {
	c.raft.ReportUnreachable(uint64(p.id)) // It ignores entries for now.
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
	if c.own.waiting && a.nonce == c.own.seen[c.cfg.Self-1] {
		c.pursue(&goal{Position: a.marker, committed: true, source: from}, a.marker.Term)
	}
}

// exchange brings a waiting replica's report up to date, and ends the wait if
// every replica has made a report that names the same nonces.
func (c *Core) exchange() {
	c.own.last, c.own.term, c.own.floor = c.log.last(), c.term, c.floor
	before := slices.Clone(c.own.seen)
	for _, p := range c.peers {
		c.own.seen[p.id-1] = nonce{}
		if p.report != nil {
			c.own.seen[p.id-1] = p.report.seen[p.id-1]
		}
	}
	if !slices.Equal(before, c.own.seen) {
		c.broadcastReport()
	}

	best := &goal{Position: c.own.last, source: c.cfg.Self}
	term, floor, gap := c.term, c.floor, uint64(1)
	for _, p := range c.peers {
		if p.report == nil && p.gone {
			gap = riskyTermGap
			continue
		}
		if p.report == nil || !slices.Equal(p.report.seen, c.own.seen) {
			return
		}
		term, floor = max(term, p.report.term), max(floor, p.report.floor)
		if p.report.last.after(best.Position) {
			best.Position, best.source = p.report.last, p.id
		}
	}
	if best.Index < floor {
		c.out.Err = ErrLost
		return
	}
	c.pursue(best, term+gap)
}

// quorumLost reports whether an exchange is both needed and possible: too many
// replicas wait for any marker to commit, and none is missing.
func (c *Core) quorumLost() bool {
	able := c.cfg.Replicas
	for _, p := range c.peers {
		switch {
		case p.report == nil && !p.gone:
			return false
		case p.report == nil:
			able--
		case p.report.waiting && !slices.Equal(p.report.seen, c.own.seen):
			// With the same nonces, it is about to finish the exchange that this replica has.
			able--
		}
	}
	return able < c.cfg.majority()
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
