package timetable

import (
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
)

// This file has the waits for members who stand at slow or crowded nodes.

// crowdFactor is by how many times a crowd may exceed what the nodes can serve, and still be served in full.
const crowdFactor = 10

// A crowd is what a replica knows of the members who wait at the nodes.
type crowd struct {
	// Members were last seen to be held up at seen, and have been since gathered. That is zero if the replica does not know.
	gathered, seen time.Time
	// cutoff is when first only a crowd kept the next entry from being due, or zero. owed says that members from before then still wait.
	cutoff time.Time
	owed   bool
	// They may hold that entry up for patience, counted from began. asked is when awaits or pause was last called.
	patience     time.Duration
	began, asked time.Time
}

// note takes a moment at which voters are served, and the length of the outage that it ends.
func (c *crowd) note(m Moment, outage time.Duration) {
	if c.seen.IsZero() {
		c.seen = m.At
	}
	if outage > 0 || m.waitedSince(m.At.Add(-hedge.AnswerTime)) {
		if start := m.At.Add(-outage - hedge.RoundTime); start.Sub(c.seen) > hedge.ReturnTime(hedge.LongestGap) {
			c.gathered = start
		}
		c.seen = m.At
	}
	if outage > 0 && c.owed && !m.waitedSince(c.cutoff) { // The nodes have forgotten who was in time.
		c.cutoff = time.Time{}
	}
	c.owed = m.waitedSince(c.cutoff)
}

// waitedSince reports whether members have been waiting since before some time.
func (m *Moment) waitedSince(then time.Time) bool {
	return !m.Waiting.IsZero() && m.Waiting.Before(then)
}

// pause takes a moment at which members are owed time, whenever they come. That uses up no patience. It leaves the cutoff
// of the last call, or each short outage would add all who had come since. The close admits no newcomer, so it begins afresh.
func (c *crowd) pause(m Moment) {
	if m.Phase == election.Closing {
		c.cutoff = time.Time{}
	}
	c.began = c.began.Add(m.At.Sub(c.asked))
	c.asked = m.At
}

// awaits reports whether members who were waiting at the cutoff are waiting still. Nodes cannot tell who is who among those whose connections
// they turn away. So the crowd gets only as long as it would need at crowdFactor times what the nodes can serve, and for its last
// device to come back from a rest. A device can overstate its wait, so the crowd counts as no older than the replica has seen it to be.
func (c *crowd) awaits(m Moment) bool {
	c.asked = m.At
	if c.cutoff.IsZero() {
		c.cutoff = m.At
		c.began = m.At
		c.patience = 0
	}
	c.owed = m.waitedSince(c.cutoff)
	if c.owed && c.patience == 0 {
		age := min(c.cutoff.Sub(m.Waiting), c.cutoff.Sub(c.gathered), MaxBacklog/crowdFactor)
		c.patience = max(min(crowdFactor*age+hedge.ReturnTime(crowdFactor*age), MaxBacklog), hedge.VisitTime)
	}
	return c.owed && m.At.Sub(c.began) < c.patience
}

// awaitsCrowd reports whether the crowd holds the next entry up.
func (t *Timetable) awaitsCrowd(m Moment) bool {
	if !t.crowd.awaits(m) || m.Ended || m.allHaveCast() {
		return false
	}
	if m.At.Sub(t.crowd.cutoff) > hedge.AnswerTime {
		t.Held = boardapi.HeldForBacklog
	}
	return true
}

// noteClaimants takes a moment before noteFlow does. In a crowd, a claim may be logged after its device has given the round up.
func (t *Timetable) noteClaimants(m Moment) {
	waited := m.At.Sub(m.Waiting)
	if m.Claims == t.entries-t.ballots || m.Waiting.IsZero() || waited <= hedge.AnswerTime {
		return
	}
	if back := m.At.Add(hedge.ReturnTime(waited)); back.After(t.claimantsBack) {
		t.claimantsBack = back
	}
}

// awaitsClaimants reports whether the close must wait for such a member. The last call need not, so no newcomer gains by it.
func (t *Timetable) awaitsClaimants(m Moment) bool {
	if m.Phase != election.Closing || t.grace == 0 || m.Ended || m.allHaveCast() || !m.At.Before(t.claimantsBack) {
		return false
	}
	t.Held = boardapi.HeldForBacklog
	return true
}
