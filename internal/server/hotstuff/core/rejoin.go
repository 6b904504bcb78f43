package core

import (
	"slices"
	"time"
)

// lookAround is how long replicas in the set-up wait for mixers and issuers, which may not have started yet.
const lookAround = 300 * time.Millisecond

// A Phase is how far the election has come in a replica's log.
type Phase byte

// The phases.
const (
	SetUp Phase = iota
	Poll
	Counting
	Final // the result is in the log, which takes no more entries
)

// A rejoiner makes a replica safe whatever its disk has forgotten.
type rejoiner struct {
	startedAt time.Duration
	nonces    [MaxOldReplicas]uint64
	floor     uint64 // no vote that it may have forgotten is of a later view
	joined    bool
	goal      *Block // the first that it saw committed above the floor
	needed    uint64 // the reach of a checkpoint that covers the goal, once that is applied

	issuersAnswered bool
	owed            *Cert // a checkpoint that its log must reach before it votes
}

// IssuersAnswered says that enough issuers have given their last checkpoint to [Node.Show] since the replica's start.
func (n *Node) IssuersAnswered() { n.issuersAnswered = true }

// Show takes a standing checkpoint from outside the protocol, such as an issuer's.
func (n *Node) Show(c *Cert) error {
	if c.reach() <= n.mem.Standing.reach() {
		return nil
	}
	err := n.verify(c, Checkpoint)
	if err != nil {
		return err
	}
	n.stand(c)
	n.owed = c
	return nil
}

func (n *Node) unvouched() bool {
	return n.joined && n.AcceptRisk && n.phase == Poll && !n.issuersAnswered
}

// whole reports whether the log extends all that was known to stand when the replica joined, or that it has been shown since.
func (n *Node) whole() bool { return n.covered.reach() >= n.owed.reach() }

func (n *Node) serving() bool {
	return n.finished() || n.needed > 0 && n.covered.reach() >= n.needed && n.whole()
}

// rejoin first bounds the views in which the replica may have voted, and then takes on the locks of those who have left them.
func (n *Node) rejoin() {
	m := &n.mem
	switch {
	case n.goal != nil:
		if n.needed == 0 && n.adopted() && n.applied().Count >= n.goal.End() {
			n.needed = uint64(n.applied().Tree.N) + 1
		}
	case n.joined:
		if m.Commit.Number > n.floor {
			n.goal = m.Commit.Block
		}
	case !n.hearing():
	case n.floor == 0:
		n.floor = m.View + 1
	default:
		n.joined = true
		n.owed = m.Standing
		m.Lock = max(m.Lock, m.High.Number)
	}
}

// fresh reports whether a member has synced a view above the floor, said so since the replica's start, and shown all that it claims.
func (n *Node) fresh(p *peer) bool {
	m := &n.mem
	proved := p.Epoch == m.Epoch && p.Stored <= m.View && p.High <= m.High.Number && p.Standing <= m.Standing.reach()
	return proved && p.Stored > n.floor && p.Nonces[n.Self] == n.Nonce
}

// hearing reports whether enough members are fresh, and their replicas name one another's nonces.
// Those show that those replicas all ran at one moment, when few of them were stale.
func (n *Node) hearing() bool {
	if !n.fresh(&n.peers[n.Self]) {
		return false
	}
	set := []int{n.Self}
	for i := range n.Replicas {
		if i != n.Self && n.fresh(&n.peers[i]) && !n.strangers(i, n.Self) {
			set = append(set, i)
		}
	}
	return n.hearingAmong(set, n.count(n.fresh).Mixers)
}

// strangers reports whether either of two replicas fails to name the other's nonce.
func (n *Node) strangers(i, j int) bool {
	return i != j && (n.peers[i].Nonces[j] != n.nonces[j] || n.peers[j].Nonces[i] != n.nonces[i])
}

// hearingAmong reports whether some replicas of a set, of which no two are strangers, are enough. No part is enough unless the whole is.
func (n *Node) hearingAmong(set []int, mixers int) bool {
	if !n.enoughToHear(set, mixers) {
		return false
	}
	without := func(left func(int) bool) bool {
		return n.hearingAmong(slices.DeleteFunc(slices.Clone(set), left), mixers)
	}
	for _, i := range set {
		strange := func(j int) bool { return n.strangers(i, j) }
		if slices.ContainsFunc(set, strange) {
			return without(strange) || without(func(j int) bool { return j == i })
		}
	}
	return true
}

func (n *Node) enoughToHear(set []int, mixers int) bool {
	joined, sure := 0, 0
	for _, i := range set {
		if n.peers[i].Joined {
			joined++
		}
		if n.peers[i].Joined && !n.peers[i].Unvouched {
			sure++
		}
	}
	t := Tally{n.withGone(set), mixers}
	return n.Hears(t, joined) && (sure > n.Replicas-n.Signers || n.vouched(t))
}

// withGone counts a set of replicas together with those that are gone for good.
func (n *Node) withGone(set []int) int {
	count := len(set)
	for _, gone := range n.Without {
		if !slices.Contains(set, gone) {
			count++
		}
	}
	return count
}

// vouched guards against more lost disks than a hearing outlasts. All the signers of a checkpoint may be
// among those who have restarted, so the mixers must have shown what they saw stand, and in the poll the issuers too.
func (n *Node) vouched(t Tally) bool {
	switch {
	case n.AcceptRisk || n.phase == Final: // No log is longer than one that has its result.
		return true
	case n.installing && n.Replicas > 1:
		return false // It does not know the phase yet.
	case n.phase == SetUp:
		return n.witnessed(t) || t.Replicas == n.Replicas && n.now-n.startedAt >= lookAround
	}
	return n.recalled(t) && (n.phase != Poll || n.issuersAnswered)
}
