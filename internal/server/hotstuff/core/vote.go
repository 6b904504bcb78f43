package core

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// learn takes on a certificate that holds.
func (n *Node) learn(c *Cert) {
	m := &n.mem
	switch {
	case c.Kind == First && c.Number > m.High.Number:
		m.High = c
		n.enter(c.Number, nil)
		n.certified(c)
	case c.Kind == Second:
		m.Commit = c
		n.committedAt = n.now
		m.Lock = max(m.Lock, c.Number)
		n.enter(c.Number+1, nil)
		n.committed(c.Block)
	case c.Kind == Timeout:
		n.enter(c.Number+1, c)
	case c.Kind == Checkpoint:
		n.stand(c)
	case c.Kind == NewEpoch:
		*m = firstMemory(c.Epoch, *m)
		m.Began = c
	}
}

// enter moves on to a view, if that is later. timeouts is what opened it, unless votes did.
func (n *Node) enter(view uint64, timeouts *Cert) {
	m := &n.mem
	if view <= m.View {
		return
	}
	m.View = view
	m.Timeouts = timeouts
	clear(m.Votes[:])
	n.enteredAt = n.now
	n.setProposal(nil)
}

// tally makes certificates from the votes of the present view.
func (n *Node) tally() {
	m := &n.mem
	try := func(claim Claim, block *Block) {
		c := n.gather(claim, block, func(p *peer) Signature {
			if p.Stored != claim.Number || p.Votes[claim.Kind].Hash != claim.Hash {
				return ""
			}
			return p.Votes[claim.Kind].Signature
		})
		if c != nil {
			n.learn(c)
		}
	}
	if n.proposal != nil && m.High.Number < m.View {
		try(n.proposal.Block.Claim(First), n.proposal.Block)
	}
	if m.High.Number == m.View {
		try(m.High.Block.Claim(Second), m.High.Block)
	}
	try(Claim{Kind: Timeout, Epoch: m.Epoch, Number: m.View}, nil)
}

func (n *Node) cast(kind Kind, block tlog.Hash) {
	n.mem.Votes[kind].Cast = true
	n.mem.Votes[kind].Hash = block
}

func (n *Node) vote() {
	m := &n.mem
	if !n.joined {
		return
	}
	p := n.proposal
	if p != nil && !m.Votes[First].Cast && p.Block.ParentView >= m.Lock && (!n.isReplica() || !n.awaitsTimeouts() && n.valid(p)) {
		n.cast(First, p.Block.ID())
		m.Lock = p.Block.ParentView
		n.pin()
	}
	if m.High.Number == m.View && !m.Votes[Second].Cast {
		n.cast(Second, m.High.Hash)
		m.Lock = m.View
	}
}

// valid reports whether the replica has itself reached a proposal's base, and holds its batches.
func (n *Node) valid(p *Proposal) bool {
	b, parent := p.Block, p.Parent.Block
	if !n.adopted() {
		return n.adoptable(b)
	}
	applied := n.applied().Count
	switch {
	case applied < b.Base.Count || applied > b.End() || !n.whole():
		return false
	case b.Base != parent.Base && !slices.Contains(n.rows, b.Base):
		return false // The log does not show how many batches made it, so a true root could come with a false count.
	case n.contradicts(b):
		return false
	case b.End() > parent.End() && !n.pinned().within(maxPinned*n.Replicas):
		return false
	}
	return !lacksAny(n.proposed)
}

// contradicts reports whether a block has another batch in a place for which the replica still holds the committed one.
// Locks rule that out, unless more replicas were stale at once than the board outlasts.
func (n *Node) contradicts(b *Block) bool {
	for i, s := range n.queue {
		count := n.first + uint64(i)
		if count >= b.Base.Count && count < b.End() && b.Batches[count-b.Base.Count] != s.Ref {
			return true
		}
	}
	return false
}
