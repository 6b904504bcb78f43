package core

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	// recentEnds is how many of the last blocks' ends a replica signs unasked. Signatures count only on the very same tree.
	recentEnds = 4
	// recentHeads is how many of its heads a mixer takes a proof from. That is some seconds of blocks.
	recentHeads = 256
)

// A notary makes checkpoints stand.
//
// Each replica holds on to one ask until it stands, and the others sign that too. So signatures
// come together however the replicas' speeds differ, and whichever commits they have missed.
type notary struct {
	ends   []Point // the log after the last committed blocks
	signed []SignedTree
	ask    tlog.Tree

	covered *Cert // the longest standing checkpoint within the log
	awaited *Cert // the next, which it keeps while later ones pass, so that a replica that lags still gives receipts

	heads    []tlog.Tree                // a mixer's last, each of which extends those before it
	cosigned [MaxOldReplicas]SignedTree // for each replica's ask
}

func (n *Node) asking() bool { return n.ask != tlog.Tree{} }

// stand notes a longer standing checkpoint. A mixer's head that this does not extend can never stand, and is safe to leave.
func (n *Node) stand(c *Cert) {
	n.mem.Standing = c
	if !n.isReplica() && c.Tree() != n.mem.Head && c.Tree().N >= n.mem.Head.N {
		n.mem.Head = c.Tree()
		n.heads = []tlog.Tree{c.Tree()}
	}
}

// holds reports whether the replica's synced log begins with a tree.
func (n *Node) holds(t tlog.Tree) bool {
	return slices.ContainsFunc(n.rows, func(row Point) bool { return row.Tree == t }) || n.Log.Extends(n.applied().Tree, t)
}

func (n *Node) notarize() {
	n.cover()
	n.sign()
	n.peers[n.Self].Trees = n.signed
	for _, t := range slices.Backward(n.signed) {
		c := n.gather(CheckpointOf(t.Tree), nil, func(p *peer) Signature { return signatureOn(p.Trees, t.Tree) })
		if c.reach() > n.mem.Standing.reach() {
			n.stand(c)
			n.cover()
			n.sign()
			return
		}
	}
}

func signatureOn(trees []SignedTree, t tlog.Tree) Signature {
	for _, signed := range trees {
		if signed.Tree == t {
			return signed.Signature
		}
	}
	return ""
}

// cover compares the log with the standing checkpoints that it has reached.
func (n *Node) cover() {
	for _, c := range [...]*Cert{n.awaited, n.mem.Standing} {
		switch {
		case c.reach() <= n.covered.reach() || c.Tree().N > n.applied().Tree.N:
		case n.holds(c.Tree()):
			n.covered = c
		case n.adopted():
			n.owed = c // The board has forked, or a later epoch has left this log's end out. It neither votes nor serves.
		}
	}
	if n.awaited.reach() <= n.covered.reach() {
		n.awaited = n.mem.Standing
	}
}

// sign works out which trees the replica signs. Each lies within a commit that it has synced, so whoever
// sees the checkpoint stand can also get that commit.
func (n *Node) sign() {
	stands := func(t tlog.Tree) bool { return uint64(t.N) < n.mem.Standing.reach() }
	if stands(n.ask) {
		n.ask = tlog.Tree{}
	}
	var trees []tlog.Tree
	for _, end := range n.ends {
		if end.Count <= n.stored.Commit.Block.End() && n.stored.Commit != Genesis && !stands(end.Tree) {
			trees = append(trees, end.Tree)
		}
	}
	if len(trees) > recentEnds {
		n.ends = n.ends[len(trees)-recentEnds:]
		trees = trees[len(trees)-recentEnds:]
	}
	n.ends = slices.DeleteFunc(n.ends, func(end Point) bool { return stands(end.Tree) })
	if len(trees) == 0 || !n.joined || !n.adopted() || n.covered != n.mem.Standing {
		n.signed = nil
		return
	}
	tip := trees[len(trees)-1]
	if !n.asking() {
		n.ask = tip
	}
	n.peers[n.Self].Ask = n.ask
	for i := range n.Replicas {
		p := &n.peers[i]
		// It keeps to a peer's ask until that stands. Otherwise a liar could move a mixer's head on by one entry at a time, and outdate every proof.
		free := !p.agreed || stands(p.judged)
		if free && p.Ask != p.judged && p.Ask != (tlog.Tree{}) && !stands(p.Ask) && p.Ask.N <= tip.N {
			p.judged = p.Ask
			p.agreed = n.holds(p.Ask)
		}
		if p.agreed && !stands(p.judged) {
			trees = append(trees, p.judged)
		}
	}
	slices.SortFunc(trees, func(a, b tlog.Tree) int { return int(a.N - b.N) })
	var signed []SignedTree
	for _, t := range slices.Compact(trees) {
		s := signatureOn(n.signed, t)
		if s == "" {
			s = n.Crypto.Sign(CheckpointOf(t))
		}
		signed = append(signed, SignedTree{t, s})
	}
	n.signed = signed
}

// askMixer adds to a status what a mixer needs to cosign, if the replicas alone are not enough.
func (n *Node) askMixer(s *Status, mixer *peer) {
	if !s.Urgent {
		s.Ask = tlog.Tree{}
		return
	}
	for _, t := range n.signed {
		s.Trees = append(s.Trees, SignedTree{Tree: t.Tree})
	}
	if !n.asking() || signatureOn(mixer.Trees, n.ask) != "" || mixer.Log.N > n.applied().Tree.N {
		return
	}
	s.From = mixer.Log
	s.Proof = mixer.told.Proof
	if mixer.told.From != s.From || mixer.told.Ask != s.Ask || len(s.Proof) == 0 {
		s.Proof = n.Log.Prove(max(s.Ask.N, s.From.N), min(s.Ask.N, s.From.N))
	}
}

// cosign cosigns each replica's ask, if enough replicas have themselves sent that tree in this epoch.
func (n *Node) cosign() {
	for i := range n.Replicas {
		p := &n.peers[i]
		t := p.Ask
		senders := n.count(func(p *peer) bool {
			return slices.ContainsFunc(p.Trees, func(s SignedTree) bool { return s.Tree == t })
		})
		if t != n.cosigned[i].Tree && senders.Replicas >= n.Signers && n.admits(&p.Status) {
			n.cosigned[i] = SignedTree{Tree: t}
		}
		c := &n.cosigned[i]
		if c.Signature == "" && c.Tree != (tlog.Tree{}) && c.Tree.N <= n.stored.Head.N {
			c.Signature = signatureOn(n.cosigned[:i], c.Tree)
			if c.Signature == "" {
				c.Signature = n.Crypto.Sign(CheckpointOf(c.Tree))
			}
		}
	}
}

// admits reports whether an ask is within the mixer's head, or else extends it and becomes its head.
func (n *Node) admits(s *Status) bool {
	switch {
	case slices.Contains(n.heads, s.Ask):
		return true
	case s.Ask.N < s.From.N:
		return slices.Contains(n.heads, s.From) && n.Crypto.Consistent(s.From, s.Ask, s.Proof)
	case s.From != n.mem.Head || s.From.N > 0 && !n.Crypto.Consistent(s.Ask, s.From, s.Proof):
		return false
	}
	n.mem.Head = s.Ask
	n.heads = append(n.heads[max(0, len(n.heads)+1-recentHeads):], s.Ask)
	return true
}

func (n *Node) cosignatureFor(replica int) []SignedTree {
	c := n.cosigned[replica]
	if c.Signature == "" || c.Tree != n.peers[replica].Ask {
		return nil
	}
	return []SignedTree{c}
}
