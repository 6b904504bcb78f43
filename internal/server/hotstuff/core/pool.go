package core

import (
	"errors"
	"slices"
	"time"
)

const (
	// maxWaiting is how many shares of one author's batches may wait for a block.
	maxWaiting = 2
	// maxPinned is how many shares of each replica a voter holds for blocks that may yet commit, before it refuses to add more.
	maxPinned = 6
	// saveAgain is after how many saves a batch is written once more. Otherwise, while nothing commits, no save since could be deleted.
	saveAgain = 1024
	// numberBits leaves room for an author's batches within one view.
	numberBits = 16
)

// A slot is the place of a batch that some block names.
type slot struct {
	Ref
	batch *Batch // nil while it is lacking
	// It was first named at that time, in that view.
	since time.Duration
	view  uint64
	// voted is the last view in which a vote rested on it, and saved the serial of the save that holds it.
	voted, saved uint64
	inUse        bool
	holders      []Vote // the first votes of a block that names it
}

// A pool holds the batches that may yet enter the log.
type pool struct {
	waiting [MaxOldReplicas][]*Batch // by author, oldest first
	ordered [MaxOldReplicas]uint64   // each author's highest number in a committed block
	outbox  []*Batch                 // its own latest

	slots                  map[Ref]*slot
	proposed, high, commit []*slot // those of the three blocks that it knows
	unsaved                []*slot
}

func lacksAny(slots []*slot) bool {
	return slices.ContainsFunc(slots, func(s *slot) bool { return s.batch == nil })
}

// loadBatches takes any batch on disk for one that the last vote rested on.
func (n *Node) loadBatches(disk Save) {
	n.slots = map[Ref]*slot{}
	for i := range n.Replicas {
		n.peers[i].served = map[Ref]time.Duration{}
	}
	for _, b := range disk.Batches {
		if b.Epoch == disk.Epoch {
			n.slots[b.Ref] = &slot{Ref: b.Ref, batch: b, voted: disk.View, saved: max(disk.Oldest, 1)}
		}
	}
	n.certified(disk.High)
}

// name returns the slots of some batches, and makes those that are new.
func (n *Node) name(refs []Ref) []*slot {
	slots := make([]*slot, len(refs))
	for i, r := range refs {
		if n.slots[r] == nil {
			n.slots[r] = &slot{Ref: r, batch: n.find(r), since: n.now, view: n.mem.View}
		}
		slots[i] = n.slots[r]
	}
	return slots
}

// find returns a batch from wherever the replica holds it, or nil.
func (n *Node) find(r Ref) *Batch {
	named := n.slots[r]
	if named != nil {
		return named.batch
	}
	for _, b := range n.waiting[r.Author] {
		if b.Ref == r {
			return b
		}
	}
	for _, s := range n.queue {
		if s.Ref == r {
			return s.batch
		}
	}
	return nil
}

// certified notes a new highest certificate.
func (n *Node) certified(c *Cert) {
	if !n.isReplica() {
		return
	}
	n.high = n.name(c.Block.Batches)
	for _, s := range n.high {
		s.holders = c.Votes
	}
	if c.Number == n.unproven {
		n.failures = 0
	}
}

// markOrdered stops a committed block's batches from waiting. After a commit that the replica has missed,
// it also drops other authors' earlier ones, which are most likely in that.
func (n *Node) markOrdered(b *Block, missedOne bool) {
	n.commit = n.name(b.Batches)
	for _, r := range b.Batches {
		n.ordered[r.Author] = max(n.ordered[r.Author], r.Number)
	}
	for author := range n.Replicas {
		n.waiting[author] = slices.DeleteFunc(n.waiting[author], func(w *Batch) bool {
			return w.Number <= n.ordered[author] && (missedOne && author != n.Self || slices.Contains(b.Batches, w.Ref))
		})
	}
}

// pin keeps the proposal's batches until this view or a later one commits without them, and syncs them with the vote.
func (n *Node) pin() {
	for _, s := range n.proposed {
		s.voted = n.mem.View
		if s.saved == 0 {
			s.saved = n.serial + 1
			n.unsaved = append(n.unsaved, s)
		}
	}
}

func (n *Node) pinned() (l load) {
	for _, s := range n.slots {
		if s.voted > n.mem.Commit.Number {
			l = l.plus(s.Ref)
		}
	}
	return l
}

// sweep drops the slots that no block and no vote needs.
func (n *Node) sweep() {
	for _, s := range slices.Concat(n.proposed, n.high, n.commit) {
		s.inUse = true
	}
	for r, s := range n.slots {
		if !s.inUse && s.voted <= n.mem.Commit.Number {
			delete(n.slots, r)
		}
		s.inUse = false
	}
}

func (n *Node) saveBatches(save *Save) {
	for _, s := range n.unsaved {
		save.Batches = append(save.Batches, s.batch)
	}
	n.unsaved = nil
	for _, s := range n.slots {
		if s.saved != 0 && save.Serial-s.saved >= saveAgain {
			s.saved = save.Serial
			save.Batches = append(save.Batches, s.batch)
		}
		if s.saved != 0 {
			save.Oldest = min(save.Oldest, s.saved)
		}
	}
}

func hasRoom(batches []*Batch, r Ref, shares int) bool {
	l := load{}.plus(r)
	for _, b := range batches {
		l = l.plus(b.Ref)
	}
	return l.within(shares)
}

// Submit makes a batch of at most MaxBatch bytes, and returns its name. It reports false if the replica is not
// serving, or has a share waiting, which is all that its next block can take. The batch is ordered at least once, unless the replica stops.
func (n *Node) Submit(data []byte) (Ref, bool) {
	if !n.serving() || n.finished() || len(data) > MaxBatch || !hasRoom(n.waiting[n.Self], Ref{Size: len(data)}, 1) {
		return Ref{}, false
	}
	number := n.mem.View << numberBits
	if len(n.outbox) > 0 {
		number = max(number, n.outbox[len(n.outbox)-1].Number+1)
	}
	b := NewBatch(n.Self, number, data)
	b.Epoch = n.epoch
	b.Signature = n.Crypto.Sign(b.Claim())
	n.offer(b)
	for !hasRoom(n.outbox, b.Ref, maxWaiting) {
		n.outbox = n.outbox[1:]
	}
	n.outbox = append(n.outbox, b)
	return b.Ref, true
}

// Take takes a batch from an authenticated stream. It keeps one that a block names, or that its author has room for.
func (n *Node) Take(from int, b *Batch) error {
	if b.Author >= n.Replicas {
		return errors.New("a batch's author is no replica")
	}
	var empty []*slot
	for _, s := range append(slices.Clip(n.queue[n.unhanded():]), n.slots[b.Ref]) {
		if s != nil && s.Ref == b.Ref && s.batch == nil {
			empty = append(empty, s)
		}
	}
	waiting := n.waiting[b.Author]
	isNext := b.Number > n.ordered[b.Author] && (len(waiting) == 0 || b.Number > waiting[len(waiting)-1].Number)
	waits := from == b.Author && isNext && hasRoom(waiting, b.Ref, maxWaiting)
	if len(empty) == 0 && !waits || b.Epoch != n.epoch {
		return nil
	}
	if !n.Crypto.Verify(b.Author, b.Claim(), b.Signature) {
		return errForged
	}
	for _, s := range empty {
		s.batch = b
	}
	if waits {
		n.offer(b)
	}
	return nil
}

// choose adds up to a share of its own oldest batches to those that a block carries on, and perhaps of each other author's.
func (n *Node) choose(refs []Ref, others bool) []Ref {
	parent := n.mem.High.Block
	for author := range n.Replicas {
		var share load
		for _, b := range n.waiting[author] {
			if !others && author != n.Self || slices.Contains(parent.Batches, b.Ref) {
				continue
			}
			share = share.plus(b.Ref)
			if share.within(1) {
				refs = append(refs, b.Ref)
			}
		}
	}
	return refs
}

// Held returns the bytes of the batches in memory. One that is held for two reasons may count twice.
func (n *Node) Held() int {
	l := slotLoad(n.queue)
	for _, s := range n.slots {
		l = l.plus(s.Ref)
	}
	for _, b := range slices.Concat(n.outbox, slices.Concat(n.waiting[:]...)) {
		l = l.plus(b.Ref)
	}
	return l.bytes
}
