package core

import (
	"slices"
	"time"
)

// ProposeAt returns when the pace next lets this member propose, or 0 if that holds nothing back.
// Every receipt waits for that moment, so a driver steps then. No other timer needs to be exact.
func (n *Node) ProposeAt() time.Duration {
	if n.Leader(n.mem.View) != n.Self || n.proposal != nil || n.now >= n.due() {
		return 0
	}
	return n.due()
}

// due returns the earliest time for the next proposal. A busy board's clients send on one beat, so the replicas'
// batches come at nearly one time, and a short wait for the last of them saves a view.
func (n *Node) due() time.Duration {
	if n.expectsBatch() {
		return max(n.proposalAt+pace, n.offeredAt) + gather
	}
	return n.pacedUntil
}

// expectsBatch reports whether the board is busy, and some replica has sent no batch since the last block.
func (n *Node) expectsBatch() bool {
	if n.now >= n.busyUntil {
		return false
	}
	for author, waiting := range n.waiting[:n.Replicas] {
		sent := len(waiting) > 0 && !slices.Contains(n.mem.High.Block.Batches, waiting[len(waiting)-1].Ref)
		if !sent && n.countsOn(author) {
			return true
		}
	}
	return false
}

// offer makes a batch wait for a block.
func (n *Node) offer(b *Batch) {
	n.waiting[b.Author] = append(n.waiting[b.Author], b)
	if n.offeredAt <= n.proposalAt && n.slots[b.Ref] == nil {
		n.offeredAt = n.now
	}
}
