// Package forger makes the false statuses of a lying member of the board's agreement. Every one is well formed,
// and bears the liar's good signature wherever that is the one needed. Its values are those of
// true statuses, their near neighbours, and extremes, so that it gets past simple checks.
package forger

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/server/hotstuff/core"
)

const (
	// maxNumber is the largest number that the wire format takes.
	maxNumber = 1 << 60
	// provableGap is the least time between two lies that one peer may hang up on. It is longer than
	// a mixer's heartbeat, or the other lies would never be heard there.
	provableGap = 1500 * time.Millisecond
)

// A Kind is what a forged status lies about.
type Kind int

// The kinds.
const (
	Views     Kind = iota // that it has reached, synced and given up
	Votes                 // for blocks that nobody proposed, and for the end of the view
	Positions             // of its log, with checkpoints that it signs, asks for and pretends to prove
	Presence              // its nonces, and whether it has joined, is ready or has finished
	Epoch                 // that it is in, or asks for
	Wants                 // of batches that nobody holds
	// A peer can prove the rest false, and may hang up on them.
	Proposal    // in the leader's name, on a false base, with a batch that nobody holds
	Snapshot    // a commit of such a block, with the liar's signature in everyone's name
	Certificate // a checkpoint, a timeout or a new epoch, signed likewise

	// Kinds is how many there are.
	Kinds
)

// Provable reports whether a peer may hang up on a status of this kind.
func (k Kind) Provable() bool { return k >= Proposal }

// A Forger is not safe for concurrent use.
type Forger struct {
	Rand   *rand.Rand
	Quorum core.Quorum
	Keys   core.Crypto

	provables int               // how many it has chosen
	provedAt  map[int]time.Time // when each peer last got one
}

// NextKind chooses the lie that a peer gets next. The provable ones take turns.
func (f *Forger) NextKind(to int) Kind {
	if time.Since(f.provedAt[to]) < provableGap {
		return Kind(f.Rand.IntN(int(Proposal)))
	}
	if f.provedAt == nil {
		f.provedAt = map[int]time.Time{}
	}
	f.provedAt[to] = time.Now()
	f.provables++
	return Proposal + Kind(f.provables)%(Kinds-Proposal)
}

func pick[T any](f *Forger, options ...T) T { return options[f.Rand.IntN(len(options))] }

// near returns a number that is a small or a huge step from another.
func (f *Forger) near(n uint64) uint64 {
	return min(maxNumber, pick(f, 0, n+1, n+1, n+2, max(n, 1)-1, n/2, n+1000, n+1<<f.Rand.IntN(60), maxNumber-1, maxNumber))
}

func (f *Forger) hash() (h tlog.Hash) {
	for i := range h {
		h[i] = byte(f.Rand.Uint32())
	}
	return h
}

func (f *Forger) tree(size uint64) tlog.Tree {
	return tlog.Tree{N: int64(pick(f, size, f.near(size))), Hash: f.hash()}
}

func (f *Forger) ref() core.Ref {
	return core.Ref{Author: f.Rand.IntN(core.MaxReplicas), Number: f.near(0), Size: f.Rand.IntN(core.MaxBatch), Hash: f.hash()}
}

// Vote puts the liar's vote into a status, in the view that this has synced.
func Vote(keys core.Crypto, s *core.Status, kind core.Kind, block tlog.Hash) {
	s.Votes[kind] = core.Signed{Hash: block, Signature: keys.Sign(core.Claim{Kind: kind, Epoch: s.Epoch, Number: s.Stored, Hash: block})}
}

// Propose returns a block as the liar's proposal.
func Propose(keys core.Crypto, b core.Block, parent *core.Cert) *core.Proposal {
	block := b.Seal()
	return &core.Proposal{Block: block, Parent: parent, Signature: keys.Sign(block.Claim(core.Proposed))}
}

// Forge returns a status that is like a true one, but for one kind of lie. high is the liar's highest certificate.
func (f *Forger) Forge(kind Kind, truth *core.Status, high *core.Cert) *core.Status {
	s := &core.Status{Summary: truth.Summary}
	switch kind {
	case Views:
		for _, number := range []*uint64{&s.View, &s.High, &s.Commit, &s.Proposal, &s.Standing, &s.Stored} {
			*number = f.near(*number)
		}
		clear(s.Votes[:])
		Vote(f.Keys, s, core.Timeout, tlog.Hash{})
	case Votes:
		Vote(f.Keys, s, core.First, f.hash())
		Vote(f.Keys, s, core.Second, pick(f, f.hash(), high.Hash))
		Vote(f.Keys, s, core.Timeout, tlog.Hash{})
	case Positions:
		f.positions(s)
	case Presence:
		for i := range core.MaxReplicas {
			s.Nonces[i] = pick(f, s.Nonces[i], 0, f.Rand.Uint64())
		}
		for _, flag := range []*bool{&s.Joined, &s.Ready, &s.Fetching, &s.Urgent, &s.Finished} {
			*flag = pick(f, false, true)
		}
	case Epoch:
		s.Leave.Epoch = f.near(s.Epoch)
		s.Leave.Signature = f.Keys.Sign(core.Claim{Kind: core.NewEpoch, Epoch: s.Leave.Epoch})
		s.Epoch = pick(f, s.Epoch, s.Leave.Epoch)
	case Wants:
		for range core.MaxWants {
			s.Wants = append(s.Wants, pick(f, append(slices.Clip(high.Block.Batches), f.ref())...))
		}
	case Proposal:
		s.Shown.Proposal = Propose(f.Keys, f.block(s, high), high)
	case Snapshot:
		b := f.block(s, high)
		b.View += pick[uint64](f, 1, 1000)
		block := b.Seal()
		s.Shown.High = f.cert(block.Claim(core.First), block)
		s.Shown.Commit = f.cert(block.Claim(core.Second), block)
	case Certificate:
		f.certificate(s)
	}
	return s
}

func (f *Forger) positions(s *core.Status) {
	s.Log = f.tree(s.Standing)
	s.Ask = f.tree(s.Standing)
	s.From = pick(f, s.From, f.tree(s.Standing))
	for _, t := range []tlog.Tree{s.Ask, s.Log} {
		s.Trees = append(s.Trees, core.SignedTree{Tree: t, Signature: f.Keys.Sign(core.CheckpointOf(t))})
	}
	for range f.Rand.IntN(core.MaxProof) {
		s.Proof = append(s.Proof, f.hash())
	}
}

func (f *Forger) certificate(s *core.Status) {
	switch pick(f, core.Checkpoint, core.Timeout, core.NewEpoch) {
	case core.Checkpoint:
		s.Shown.Standing = f.cert(core.Claim{Kind: core.Checkpoint, Number: s.Standing + 1000, Hash: f.hash()}, nil)
	case core.Timeout:
		s.Shown.Timeouts = f.cert(core.Claim{Kind: core.Timeout, Epoch: s.Epoch, Number: s.View + 1000}, nil)
	default:
		s.Shown.Began = f.cert(core.Claim{Kind: core.NewEpoch, Epoch: s.Epoch + 1}, nil)
	}
}

// block returns one that follows the highest certificate in form.
func (f *Forger) block(s *core.Status, high *core.Cert) core.Block {
	return core.Block{
		View: s.View, ParentView: high.Number, Parent: high.Block.ID(), Batches: []core.Ref{f.ref()},
		Base: core.Point{Epoch: s.Epoch, Count: high.Block.End(), Tree: f.tree(s.Standing)},
	}
}

// cert returns a certificate in which the liar has signed for every member.
func (f *Forger) cert(claim core.Claim, block *core.Block) *core.Cert {
	c := &core.Cert{Claim: claim, Block: block}
	signature := f.Keys.Sign(claim)
	for member := range f.Quorum.Members() {
		c.Votes = append(c.Votes, core.Vote{Member: member, Signature: signature})
	}
	return c
}
