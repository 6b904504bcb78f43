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

// due returns the earliest time for the next proposal. The board's clients send on one beat, so the replicas'
// batches come at nearly one time, and a short wait for the last of them saves a view.
func (n *Node) due() time.Duration {
	due := n.proposalAt + pace
	if n.expectsBatch() {
		return max(due, n.offeredAt) + gather
	}
	return due
}

// expectsBatch reports whether some author of the last block's batches has sent none since.
func (n *Node) expectsBatch() bool {
	last := n.mem.High.Block.Batches
	return slices.ContainsFunc(last, func(r Ref) bool {
		waiting := n.waiting[r.Author]
		return len(waiting) == 0 || slices.Contains(last, waiting[len(waiting)-1].Ref)
	})
}

// offer makes a batch wait for a block.
func (n *Node) offer(b *Batch) {
	n.waiting[b.Author] = append(n.waiting[b.Author], b)
	if n.offeredAt <= n.proposalAt {
		n.offeredAt = n.now
	}
}
