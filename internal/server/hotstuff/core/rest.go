package core

import (
	"slices"
	"time"
)

// RestTick is the longest time between two steps of a member that rests.
const RestTick = time.Second

const (
	// calmAfter is how long a replica must have had nothing to do. A quiet poll's entries are mostly further apart, and a busy one's never.
	calmAfter = 150 * time.Millisecond
	// restBeat takes the place of idle and of every heartbeat. It passes at the second tick.
	restBeat = RestTick * 3 / 2
	// restSilence is how long a calm replica waits for a status or a commit.
	restSilence = 5 * time.Second
)

// A rester slows an idle board down. Views never stop, since they show that the board works, and tell the mixers which views are used.
//
// A replica with nothing to do says that it is calm, and from then on is patient. Another is slow towards it only after hearing that.
// Its timers for silence and for the view begin afresh when its calm ends, and the status that says so makes the others prompt again.
type rester struct {
	calm bool
	// It last had work at busyAt, was last calm at calmAt, and last learnt of a commit at committedAt.
	busyAt, calmAt, committedAt time.Duration
}

// Rouse ends the replica's calm, and so the board's rest.
func (n *Node) Rouse(now time.Duration) { n.busyAt = now }

// settle notes whether the replica is calm.
func (n *Node) settle() {
	if n.calm {
		n.calmAt = n.now
	}
	if n.hasWork() {
		n.busyAt = n.now
	}
	n.calm = n.MayRest && n.now-n.busyAt >= calmAfter
}

// hasWork is true throughout the count, whose deadlines the mixers time by the board's blocks.
func (n *Node) hasWork() bool {
	if n.finished() {
		return false
	}
	waits := slices.ContainsFunc(n.waiting[:], func(batches []*Batch) bool { return len(batches) > 0 })
	unapplied := max(n.mem.High.Block.End(), n.mem.Commit.Block.End()) > n.applied().Count
	// A calm replica would count on one that has just fallen silent, and each voter would wait for that one afresh.
	missing := n.count(func(p *peer) bool { return n.heardLately(p) && !n.hears(p) }).Replicas > 0
	return n.phase > Poll || missing || !n.serving() || n.unvouched() || waits || unapplied || n.asking() || n.now-n.committedAt > restSilence
}

// resting reports whether all the replicas that the member hears are calm, itself included.
func (n *Node) resting() bool {
	all := n.count(n.heardLately).Replicas
	return all > 0 && all == n.count(func(p *peer) bool { return n.heardLately(p) && p.Calm }).Replicas
}

func (n *Node) heardLately(p *peer) bool { return p.heard && n.now-p.heardAt <= restSilence }
