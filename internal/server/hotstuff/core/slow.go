package core

import (
	"slices"
	"time"
)

const (
	// leeway is how much later than twice the majority's time a replica may sync a view.
	leeway = 25 * time.Millisecond
	// A replica that is later gets lateStrikes, and one that is in time loses one. From slowStrikes on it is slow.
	lateStrikes, slowStrikes, maxStrikes = 4, 8, 24
)

// A stopwatch finds the replicas that are much slower than most, so that the board can go on as if they were down.
// It compares them with the quickest majority. A quorum will not do, since that may be all the replicas.
type stopwatch struct {
	// lap is the last view that was timed, or is being timed while lapAt is not 0.
	lap            uint64
	lapAt, lapEnds time.Duration
	strikes        [MaxOldReplicas]int
}

// timeReplicas notes who is late in syncing a view.
func (n *Node) timeReplicas() {
	if n.lapAt == 0 && n.mem.View > n.lap {
		n.lap = n.mem.View
		n.lapAt = n.now
		n.lapEnds = 0
	}
	if n.lapAt == 0 {
		return
	}
	synced := func(p *peer) bool { return p.Epoch == n.mem.Epoch && p.Stored >= n.lap }
	arrived := n.count(synced).Replicas
	if n.lapEnds == 0 && arrived >= n.Signers {
		n.lapEnds = n.now + (n.now - n.lapAt) + leeway
	}
	if n.lapEnds == 0 || n.now < n.lapEnds && arrived < n.Replicas {
		return
	}
	n.lapAt = 0
	for i := range n.Replicas {
		if synced(&n.peers[i]) {
			n.strikes[i] = max(n.strikes[i]-1, 0)
		} else {
			n.strikes[i] = min(n.strikes[i]+lateStrikes, maxStrikes)
		}
	}
}

// slowReplicas returns those that the board had better do without. There are none unless the others are enough, with the mixers.
func (n *Node) slowReplicas() (slow [MaxOldReplicas]bool) {
	var prompt Tally
	for i := range n.peers {
		switch p := &n.peers[i]; {
		case i >= n.Replicas && n.hearsSeldom(p):
			prompt.Mixers++
		case i < n.Replicas && n.strikes[i] >= slowStrikes:
			slow[i] = true
		case i < n.Replicas && n.present(p):
			prompt.Replicas++
		}
	}
	if !n.Enough(First, prompt) {
		clear(slow[:])
	}
	return slow
}

// passesOver reports whether the replica asks at once for the view after a leader's.
// A liar can make honest leaders seem slow. So each has its turn again once views fail, or a batch has waited for a round of them.
func (n *Node) passesOver(leader int) bool {
	neglected := func(waiting []*Batch) bool {
		return len(waiting) > 0 && waiting[0].Number>>numberBits+uint64(n.Replicas) < n.mem.View
	}
	return leader != n.Self && n.slowReplicas()[leader] && n.doublings() == 0 && !slices.ContainsFunc(n.waiting[:], neglected)
}

// awaitsTimeouts reports whether the replica holds back its first vote, since it expects the view to be given up.
// If the view got both certificates, some would be locked on a block that the next leader has not waited to hear of.
func (n *Node) awaitsTimeouts() bool {
	return n.passesOver(n.Leader(n.mem.View)) && n.now-n.enteredAt < overdue+3*n.lag
}

// countsOn reports whether a replica is worth waiting for.
func (n *Node) countsOn(replica int) bool {
	return n.present(&n.peers[replica]) && !n.passesOver(replica)
}
