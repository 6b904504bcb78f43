package notary

import (
	"sort"

	"hustings/internal/protocol/record"
)

// A Signature is a replica's signature on its log after one step. Replicas sync
// at different moments, so each signs after every step: those sizes are the same
// everywhere.
type Signature struct {
	record.Head
	Bytes []byte

	verified bool
}

// stepsUpTo returns how many of the kept steps have at most size entries.
func (n *Notary) stepsUpTo(size int64) int {
	return sort.Search(len(n.steps), func(i int) bool { return n.steps[i].N > size })
}

// sign signs the durable steps that are new and could still become a checkpoint.
func (n *Notary) sign(durable int64) {
	end := n.stepsUpTo(durable)
	if !n.joined || n.behind() || end == 0 || n.steps[end-1].N < n.fence {
		return
	}
	provisional := n.confirmed() < n.fence
	from := n.stepsUpTo(max(n.signed.N, n.fence-1, n.joinedSize-1, size(n.standing)))
	// The last step is always signed, and signed again when it stops being provisional.
	for _, s := range n.steps[min(from, end-1):end] {
		head := record.Head{Tree: s.Tree, Provisional: provisional}
		if head == n.signed {
			continue
		}
		signature := Signature{Head: head, Bytes: n.cfg.Keys.Sign(head), verified: true}
		n.peers[n.cfg.Self].add(signature)
		n.tally(head)
		n.own, n.unsent = lastOf(append(n.own, signature)), n.unsent+1
		n.signed, n.out.News = head, true
	}
}

// add keeps a signature. A replica that has restarted may go back to a smaller size.
func (p *peer) add(s Signature) {
	at, _ := p.find(s.N)
	p.signatures = lastOf(append(p.signatures[:at], s))
}

func (p *peer) find(size int64) (int, bool) {
	at := sort.Search(len(p.signatures), func(i int) bool { return p.signatures[i].N >= size })
	return at, at < len(p.signatures) && p.signatures[at].N == size
}

// signatureOn returns a replica's signature on a head, which may not have been verified, or nil.
func (n *Notary) signatureOn(replica int, head record.Head) *Signature {
	p := &n.peers[replica]
	if at, ok := p.find(head.N); ok {
		if s := &p.signatures[at]; s.Bytes != nil && (s.Head == head || n.cfg.Quorum.Witnesses == 0) {
			return s
		}
	}
	return nil
}

// tally counts the signatures on a head, and remembers the head if they are enough for some
// purpose. It ignores a head that is not one of the steps, or that already stands.
func (n *Notary) tally(head record.Head) {
	q, at := n.cfg.Quorum, n.stepsUpTo(head.N)
	if at == 0 || n.steps[at-1].N != head.N || n.standing != nil && head.N <= n.standing.N {
		return
	}
	head.Tree = n.steps[at-1].Tree
	count := 0
	for replica := range n.peers {
		if n.signatureOn(replica, head) != nil {
			count++
		}
	}
	note := func(longest **record.Head, need int) {
		if count >= need && (*longest == nil || head.N > (*longest).N) {
			*longest = new(head)
		}
	}
	if head.Provisional {
		note(&n.provisional, q.Signers)
	} else {
		note(&n.complete, q.Alone)
		note(&n.partial, q.Signers)
	}
}

// gather makes a checkpoint of the longest step that stands on replicas'
// signatures alone. Only the signatures that are used get verified.
func (n *Notary) gather() {
	if c := n.collect(&n.complete, n.cfg.Quorum.Alone); c != nil {
		n.learn(c)
		n.progressed()
	}
}

// collect takes the head that tally left in place, and returns it with need verified
// signatures. If some are invalid it forgets them and tries shorter heads. It returns
// nil if no head has enough.
func (n *Notary) collect(place **record.Head, need int) *record.SignedTree {
	if *place == nil {
		return nil
	}
	q, head := n.cfg.Quorum, **place
	*place = nil
	c := &record.SignedTree{Head: head, Signatures: make([][]byte, q.Replicas), Cosignatures: make([][]byte, q.Witnesses)}
	good, bad := 0, 0
	for i := 0; i < q.Replicas && good < need; i++ {
		replica := (n.cfg.Self + i) % q.Replicas // Its own comes first, since that needs no check.
		switch s := n.signatureOn(replica, head); {
		case s == nil:
		case s.verified || n.cfg.Keys.Signed(replica, head, s.Bytes):
			s.verified, c.Signatures[replica] = true, s.Bytes
			good++
		default:
			s.Bytes = nil
			bad++
		}
	}
	if q.Witnesses == 0 && bad > q.Replicas/2 {
		n.stop(ErrDisagrees)
	}
	if good == need {
		return c
	}
	// A shorter head may have had enough good ones all along.
	for at := n.stepsUpTo(head.N) - 1; at >= 0 && *place == nil && n.steps[at].N > size(n.standing); at-- {
		n.tally(record.Head{Tree: n.steps[at].Tree, Provisional: head.Provisional})
	}
	return n.collect(place, need)
}

// SignedSize returns the last size that a replica said it has signed.
func (n *Notary) SignedSize(replica int) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if held := n.peers[replica].signatures; len(held) > 0 {
		return held[len(held)-1].N
	}
	return 0
}
