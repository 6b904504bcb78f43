package core

import (
	"slices"
	"time"
)

// RestTick is the longest time between two steps of a member that rests.
const RestTick = time.Second

const (
	// calmAfter is how long a replica must have had nothing to do. That is longer than the time between test votes.
	calmAfter = 5 * time.Second
	// restBeat takes the place of idle and of every heartbeat. It passes at the second tick.
	restBeat = RestTick * 3 / 2
	// restSilence is how long a calm replica waits for a status or a commit.
	restSilence = 5 * time.Second

	// A replica is quiet once it has had nothing to do for quietAfter, and every member has been present for wholeAfter.
	quietAfter, wholeAfter = 50 * time.Millisecond, 2 * time.Second
	// These then take the place of idle and heartbeat. A quiet view that fails and the next one still take under 2 s.
	quietIdle, quietBeat = 700 * time.Millisecond, 90 * time.Millisecond
)

// A rester slows an idle board down. Views never stop, since they show that the board works, and tell the mixers which views are used.
//
// A replica with nothing to do says that it is calm, and from then on is patient. Another is slow towards it only after hearing that.
// Its timers for silence and for the view begin afresh when its calm ends, and the status that says so makes the others prompt again.
//
// Long before that it is quiet, between any two entries of a small poll. It then sends less, but misses a silent replica as soon as ever.
type rester struct {
	calm, quiet bool
	// It was last without work at idleAt, last had some at workAt, and last missed a member at missedAt.
	idleAt, workAt, missedAt time.Duration
	// It was last roused or busy at busyAt, was last calm at calmAt, and last learnt of a commit at committedAt.
	busyAt, calmAt, committedAt time.Duration
}

// Rouse ends the replica's calm, and so the board's rest, for some seconds.
func (n *Node) Rouse(now time.Duration) { n.busyAt = now }

// settle notes whether the replica is calm, or quiet.
func (n *Node) settle() {
	if n.calm {
		n.calmAt = n.now
	}
	if n.hasWork() {
		n.workAt = n.now
	} else if n.MayRest {
		n.idleAt = n.now
	}
	// Parties wait for one another throughout the set-up and the count.
	if n.workAt == n.now || n.phase != Poll && !n.finished() {
		n.busyAt = n.now
	}
	if n.missesAny() {
		n.missedAt = n.now
	}
	n.calm = n.MayRest && n.now-n.busyAt >= calmAfter
	n.quiet = n.MayRest && n.now-n.workAt >= quietAfter && n.now-n.missedAt >= wholeAfter && n.mem.Commit.Number+1 >= n.mem.View
}

// missesAny reports whether some member is away or rejoining, and so may need views to pass.
func (n *Node) missesAny() bool {
	replicas := n.count(n.present).Replicas
	mixers := n.count(func(p *peer) bool { return p.Joined && n.hearsSeldom(p) }).Mixers
	return replicas+mixers < n.Members()
}

// idleTime is how long a leader with nothing to propose lets its view last.
func (n *Node) idleTime() time.Duration {
	switch {
	case n.resting():
		return restBeat
	case n.quiet:
		return quietIdle
	}
	return idle
}

func (n *Node) hasWork() bool {
	if n.finished() {
		return false
	}
	waits := slices.ContainsFunc(n.waiting[:], func(batches []*Batch) bool { return len(batches) > 0 })
	unapplied := max(n.mem.High.Block.End(), n.mem.Commit.Block.End()) > n.applied().Count
	return !n.serving() || n.unvouched() || waits || unapplied || n.asking() || n.now-n.committedAt > restSilence
}

// resting reports whether all the replicas that the member hears are calm, itself included.
func (n *Node) resting() bool {
	heard := func(p *peer) bool { return p.heard && n.now-p.heardAt <= restSilence }
	all := n.count(heard).Replicas
	return all > 0 && all == n.count(func(p *peer) bool { return heard(p) && p.Calm }).Replicas
}
