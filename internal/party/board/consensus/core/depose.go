package core

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board/consensus/wire"
)

const (
	resendTicks    = 50  // between repeats of the proposal that a follower is watching
	complaintTicks = 200 // until the follower complains, or twice that if the last leader was deposed
	refusalTicks   = 400 // for which a deposed leader gets no votes; this doubles each time
	forgiveTicks   = 300 // without any leader before the deposed ones get votes again

	maxComplaintDoublings = 1
	maxRefusalDoublings   = 10
	maxBarred             = 2
)

// dummyBatch tests a leader, and adds nothing to the application's state.
var dummyBatch = []byte{0}

// A leaderWatch is what a replica knows of leaders' misbehaviour, on a board with witnesses.
//
// A follower watches one of its proposals at a time, and complains if that is
// not agreed. Two complaints depose the leader. One is not enough, since the
// fault may lie with the follower. In the same way a liar is barred once two
// replicas accuse it.
type leaderWatch struct {
	proposal   []byte // the batch being watched
	proposedIn uint64 // the term in which it was proposed
	age        int    // the ticks since then
	complaint  uint64 // the term whose leader this replica complains of, or 0
	deposals   int    // how many leaders were deposed since a proposal was last agreed promptly
	deposedIn  uint64 // the last term whose leader was deposed
	stuck      int    // the ticks for which the log has had entries to agree on, and none was agreed
	leaderless int    // the ticks for which there has been no leader

	// leader is the one replica that this one may follow in the term ledIn.
	leader int
	ledIn  uint64

	accused []int // in rising order; replaced, never changed
	// These are indexed by replica.
	refusals, refusedUntil [wire.MaxReplicas]int
}

// watchProposal starts to watch a batch that was sent to the leader, unless another is being watched.
func (c *Core) watchProposal(batch []byte) {
	if w := &c.watch; c.cfg.Witnessed != nil && w.proposal == nil {
		w.proposal, w.proposedIn, w.age = bytes.Clone(batch), c.term, 0
	}
}

// noteProgress looks for the watched batch among entries that have been agreed.
func (c *Core) noteProgress(entries []*pb.Entry) {
	w := &c.watch
	for _, e := range entries {
		watched := w.proposal != nil && len(e.Data) > 0 && bytes.Equal(e.Data[1:], w.proposal)
		if watched {
			if w.proposal, w.complaint = nil, 0; w.age < resendTicks {
				w.deposals = 0
			}
		}
		if w.stuck = 0; (watched || c.leading()) && !c.signedLog().Provisional {
			c.unstall()
		}
	}
}

func (c *Core) tickWatch() {
	w := &c.watch
	if c.cfg.Witnessed == nil {
		return
	}
	if w.proposedIn != c.term || c.leading() {
		w.proposal = nil
	}
	if c.leader == Nobody {
		if w.leaderless++; w.leaderless == forgiveTicks {
			clear(w.refusedUntil[:])
		}
		return
	}
	if w.stuck++; c.agreed == c.log.last().Index {
		w.stuck = 0
	}
	// The application proposes nothing until it has joined, and may have nothing to propose. A dummy batch then tests the leader.
	if !c.leading() && (!c.joined && c.handed == c.agreed || w.stuck >= resendTicks) {
		c.watchProposal(dummyBatch)
	}
	if w.leaderless = 0; w.proposal == nil || c.restoring() || c.overloaded() {
		return
	}
	if w.age++; w.age%resendTicks == 0 {
		c.send(c.leader, &wire.Proposal{Batch: w.proposal})
	}
	if w.age >= complaintTicks<<min(w.deposals, maxComplaintDoublings) && w.complaint != c.term {
		w.complaint = c.term
		c.broadcastReport()
		c.judgeLeaders()
	}
}

// accuse marks a replica as a liar. It marks at most maxBarred, and always leaves a majority who may lead.
func (c *Core) accuse(id int) {
	if w := &c.watch; !c.accuses(id) && len(w.accused) < min(maxBarred, c.cfg.Replicas-c.cfg.majority()) {
		w.accused = slices.Sorted(slices.Values(append([]int{id}, w.accused...)))
		c.broadcastReport()
	}
}

func (c *Core) accuses(id int) bool { return slices.Contains(c.watch.accused, id) }

// twoReplicasSay reports whether at least two replicas say something. The argument own tells whether
// this replica does. On a board of two replicas, one is enough.
func (c *Core) twoReplicasSay(own bool, says func(*wire.Report) bool) bool {
	count := c.count(func(p *peer) bool { return p.report != nil && says(p.report) })
	if own {
		count++
	}
	return count > 0 && count >= min(2, len(c.peers))
}

// judgeLeaders acts on the accusations and complaints that have been heard.
func (c *Core) judgeLeaders() {
	w := &c.watch
	if c.cfg.Witnessed == nil {
		return
	}
	for id := range c.cfg.Replicas {
		if c.barred(id) {
			c.accuse(id)
		}
	}
	if leader := w.leader; w.ledIn == c.term && c.term > 0 && w.deposedIn != c.term && c.twoReplicasSay(w.complaint == c.term, func(r *wire.Report) bool { return r.Now.Complaint == c.term }) {
		w.refusedUntil[leader] = c.now + refusalTicks<<min(w.refusals[leader], maxRefusalDoublings)
		w.refusals[leader]++
		w.deposedIn, w.deposals = c.term, w.deposals+1
	}
	if c.leader != Nobody && c.refuses(c.leader) {
		c.Disconnected(c.leader)
	}
}

func (c *Core) barred(id int) bool {
	return c.twoReplicasSay(c.accuses(id), func(r *wire.Report) bool { return r.Of[id].Accused })
}

// refuses reports whether this replica will not follow another at the moment.
func (c *Core) refuses(id int) bool {
	return c.now < c.watch.refusedUntil[id] || c.accuses(id) && c.barred(id)
}

// ignores reports whether to drop a message. A refused replica's attempts to lead are
// dropped. So is everything from a replica that is left out, in its turn or to resolve a split.
func (c *Core) ignores(p *peer, m wire.Message) bool {
	if w := c.cfg.Witnessed; w == nil || w.Split && p.gone {
		return w != nil
	}
	if p.id == c.turns.leftOut {
		return true
	}
	switch m := m.(type) {
	case *wire.Admission:
		return c.refuses(p.id)
	case *wire.Offer:
		return m.Term > 0 && c.refuses(p.id)
	case *wire.Raft:
		switch m.Kind {
		case pb.MsgPreVote, pb.MsgVote:
			return c.accuses(p.id) || c.refuses(p.id)
		case pb.MsgApp, pb.MsgHeartbeat, pb.MsgTimeoutNow:
			return c.refuses(p.id)
		default:
		}
	}
	return false
}
