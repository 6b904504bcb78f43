package notary

import "hustings/internal/protocol/record"

// Where receipts need more than a majority, the witnesses cannot make up for a signature. A replica that was bound to a firm step
// which the others then left could never sign their branch, and a liar can bring that about. So on such a board no step is firm.
// A step is instead backed by as many provisional signatures as a checkpoint needs, with no witness. Any two such sets
// have a good replica in common, so the rules of leave.go hold for these backings too.

func (n *Notary) backsItself() bool {
	q := n.cfg.Quorum
	return q.MayOmit() && q.Signers == q.Alone && q.Signers < q.Replicas
}

// selfBacked reports whether a signed tree is such a backing. It counts the signatures, and does not verify them.
func (n *Notary) selfBacked(c *record.SignedTree) bool {
	q := n.cfg.Quorum
	q.Cosigners = 0
	return n.backsItself() && q.Backs(c) && record.Count(c.Cosignatures) == 0
}

// maySelfBack reports whether the witnesses have done their part in this round, which only they can do.
func (n *Notary) maySelfBack() bool { return n.backsItself() && size(n.standing) >= n.place.Fence }

// selfBack takes the longest step that has enough provisional signatures for a backing, and reports whether there was a new one.
func (n *Notary) selfBack() bool {
	return n.maySelfBack() && n.takeBacking(n.collect(&n.provisional, n.cfg.Quorum.Signers))
}

// cosignedBacking returns the backing if it is of this round or a later one, and the witnesses have made it. Otherwise it returns nil.
func (n *Notary) cosignedBacking() *record.SignedTree {
	if n.backing == nil || n.backing.Round < n.round() || n.selfBacked(n.backing) {
		return nil
	}
	return n.backing
}
