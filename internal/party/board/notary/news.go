package notary

import (
	"crypto/ed25519"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
)

// News is what one replica's notary tells another's. It may be lost or repeated.
type News struct {
	Signatures []Signature `json:",omitempty"`
	// Tree is the sender's whole log, and Standing the size of its longest checkpoint within that.
	Tree     tlog.Tree
	Standing int64
	Offers   []Offer `json:",omitempty"`
}

// An Offer is a standing checkpoint, or a provisional head with its cosignatures.
type Offer struct {
	record.SignedTree
	// AtTree lets a peer whose log is shorter tell lagging from diverging. AtStanding lets one that diverges tell a lost branch from a fork.
	AtTree, AtStanding Prefix `json:",omitzero"`
}

// A Prefix is an offered log at an earlier size, with the proof of that.
type Prefix struct {
	tlog.Tree
	Proof tlog.TreeProof
}

func (p Prefix) of(c *record.SignedTree) bool {
	return tlog.CheckTree(p.Proof, c.N, c.Hash, p.N, p.Hash) == nil
}

// prefixOf returns the standing log at a size, or nothing if that is not a shorter one.
func (n *Notary) prefixOf(size int64) Prefix {
	if size <= 0 || size >= n.standing.N {
		return Prefix{}
	}
	return Prefix{n.prefix(size), n.prove(n.standing.N, size)}
}

// A peer is what a notary has heard from another replica.
type peer struct {
	signatures []Signature // in rising order
	heardUntil int         // the tick until which tree counts as current
	tree       tlog.Tree
	standing   int64
}

func (n *Notary) hears(p *peer) bool { return n.now < p.heardUntil }

// News returns what is new for each replica, this one included. A few times a
// second the driver asks for the full news, which repeats enough to repair any loss.
func (n *Notary) News(full bool) (all []News) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if full {
		n.unsent = max(n.unsent, 1)
	}
	signatures := slices.Clone(n.own[max(0, len(n.own)-n.unsent):])
	for _, p := range n.peers {
		news := News{Signatures: signatures, Tree: n.tip(), Standing: size(n.standing)}
		if w := n.witnessed; w != nil && w.N >= size(n.standing) && (n.announce || full && w.Provisional) {
			news.Offers = append(news.Offers, Offer{SignedTree: *w})
		}
		if best := n.best(); full && best != nil {
			offer := Offer{SignedTree: *best}
			if best == n.standing {
				offer.AtTree, offer.AtStanding = n.prefixOf(p.tree.N), n.prefixOf(p.standing)
			}
			news.Offers = append(news.Offers, offer)
		}
		all = append(all, news)
	}
	n.unsent, n.announce = 0, false
	return all
}

// Hear takes a peer's news. Nothing in it is trusted.
func (n *Notary) Hear(replica int, news News) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &n.peers[replica]
	p.heardUntil, p.tree, p.standing = n.now+silentTicks, news.Tree, news.Standing
	for _, s := range lastOf(news.Signatures) { // Consensus waits for this lock, and no honest peer sends more.
		if len(s.Bytes) > ed25519.SignatureSize {
			continue
		}
		s.verified = false
		p.add(s)
		n.tally(s.Head)
	}
	if n.cfg.Quorum.Witnesses == 0 {
		return // There a longer checkpoint means lost entries, and a peer's may only be ahead.
	}
	for _, offer := range news.Offers[:min(2, len(news.Offers))] {
		n.consider(offer)
	}
}

// consider takes in an offer, unless it is already known or is not properly signed.
func (n *Notary) consider(offer Offer) {
	c, q := &offer.SignedTree, n.cfg.Quorum
	if c.Provisional {
		if c.N > n.confirmed() && record.Count(c.Cosignatures) >= n.cfg.HeadsNeeded() && n.extends(c.Tree) && n.wellSigned(c) {
			n.confirm(c, false)
		}
		return
	}
	if c.N <= size(n.standing) && n.standing != nil && n.extends(c.Tree) || !q.Stands(c) || !n.wellSigned(c) {
		return
	}
	conflicts := func(p Prefix) bool { return p.N <= n.tip().N && !n.extends(p.Tree) && p.of(c) }
	if base := offer.AtStanding; base.N <= size(n.standing) && conflicts(base) {
		n.noteFork()
		return
	}
	if conflicts(offer.AtTree) || c.N <= n.tip().N && !n.extends(c.Tree) {
		n.contradicted(c, offer.AtStanding.N == size(n.standing) && offer.AtStanding.of(c))
		return
	}
	if c.N > size(n.best()) {
		n.progressed()
	}
	n.learn(c)
}

// wellSigned reports whether a quorum of replicas signed a tree, and all its signatures are good.
func (n *Notary) wellSigned(c *record.SignedTree) bool {
	q := n.cfg.Quorum
	return len(c.Signatures) == q.Replicas && len(c.Cosignatures) == q.Witnesses &&
		record.Count(c.Signatures) >= q.Signers && c.Verify(n.cfg.Keys) == nil
}

// OnOtherBranches lists the replicas whose logs are known to be on another branch than this one.
func (n *Notary) OnOtherBranches() (replicas []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for replica := range n.peers {
		// A longer log cannot be compared with this one. Its holder reports the split.
		if p := &n.peers[replica]; n.hears(p) && p.tree.N <= n.tip().N && !n.extends(p.tree) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
