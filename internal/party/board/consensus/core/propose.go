package core

import (
	"bytes"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board/consensus/wire"
)

// Every replica spends time on each batch in the log, even if that holds only forgeries. So on a board with
// witnesses each replica has a share of the batches that wait to be applied, and the leader orders no more of its.
// A follower keeps to its share, and watches all that it has sent, so that it may blame the leader for any wait.
// It takes little more than all the shares from a leader, which bounds the work that a lying one can leave behind.

const (
	share       = wire.MaxBatch + entryOverhead
	maxQueued   = 16 << 20 // bytes that wait for room in the share
	resendTicks = 50       // before a proposal is sent again
)

// dummyBatch tests a leader, and adds nothing to the application's state.
var dummyBatch = []byte{0}

// proposals are a replica's batches in one term, each list oldest first.
type proposals struct {
	term       uint64
	queued     [][]byte
	queuedSize int
	sent       []sent    // not agreed yet
	agreed     unapplied // or ordered, if this replica leads
	clock      int       // counts the ticks for which the leader is to blame for their wait
}

// A sent batch went to the leader first and last at these readings of proposals.clock.
type sent struct {
	batch       []byte
	first, last int
}

// unapplied lists some batches in the log that the application may not have finished.
type unapplied []placed

type placed struct {
	Position
	size int
}

func cost(batch []byte) int { return len(batch) + entryOverhead }

// remaining forgets the batches that are applied or of another term, and returns the cost of the rest.
func (c *Core) remaining(batches *unapplied) (size int) {
	*batches = slices.DeleteFunc(*batches, func(b placed) bool { return b.Index <= c.applied() || b.Term != c.term })
	for _, b := range *batches {
		size += b.size
	}
	return size
}

// Propose sends a copy of batch towards the leader. The batch may still be lost after a nil error.
func (c *Core) Propose(batch []byte) error {
	switch q := c.currentProposals(); {
	case len(batch) == 0 || len(batch) > wire.MaxBatch:
		return fmt.Errorf("a batch has 1 to %d bytes, not %d", wire.MaxBatch, len(batch))
	case c.leader == Nobody:
		return ErrNoLeader
	case c.cfg.Witnessed == nil && c.leading():
		return c.appendEntry(wire.EntryBatch, batch)
	case c.cfg.Witnessed == nil:
		c.send(c.leader, &wire.Proposal{Batch: batch})
	case q.queuedSize > maxQueued:
		return ErrBusy
	default:
		q.queued, q.queuedSize = append(q.queued, bytes.Clone(batch)), q.queuedSize+cost(batch)
		c.sendQueued()
	}
	return nil
}

// currentProposals drops those that went to another leader, since the application makes them again.
// A liar can have been that leader in the very term that this replica then won.
func (c *Core) currentProposals() *proposals {
	if c.proposals.term != c.term {
		c.proposals = proposals{term: c.term}
	} else if c.leading() {
		c.proposals.sent = nil
	}
	return &c.proposals
}

// sendQueued sends the batches for which the share has room.
func (c *Core) sendQueued() {
	q := &c.proposals
	room := share - c.remaining(&q.agreed)
	for _, s := range q.sent {
		room -= cost(s.batch)
	}
	for ; len(q.queued) > 0 && cost(q.queued[0]) <= room; q.queued = q.queued[1:] {
		batch := q.queued[0]
		if !c.leading() {
			c.send(c.leader, &wire.Proposal{Batch: batch})
			c.watchProposal(batch)
		} else if !c.order(batch, &q.agreed) {
			return
		}
		q.queued[0], q.queuedSize, room = nil, q.queuedSize-cost(batch), room-cost(batch)
	}
}

// watchProposal counts a batch as sent. If it was not, it goes out with the next repeats.
func (c *Core) watchProposal(batch []byte) {
	if q := c.currentProposals(); q.find(batch) < 0 && !c.leading() {
		q.sent = append(q.sent, sent{batch, q.clock, q.clock})
	}
}

func (q *proposals) find(batch []byte) int {
	return slices.IndexFunc(q.sent, func(s sent) bool { return bytes.Equal(s.batch, batch) })
}

// age is how long the oldest proposal has waited for the leader, or 0.
func (q *proposals) age() int {
	if len(q.sent) == 0 {
		return 0
	}
	return q.clock - q.sent[0].first
}

// resend repeats a proposal, unless that was done lately.
func (c *Core) resend(s *sent) {
	if c.proposals.clock-s.last >= resendTicks && c.leader != Nobody {
		s.last = c.proposals.clock
		c.send(c.leader, &wire.Proposal{Batch: s.batch})
	}
}

// settle stops watching the batch of an agreed entry, and reports whether it was being watched.
func (c *Core) settle(e *pb.Entry) bool {
	q := c.currentProposals()
	if len(e.Data) == 0 || e.Data[0] != wire.EntryBatch {
		return false
	}
	at := q.find(e.Data[1:])
	if at < 0 {
		return false
	}
	settled := q.sent[at]
	q.sent = slices.Delete(q.sent, at, at+1)
	q.agreed = append(q.agreed, placed{Position{Index: e.GetIndex(), Term: e.GetTerm()}, cost(settled.batch)})
	// A leader keeps their order, so those that were sent before this one are lost.
	for i := range q.sent {
		if q.sent[i].last < settled.last {
			c.resend(&q.sent[i])
		}
	}
	return true
}

// onProposal orders a peer's batch if its share has room. A proposal that is lost is made again.
func (c *Core) onProposal(p *peer, batch []byte) {
	if full := c.remaining(&p.ordered)+cost(batch) > share; full && c.cfg.Witnessed != nil {
		return
	}
	c.order(batch, &p.ordered)
}

// order appends a batch to the log and to a list, and reports whether it could.
func (c *Core) order(batch []byte, ordered *unapplied) bool {
	// The shares leave out the batches of earlier terms, which followers count too.
	waiting := c.log.bytes(max(c.applied(), c.log.base().Index), c.log.last().Index) + uint64(cost(batch))
	if c.cfg.Witnessed != nil && waiting > uint64(c.cfg.Replicas)*share+share/2 || c.appendEntry(wire.EntryBatch, batch) != nil {
		return false
	}
	*ordered = append(*ordered, placed{c.log.last().Position, cost(batch)})
	return true
}

// exceedsShares reports whether entries after a mark would leave more to check than an honest leader orders. Entries
// up to where two peers have applied do not count, since this replica may merely lag.
func (c *Core) exceedsShares(prev wire.Mark, entries []*pb.Entry, term uint64) bool {
	if c.cfg.Witnessed == nil {
		return false
	}
	checked := c.reachedBy(min(2, c.cfg.Replicas), 0, func(p *peer) uint64 {
		if p.now == nil {
			return 0
		}
		return p.now.Applied.Index
	})
	exceeds := c.exceeds(uint64(c.cfg.Replicas+1+c.room.idle/complaintTicks)*share, max(checked, c.applied()), prev, entries, term)
	if exceeds && c.raft != nil {
		c.room.refusingUntil = c.now + complaintTicks
	}
	return exceeds
}

// room widens a follower's limit while it refuses entries and has nothing to apply. A leader commits nothing
// until all of its log is copied, so a tail beyond the limit would otherwise halt the board for good.
type room struct {
	refusingUntil int // a tick
	idle          int // the ticks of refusing since an entry was last agreed
}

func (c *Core) tickRoom() {
	if c.now < c.room.refusingUntil && !c.applying() {
		c.room.idle++
	}
}
