package core

import "golang.org/x/mod/sumdb/tlog"

// adopted reports whether the replica's log is of the present epoch.
func (n *Node) adopted() bool { return n.applied().Epoch == n.mem.Epoch }

// adopting reports whether the replica's log is from before the epoch, in which it knows of no commit.
func (n *Node) adopting() bool { return n.applied().Epoch < n.mem.Epoch && n.mem.Commit == Genesis }

// Candidates lists the logs that may be adopted: each replica's own, by replica, and then the certified one.
// The driver fetches and checks those that are not zero, with their blobs, and holds them apart for [Log.Extends].
func (n *Node) Candidates() (logs [MaxOldReplicas + 1]tlog.Tree) {
	if !n.isReplica() || !n.adopting() {
		return logs
	}
	for i := range n.Replicas {
		if n.peers[i].Epoch == n.mem.Epoch {
			logs[i] = n.peers[i].Log
		}
	}
	logs[MaxOldReplicas] = n.mem.High.Block.Base.Tree
	return logs
}

// adoptable reports whether a block adopts a log that the replica holds, and that extends every checkpoint which stands or ever can.
// A member names its log only once it has synced this epoch, and signs nothing more of an earlier one.
func (n *Node) adoptable(b *Block) bool {
	log := b.Base.Tree
	if !n.adopting() || b.End() > 0 || log == (tlog.Tree{}) {
		return false // The zero tree stands for no log at all. An empty one has a root.
	}
	if !n.Log.Extends(log, log) || n.mem.Standing != nil && !n.Log.Extends(log, n.mem.Standing.Tree()) {
		return false
	}
	if b.ParentView > 0 {
		return true
	}
	var replicas []int
	var t Tally
	for i := range n.peers {
		p := &n.peers[i]
		switch named := p.Log != (tlog.Tree{}); {
		case p.Epoch != n.mem.Epoch || p.Nonces[n.Self] != n.Nonce || named && !n.Log.Extends(log, p.Log):
		case i >= n.Replicas:
			t.Mixers++
		case named:
			replicas = append(replicas, i)
		}
	}
	t.Replicas = n.withGone(replicas)
	return n.covers(t) && (n.witnessed(t) || t.Replicas == n.Replicas && (n.recalled(t) || n.phase == SetUp || n.phase == Final || n.AcceptRisk))
}

// lost reports whether the replica is behind or ahead of the certified order, or lacks what stands, and not merely busy.
func (n *Node) lost() bool {
	fetches := n.installing && n.target.Tree.N > n.applied().Tree.N
	return !n.finished() && (fetches || n.tasks == 0 && (n.behind() || !n.whole()))
}

// Abandon asks for a new epoch, which gives up every batch that is in no adopted log. It begins once as many
// replicas ask as must sign a checkpoint. An operator's consent is needed, since the batches may be on a disk that is absent.
func (n *Node) Abandon() {
	n.leave.Epoch = max(n.epoch, n.applied().Epoch) + 1
	n.leave.Signature = n.Crypto.Sign(n.leave.claim())
}

func (l Leave) claim() Claim { return Claim{Kind: NewEpoch, Epoch: l.Epoch} }

func (n *Node) changeEpoch() {
	if n.Replicas == 1 && n.joined && !n.adopting() && n.lost() {
		n.Abandon() // Nobody else can hold what a lone replica lacks.
	}
	if n.leave.Epoch == 0 {
		return
	}
	c := n.gather(n.leave.claim(), nil, func(p *peer) Signature {
		if p.Leave.Epoch != n.leave.Epoch {
			return ""
		}
		return p.Leave.Signature
	})
	if c != nil {
		n.learn(c)
	}
}
