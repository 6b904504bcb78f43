package core

import (
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// No time matters to safety. The first three and overdue grow with the lag, and viewTime and lockWait double with each round of failed views.
const (
	silence  = 250 * time.Millisecond // after which a leader is passed over
	viewTime = 500 * time.Millisecond
	lockWait = 100 * time.Millisecond // for the others' locks after a failed view
	pace     = 15 * time.Millisecond  // the least time between two proposals, on average
	gather   = 15 * time.Millisecond  // the longest further wait for batches which are expected
	idle     = 200 * time.Millisecond // after which a leader proposes an empty block
	overdue  = 100 * time.Millisecond // after which the replicas alone seem not to be enough
	maxLag   = 2 * time.Second
)

const (
	// burst is how many proposals may come sooner than the pace allows, so that none waits on a quiet board.
	burst = 2
	// crowdBytes of several authors in one block show that clients spread their entries over the replicas.
	crowdBytes = 16 << 10
)

// A pacemaker says when to propose, and when to give a view up.
type pacemaker struct {
	enteredAt, proposalAt time.Duration
	pacedUntil            time.Duration
	offeredAt             time.Duration // of the first new batch since the last proposal
	busyUntil             time.Duration // is put off by each block that adds a crowd's batches
	proposal              *Proposal     // the first of this view

	// unproven is the view of its own last proposal, and failures counts its proposals since one was certified.
	unproven uint64
	failures int

	// lag is the median of the last five times that a quorum took to sync a view, unless the last was shorter.
	// probe is the view being timed, or 0.
	lag           time.Duration
	samples       [5]time.Duration
	probe, probed uint64
	probeAt       time.Duration

	// While it is behind, it times how long one block takes to come within reach. late says that the last took too long.
	chased      *Block
	chasedSlots []*slot
	chasedAt    time.Duration
	late        bool

	shortSince  time.Duration
	urgentUntil time.Duration
}

func (n *Node) setProposal(p *Proposal) {
	n.proposal = p
	n.proposed = nil
	if p != nil && n.isReplica() {
		n.proposalAt = n.now
		n.proposed = n.name(p.Block.Batches)
		n.pacedUntil = max(n.pacedUntil, n.now-burst*pace) + pace
		added := p.Block.after(p.Parent.Block.End())
		if loadOf(added).bytes >= crowdBytes && added[0].Author != added[len(added)-1].Author {
			n.busyUntil = n.now + idle
		}
	}
	n.sweep()
}

func (n *Node) doublings() uint64 {
	return min((n.mem.View-1-n.mem.Commit.Number)/uint64(n.Replicas), 3)
}

func (n *Node) patience() time.Duration { return silence + 3*n.lag }

// silentFor returns the time since a member was heard. Its silence while the replica was calm counts only if that was too long.
func (n *Node) silentFor(p *peer) time.Duration {
	if n.calmAt > p.heardAt && n.calmAt-p.heardAt <= restSilence {
		return n.now - n.calmAt
	}
	return n.now - p.heardAt
}

func (n *Node) hears(p *peer) bool { return p.heard && n.silentFor(p) <= n.patience() }

// hearsSeldom is hears for a member that may be a mixer.
func (n *Node) hearsSeldom(p *peer) bool { return p.heard && n.silentFor(p) <= mixerBeat+n.patience() }

func (n *Node) present(p *peer) bool { return p.Ready && p.Epoch == n.mem.Epoch && n.hears(p) }

func (n *Node) ready() bool {
	return n.joined && !n.finished() && !n.late
}

// timeOut asks for the next view. That binds a replica to nothing, so it does it even before it has joined.
func (n *Node) timeOut() {
	// The leader may be quiet, so its time begins later, or when there is something to propose.
	wait := viewTime<<n.doublings() + 6*n.lag + min(max(n.idleAt-max(n.enteredAt, n.calmAt), 0), quietIdle-idle)
	// A view cannot succeed without its leader, or with too few replicas that may vote. Those who are rejoining need it to pass.
	voters := n.count(func(p *peer) bool { return p.Joined && n.hears(p) })
	leader := n.Leader(n.mem.View)
	if n.proposal == nil && !n.present(&n.peers[leader]) || n.passesOver(leader) || voters.Replicas < n.Signers {
		wait = heartbeat * time.Duration(min(n.doublings(), 1))
	}
	if n.now-max(n.enteredAt, n.calmAt) >= wait {
		n.cast(Timeout, tlog.Hash{})
	}
}

// followTimeouts makes a mixer, which times no view, ask for the next once an honest replica must have.
func (n *Node) followTimeouts() {
	asked := n.count(func(p *peer) bool { return p.Stored == n.mem.View && p.Votes[Timeout].Signature != "" })
	if asked.Replicas >= n.Signers {
		n.cast(Timeout, tlog.Hash{})
	}
}

// measure times the quorum, and notes whether the replica needs the mixers.
func (n *Node) measure() {
	if n.probe != 0 && n.Enough(First, n.count(func(p *peer) bool { return p.Epoch == n.mem.Epoch && p.Stored >= n.probe })) {
		copy(n.samples[1:], n.samples[:])
		n.samples[0] = min(n.now-n.probeAt, maxLag)
		sorted := n.samples
		slices.Sort(sorted[:])
		n.lag = min(sorted[len(sorted)/2], n.samples[0])
		n.probed = n.probe
		n.probe = 0
	}
	if n.probe == 0 && n.mem.View > n.probed {
		n.probe = n.mem.View
		n.probeAt = n.now
	}
	if !n.short() {
		n.shortSince = 0
	} else if n.shortSince == 0 {
		n.shortSince = n.now
	}
	stalled := n.shortSince != 0 && n.now-n.shortSince > overdue+3*n.lag
	prompt := 0
	for i, slow := range n.slowReplicas() {
		if i < n.Replicas && !slow && n.present(&n.peers[i]) {
			prompt++
		}
	}
	if !n.fetching() && (stalled || !n.joined || !n.adopted() || prompt < n.alone()) {
		n.urgentUntil = n.now + mixerBeat
	}
}

// chase notes whether the replica is too far behind to lead. One that is always a moment behind is not:
// a liar can bring that about, and in its own view no later block comes.
func (n *Node) chase() {
	tooLong := n.now-n.chasedAt >= n.patience()
	switch {
	case !n.behind():
		n.chased = nil
		n.late = false
	case n.chased == nil || n.chased != n.mem.High.Block && n.reached(n.chased, n.chasedSlots):
		n.late = n.chased != nil && tooLong
		n.chased = n.mem.High.Block
		n.chasedSlots = n.high
		n.chasedAt = n.now
	case tooLong:
		n.late = true
	}
}

// short reports whether something has enough replicas' signatures that mixers could complete it.
func (n *Node) short() bool {
	m := &n.mem
	most := func(is func(*peer) bool) bool { return n.count(is).Replicas >= n.Signers }
	voted := func(kind Kind) bool {
		return most(func(p *peer) bool { return p.Stored == m.View && p.Votes[kind].Signature != "" })
	}
	return m.High.Number < m.View && voted(First) || voted(Second) || voted(Timeout) ||
		n.probe != 0 && most(func(p *peer) bool { return p.Stored >= n.probe }) ||
		n.asking() && most(func(p *peer) bool { return signatureOn(p.Trees, n.ask) != "" })
}

// mayPropose reports whether the replica leads, and has waited long enough.
func (n *Node) mayPropose() bool {
	m := &n.mem
	if n.Leader(m.View) != n.Self || n.proposal != nil || !n.joined || m.High.Number == m.View || n.now < n.due() {
		return false
	}
	if n.now-n.enteredAt >= lockWait<<n.doublings()+n.lag {
		return true
	}
	// Someone may be locked on a view that the leader has no certificate of, unless that view's leader was away.
	// A liar can seem away, so a leader whose last proposal failed waits in any case.
	for view := m.High.Number + 1; view < m.View; view++ {
		if n.countsOn(n.Leader(view)) || n.failures > 0 {
			return false
		}
	}
	return true
}

func (n *Node) propose() {
	if !n.mayPropose() || n.behind() {
		return
	}
	m := &n.mem
	parent := m.High.Block
	b := Block{View: m.View, ParentView: parent.View, Parent: parent.ID(), Base: parent.Base}
	// Voters that have restarted may know no base but the parent's, or lack batches that they have applied. So after failures it tries each in turn.
	inherits := n.failures > 0 && n.failures%2 == 0 && !lacksAny(n.high)
	switch {
	case parent.View == 0:
		b.Base = Point{Epoch: m.Epoch, Tree: n.applied().Tree}
	case n.adopted() && !inherits:
		b.Base = n.applied()
	}
	b.Batches = slices.Clone(parent.after(b.Base.Count))
	// A liar can spoil a view with batches that only the leader holds, but not one leader's twice running.
	// A block that adds nothing is never refused for want of room, and its commit makes room.
	if n.adopted() && n.failures < 2 && loadOf(b.Batches).within(n.Replicas) {
		b.Batches = n.choose(b.Batches, n.failures == 0)
	}
	settled := m.High.Number == m.Commit.Number && n.goal != nil
	if b.End() == parent.End() && settled && n.now-n.enteredAt < n.idleTime() {
		return
	}
	block := b.Seal()
	if !block.follows(parent, n.Replicas) {
		return // Its log is ahead of the certified order.
	}
	n.unproven = m.View
	n.failures++
	n.setProposal(&Proposal{block, m.High, n.Crypto.Sign(block.Claim(Proposed))})
}
