package core

import "golang.org/x/mod/sumdb/tlog"

// A State is what a member tells its own program. No rule depends on it.
type State struct {
	Epoch, View uint64
	// Committed is the view of the last commit that it knows.
	Committed uint64
	// Certified is the view of the highest block for which a mixer has seen a quorum vote. A replica leaves it 0.
	Certified uint64
	Joined    bool
	// Serving says that Standing covers every receipt that was given before the replica's start.
	Serving bool
	// IssuersAnswered says that [Node.IssuersAnswered] has been called.
	IssuersAnswered bool
	// Lost says that the replica's log and the certified order do not meet. If that lasts on every replica, data is lost.
	Lost bool
	// Forked says that Longest contradicts the log that the replica has committed.
	Forked bool
	// Standing is the longest standing checkpoint within the replica's synced log, or nil. Longest is the longest that it knows.
	Standing, Longest *Cert
	// Calm says that the replica has had nothing to do for a while, and that the board commits. Resting says so of all the replicas that are heard.
	Calm, Resting bool
	// Quiet says that the replica has nothing to do at this moment, and that no member is missing.
	Quiet bool
	// Slow marks the replicas that a replica finds much slower than most.
	Slow [MaxOldReplicas]bool
	// Head is a mixer's synced head, or zero.
	Head tlog.Tree
}

// State returns the member's state.
func (n *Node) State() State {
	s := State{
		Epoch: n.mem.Epoch, View: n.mem.View, Committed: n.mem.Commit.Number, Joined: n.joined, Serving: n.serving(), IssuersAnswered: n.issuersAnswered,
		Lost: n.isReplica() && n.lost(), Standing: n.covered, Longest: n.mem.Standing, Head: n.stored.Head, Calm: n.calm, Resting: n.resting(), Quiet: n.quiet,
		Forked: n.isReplica() && !n.leaving() && n.adopted() && n.covered != n.mem.Standing && n.mem.Standing.Tree().N <= n.applied().Tree.N,
	}
	if n.isReplica() {
		s.Slow = n.slowReplicas()
	} else {
		s.Certified = n.mem.High.Number
	}
	return s
}

// Standings returns the size of the longest standing checkpoint that each replica has said it knows.
func (n *Node) Standings() (sizes [MaxOldReplicas]int64) {
	for i := range n.Replicas {
		sizes[i] = int64(max(n.peers[i].Standing, 1) - 1)
	}
	return sizes
}

// Awaited says whom a replica may be waiting for, if it does not serve or nothing commits. It need not hear from them all.
type Awaited struct {
	// Members have not been heard lately, or not since the replica's start.
	Members []int
	// Issuers says that it is rejoining in the poll, and too few of them have answered.
	Issuers bool
	// Unvouched says that another replica serves without their answers.
	Unvouched bool
	// Differing members name a log that this replica's does not extend, while none has been adopted.
	Differing []int
}

// Awaited returns whom the replica waits for.
func (n *Node) Awaited() (a Awaited) {
	if !n.isReplica() || n.finished() {
		return a
	}
	a.Issuers = !n.joined && n.phase == Poll && !n.issuersAnswered
	for i := range n.peers {
		a.Unvouched = a.Unvouched || n.peers[i].Unvouched
		switch p := &n.peers[i]; {
		case !n.hearsSeldom(p) || p.Epoch != n.mem.Epoch || p.Nonces[n.Self] != n.Nonce:
			a.Members = append(a.Members, i)
		case n.adopting() && !n.Log.Extends(n.applied().Tree, p.Log):
			a.Differing = append(a.Differing, i)
		}
	}
	return a
}
