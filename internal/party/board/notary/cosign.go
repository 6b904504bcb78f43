package notary

import (
	"errors"
	"slices"

	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
)

const (
	// lateTicks is how long the leader waits for enough replicas before it asks the witnesses.
	lateTicks = 3
	// takeoverTicks is how much longer each further replica waits. Only one should
	// ask at a time, since a witness cosigns nothing shorter than its head. So the
	// wait doubles with each round that fails.
	takeoverTicks = 30
	maxDoublings  = 3
	retryTicks    = 10  // the pause after a round has failed
	refreshTicks  = 100 // between the checkpoints that are sent only to keep the witnesses' heads recent
	stalledTicks  = 100 // without a checkpoint before the witnesses are asked for their heads
	askTicks      = 25  // between such questions
	maxTries      = 3   // how often one round tries a witness whose head has another size than expected
)

// A Request is an Addition for a witness, or if that is nil a question for its head.
type Request struct {
	Witness int
	// Issuer says that the question is for the issuer of that index, whose head is the last checkpoint that it has read.
	Issuer   bool
	Addition *boardapi.Addition
	survey   uint64
}

// An Answer is how a Request ended.
type Answer struct {
	Cosignature []byte
	// Head is nil if the witness has none.
	Head *record.SignedTree
	Err  error
}

// cosigning is the state of a notary's requests to the witnesses. In a round, it asks
// every witness to cosign one tree.
type cosigning struct {
	witnesses []witness

	round      *record.SignedTree // the tree that is being cosigned, or was last
	unfinished *record.SignedTree // a witness's head in this log that does not stand yet
	announce   bool               // this replica's own round made Notary.witnessed, and its peers have not been told
	pending    bool               // a tree is waiting to be cosigned
	waited     int                // ticks for which no other replica has made such a tree stand
	stalled    int                // ticks for which the replica has not joined, or nothing that it signed has come to stand
	failures   int                // rounds that have failed since another replica last made a tree stand
	refreshAt  int

	longestHead int64 // the size of the longest head that any witness has shown
}

// A witness holds what the notary knows of one witness.
type witness struct {
	size  int64 // of its head
	known bool  // its head has been seen, and has not moved beyond this log since
	informant
	// In the current round:
	tries  int
	failed bool
}

func (n *Notary) tickCosigning() {
	if n.pending {
		n.waited++
	}
	if n.stalled++; n.joined && n.signed.N <= size(n.standing) {
		n.stalled = 0
	}
}

// cosign starts a round if one is due, and makes the requests that are due.
func (n *Notary) cosign(leader int) {
	if len(n.witnesses) == 0 {
		return
	}
	candidate := &n.partial
	if n.confirmed() < n.fence {
		candidate = &n.provisional
	}
	if *candidate != nil && n.settled(**candidate) {
		*candidate = nil
	}
	if n.unfinished != nil && n.settled(n.unfinished.Head) {
		n.unfinished = nil
	}
	n.pending = *candidate != nil || n.unfinished != nil
	// Replicas take over in order of index, starting at the leader.
	rank := (n.cfg.Self - max(leader, 0) + len(n.peers)) % len(n.peers)
	switch {
	case n.round != nil && !n.settled(n.round.Head):
	case n.standing != nil && leader == n.cfg.Self && n.now >= n.refreshAt:
		n.refreshAt = n.now + refreshTicks
		n.begin(n.standing)
	case n.waited < lateTicks+rank*takeoverTicks<<min(n.failures, maxDoublings):
	case *candidate != nil && (*candidate).N >= size(n.unfinished):
		n.begin(n.collect(candidate, n.cfg.Quorum.Signers))
	case n.unfinished != nil:
		n.begin(n.unfinished)
	}
	for i := range n.witnesses {
		n.request(i)
	}
	n.askIssuers()
}

// progressed notes that a checkpoint came to stand without a round by this replica.
func (n *Notary) progressed() { n.waited, n.failures = 0, 0 }

// settled reports whether a tree has no more need of cosignatures.
func (n *Notary) settled(c record.Head) bool {
	if c.Provisional {
		return c.N <= n.confirmed() || n.confirmed() >= n.fence
	}
	return n.standing != nil && c.N <= n.standing.N
}

func (n *Notary) begin(c *record.SignedTree) {
	if c == nil {
		return
	}
	n.round = clone(c)
	for i := range n.witnesses {
		n.witnesses[i].tries, n.witnesses[i].failed = 0, false
	}
}

func clone(c *record.SignedTree) *record.SignedTree {
	return &record.SignedTree{Head: c.Head, Signatures: c.Signatures, Cosignatures: slices.Clone(c.Cosignatures)}
}

// request gives an idle witness its next request, if it has one.
func (n *Notary) request(i int) {
	w := &n.witnesses[i]
	due := n.round != nil && !w.failed && w.tries < maxTries
	switch {
	case w.busy:
	case n.now >= w.askAt && (!w.known || !due && (n.surveying() || n.stalled >= stalledTicks)):
		w.busy = true
		n.out.Requests = append(n.out.Requests, Request{Witness: i, survey: n.survey})
	case !due:
	case !w.known || w.size > n.round.N:
		n.fail(w)
	default:
		w.busy, w.tries = true, w.tries+1
		addition := &boardapi.Addition{Old: w.size, Proof: n.prove(n.round.N, w.size), SignedTree: clone(n.round)}
		n.out.Requests = append(n.out.Requests, Request{Witness: i, Addition: addition})
	}
}

func (n *Notary) needed() int {
	if n.round.Provisional {
		return n.cfg.HeadsNeeded()
	}
	return n.cfg.Quorum.Cosigners
}

// fail gives up on one witness in this round, and on the round if too few are left.
func (n *Notary) fail(w *witness) {
	w.failed = true
	left := 0
	for i, other := range n.witnesses {
		if !other.failed || n.round.Cosignatures[i] != nil {
			left++
		}
	}
	if left < n.needed() && !n.settled(n.round.Head) {
		n.round, n.unfinished, n.waited, n.failures = nil, nil, -retryTicks, n.failures+1
	}
}

// Answer takes the outcome of a request. Nothing in it is trusted.
func (n *Notary) Answer(r Request, a Answer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.Issuer {
		n.takeCheckpoint(&n.issuers[r.Witness], r, a)
		return
	}
	w := &n.witnesses[r.Witness]
	if w.busy = false; r.Addition == nil {
		n.takeHead(w, r, a)
		return
	}
	old, moved := errors.AsType[*boardapi.OldSizeError](a.Err)
	if moved {
		w.size, w.known = old.Size, old.Size <= n.tip().N
	} else if a.Err == nil {
		w.size = r.Addition.N
	}
	switch c := n.round; {
	case c == nil || c.Head != r.Addition.Head || moved && w.tries < maxTries:
	case a.Err != nil || !n.settled(c.Head) && !n.cfg.Keys.Cosigned(r.Witness, c.Head, a.Cosignature):
		n.fail(w)
	case n.settled(c.Head):
		w.tries = maxTries
	default:
		w.tries, c.Cosignatures[r.Witness] = maxTries, a.Cosignature
		if record.Count(c.Cosignatures) >= n.needed() {
			n.confirm(clone(c), true)
		}
	}
}

// confirm notes a tree of this log that has enough cosignatures.
func (n *Notary) confirm(c *record.SignedTree, own bool) {
	n.witnessed, n.announce, n.out.News = c, own, true
	if !c.Provisional {
		n.learn(c)
	}
}

func (n *Notary) takeHead(w *witness, r Request, a Answer) {
	head := a.Head
	if r.survey == n.survey {
		w.asked, w.askAt = true, n.now+askTicks
	}
	if a.Err != nil || head != nil && !n.wellSigned(head) {
		return
	}
	w.size, w.known, n.longestHead = size(head), true, max(n.longestHead, size(head))
	extended := head == nil || n.extends(head.Tree)
	w.answered = r.survey == n.survey
	w.extended = extended && w.answered
	switch {
	case head == nil:
	case n.cfg.Quorum.Stands(head):
		n.learn(head)
	case extended && !n.settled(head.Head) && head.N > size(n.unfinished):
		// The replica that began to have this head cosigned may be gone, and so may some
		// of its signers. This replica finishes the round with the signatures in the head.
		n.unfinished = head
	}
}

// Stalled reports whether the replica has been waiting to join, or for a checkpoint, for a while.
func (n *Notary) Stalled() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.stalled >= stalledTicks
}

// BlockingWitnesses lists the witnesses that failed in the last round, or whose head a waiting
// replica does not extend. It returns nil if the other witnesses are enough.
func (n *Notary) BlockingWitnesses() (witnesses []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, w := range n.witnesses {
		if !n.joined && !w.extended || n.joined && (w.failed || w.busy || !w.known) {
			witnesses = append(witnesses, i)
		}
	}
	if len(n.witnesses)-len(witnesses) >= n.cfg.HeadsNeeded() {
		return nil
	}
	return witnesses
}
