package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
)

// These tests give one member exactly the statuses that a rule is about. Package simulation runs whole boards.

var strict = Quorum{record.NewQuorum(5, 3, 7), true}

type fakeKeys int

func sign(member int, c Claim) Signature { return Signature(fmt.Sprint(member, c)) }

func (k fakeKeys) Sign(c Claim) Signature                         { return sign(int(k), c) }
func (fakeKeys) Verify(member int, c Claim, s Signature) bool     { return s == sign(member, c) }
func (fakeKeys) Consistent(_, _ tlog.Tree, p tlog.TreeProof) bool { return len(p) > 0 }

// oneLog holds the trees that tree makes.
type oneLog struct{}

func tree(size int64) tlog.Tree { return tlog.Tree{N: size, Hash: tlog.Hash{1, byte(size)}} }

func (oneLog) Extends(long, short tlog.Tree) bool {
	return long == tree(long.N) && short == tree(short.N) && short.N <= long.N
}
func (oneLog) Prove(_, _ int64) tlog.TreeProof { return make(tlog.TreeProof, 1) }

func certify(claim Claim, block *Block, members ...int) *Cert {
	if members == nil {
		members = []int{0, 1, 2, 3, 4}
	}
	c := &Cert{Claim: claim, Block: block}
	for _, member := range members {
		c.Votes = append(c.Votes, Vote{member, sign(member, claim)})
	}
	return c
}

func certified(b *Block) *Cert { return certify(b.Claim(First), b) }
func committed(b *Block) *Cert { return certify(b.Claim(Second), b) }
func opens(view uint64) *Cert  { return certify(Claim{Kind: Timeout, Epoch: 1, Number: view - 1}, nil) }

// The first block adopts an empty log.
var (
	start = Point{Epoch: 1, Tree: tree(0)}
	root  = Block{View: 1, Base: start}.Seal()
)

func child(parent *Block, view uint64, batches ...*Batch) *Block {
	b := Block{View: view, ParentView: parent.View, Parent: parent.ID(), Base: parent.Base, Batches: parent.after(0)}
	for _, batch := range batches {
		b.Batches = append(b.Batches[:len(b.Batches):len(b.Batches)], batch.Ref)
	}
	return b.Seal()
}

func proposal(b, parent *Block) Shown {
	return Shown{Timeouts: opens(b.View), Proposal: &Proposal{b, certified(parent), sign(strict.Leader(b.View), b.Claim(Proposed))}}
}

func batch(author int, number uint64, size int) *Batch {
	b := NewBatch(author, number, make([]byte, size))
	b.Epoch = 1
	b.Signature = sign(author, b.Claim())
	return b
}

// A subject is a member that has joined, and whose disk is instant.
type subject struct {
	*Node
	t     *testing.T
	saved *Save
}

func newSubject(t *testing.T, self int) *subject {
	s := &subject{t: t, Node: New(Config{Quorum: strict, Self: self, Crypto: fakeKeys(self), Log: oneLog{}, Nonce: 1}, Disk{Log: start}, time.Second)}
	s.joined = true
	return s
}

func (s *subject) step() {
	for out := s.Step(s.now); out.Save != nil; out = s.Step(s.now) {
		s.saved = out.Save
		s.Synced(out.Save)
	}
}

func (s *subject) show(shown Shown) error {
	defer s.step()
	return s.Hear(1, &Status{Summary: Summary{Has: Has{Epoch: 1}}, Shown: shown}, s.now)
}

func (s *subject) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *subject) votesFor(b, parent *Block) bool {
	s.t.Helper()
	s.must(s.show(proposal(b, parent)))
	return s.votes[First].Hash == b.ID()
}

// A mixer that was wiped or late gave no second vote. A commit that it sees, or a parent that it votes on, must bind it all the same.
func TestLocks(t *testing.T) {
	won := child(root, 2)
	for name, learn := range map[string]Shown{
		"second vote": {High: certified(won)},
		"commit":      {Timeouts: opens(3), High: certified(won), Commit: committed(won)},
		"first vote":  proposal(child(won, 3), won),
	} {
		s := newSubject(t, 5)
		s.must(s.show(learn))
		if s.votesFor(child(root, 4), root) || !s.votesFor(child(won, 5), won) {
			t.Errorf("a %s does not lock a mixer on its block", name)
		}
	}
}

func TestRefusedStatuses(t *testing.T) {
	b := child(root, 2)
	forged := certified(b)
	forged.Votes[3].Signature = sign(4, forged.Claim)
	unsigned := proposal(b, root)
	unsigned.Proposal.Signature = sign(3, b.Claim(Proposed))
	weakParent := proposal(b, root)
	weakParent.Proposal.Parent = certify(root.Claim(First), root, 0, 1, 2)
	otherEpoch := Block{View: 2, Base: Point{Epoch: 2}}.Seal()
	full := child(root, 2, batch(0, 1, MaxBatch), batch(0, 2, MaxBatch))
	for name, shown := range map[string]Shown{
		"a forged signature":           {High: forged},
		"four replicas":                {High: certify(b.Claim(First), b, 0, 1, 2, 3)},
		"four mixers":                  {High: certify(b.Claim(First), b, 0, 1, 2, 5, 6, 7, 8)},
		"a signer twice":               {High: certify(b.Claim(First), b, 0, 1, 2, 3, 3)},
		"a stranger":                   {High: certify(b.Claim(First), b, 0, 1, 2, 5, 6, 7, 8, 12)},
		"another block":                {High: certify(b.Claim(First), root)},
		"first votes as a commit":      {High: certified(b), Commit: certified(b)},
		"another epoch's votes":        {High: certified(otherEpoch)},
		"few timeouts":                 {Timeouts: certify(opens(9).Claim, nil, 0, 1, 2)},
		"an epoch of two":              {Began: certify(Claim{Kind: NewEpoch, Epoch: 2}, nil, 0, 1)},
		"a checkpoint of three":        {Standing: certify(CheckpointOf(tree(3)), nil, 0, 1, 2)},
		"a proposal of no leader":      unsigned,
		"a parent with few votes":      weakParent,
		"a block on another parent":    proposal(child(b, 3), root),
		"more than a share":            proposal(child(root, 2, batch(0, 1, MaxBatch), batch(0, 2, MaxBatch), batch(0, 3, 1)), root),
		"a batch of no replica":        proposal(child(root, 2, batch(5, 1, 1)), root),
		"less than its parent":         proposal(Block{View: 3, ParentView: 2, Parent: full.ID(), Base: start}.Seal(), full),
		"a first block with a batch":   proposal(Block{View: 2, Base: start, Batches: full.Batches}.Seal(), Genesis.Block),
		"another root, the same count": proposal(Block{View: 2, ParentView: 1, Parent: root.ID(), Base: Point{Epoch: 1, Tree: tree(1)}}.Seal(), root),
	} {
		if newSubject(t, 0).show(shown) == nil {
			t.Errorf("%s passes", name)
		}
	}
	for name, status := range map[string]Status{
		"vote":       {Summary: Summary{Stored: 1, Votes: [Proposed]Signed{Timeout: {Signature: "x"}}}},
		"checkpoint": {Trees: []SignedTree{{tree(1), "x"}}},
		"request":    {Summary: Summary{Leave: Leave{2, "x"}}},
	} {
		status.Epoch = 1
		if newSubject(t, 0).Hear(1, &status, 0) == nil {
			t.Errorf("a forged %s passes", name)
		}
	}
	stolen := batch(1, 1, 1)
	stolen.Signature = sign(2, stolen.Claim())
	if newSubject(t, 0).Take(1, stolen) == nil {
		t.Error("a forged batch passes")
	}
}

// A view rises only on a certificate, and a commit counts only beside a certificate of first votes that is as high.
func TestUnprovedClaims(t *testing.T) {
	s := newSubject(t, 5)
	s.must(s.Hear(1, &Status{Summary: Summary{Has: Has{Epoch: 1, View: 9, High: 8}, Stored: 9}, Shown: Shown{Commit: committed(root)}}, 0))
	if s.mem.View != 1 || s.mem.Commit != Genesis {
		t.Fatalf("it is in view %d", s.mem.View)
	}
}

// Whatever an author pushes, and however many views fail after a vote, memory is bounded. Nothing voted for is dropped before a commit.
func TestBounds(t *testing.T) {
	s := newSubject(t, 0)
	for number := range uint64(20) {
		s.must(s.Take(1, batch(1, number+1, MaxBatch)))
		s.must(s.Take(2, batch(3, number+1, MaxBatch)))
	}
	if s.Held() != maxWaiting*ShareBytes {
		t.Fatalf("it holds %d bytes that no block names", s.Held())
	}
	s = newSubject(t, 0)
	var voted []*Batch
	view := uint64(1)
	for ; view < 200; view += 5 {
		var share []*Batch
		for i := range uint64(ShareBatches) {
			share = append(share, batch(1, view<<numberBits+i, 1))
		}
		b := child(root, view+5, share...)
		s.must(s.show(proposal(b, root)))
		for _, batch := range share {
			s.must(s.Take(2, batch))
		}
		if s.votesFor(b, root) {
			voted = append(voted, share...)
		}
	}
	if len(voted) != (maxPinned*5+1)*ShareBatches || s.find(voted[0].Ref) == nil || s.saved.Oldest > 3 {
		t.Fatalf("it voted for %d batches, and keeps its saves from %d", len(voted), s.saved.Oldest)
	}
	empty := child(root, view+5)
	if !s.votesFor(empty, root) {
		t.Fatal("it refuses a block that adds nothing")
	}
	s.must(s.show(Shown{High: certified(empty), Commit: committed(empty)}))
	if s.Held() != 0 || s.saved.Oldest != s.saved.Serial {
		t.Fatalf("after a commit it holds %d bytes", s.Held())
	}
}

// A batch of an earlier epoch has a high number. If a leader could have it ordered again, its author's later batches would all seem old.
func TestBatchOfAnotherEpoch(t *testing.T) {
	s, old := newSubject(t, 0), batch(2, 1<<40, 1)
	old.Epoch = 0
	old.Signature = sign(2, old.Claim())
	b := child(root, 6, old)
	s.must(s.show(proposal(b, root)))
	s.must(s.Take(1, old))
	if s.votesFor(b, root) {
		t.Fatal("it votes")
	}
}

// A liar can spoil a leader's view with batches that nobody else holds. So after a failure the leader adds only its own, and after two none.
func TestProposalsAfterFailures(t *testing.T) {
	s, own, other := newSubject(t, 0), batch(0, 1, 1), batch(1, 1, 1)
	s.must(s.show(Shown{High: certified(root), Commit: committed(root)}))
	s.must(s.Take(0, own))
	s.must(s.Take(1, other))
	for round, want := range [][]Ref{{own.Ref, other.Ref}, {own.Ref}, nil} {
		s.must(s.show(Shown{Timeouts: opens(5 * uint64(round+1))}))
		s.now += time.Second
		s.step()
		if !slices.Equal(s.proposal.Block.Batches, want) {
			t.Errorf("after %d failures it proposes %v", round, s.proposal.Block.Batches)
		}
	}
}

func TestCosigning(t *testing.T) {
	s := newSubject(t, 5)
	ask := func(ask, from tlog.Tree, proof, senders int) bool {
		for replica := range 5 {
			status := &Status{Summary: Summary{Has: Has{Epoch: 1}, Ask: ask, From: from}, Proof: make(tlog.TreeProof, proof)}
			if replica < senders {
				status.Trees = []SignedTree{{Tree: ask}}
			}
			s.must(s.Hear(replica, status, 0))
		}
		out := s.Step(0)
		if out.Save != nil {
			if s.cosignatureFor(0) != nil {
				t.Error("it cosigns before its head is on disk")
			}
			s.Synced(out.Save)
		}
		s.step()
		return s.cosignatureFor(0) != nil
	}
	for i, c := range []struct{ got, want bool }{
		{ask(tree(5), tlog.Tree{}, 0, 2), false},
		{ask(tree(5), tlog.Tree{}, 0, 3), true},
		{ask(tree(9), tlog.Tree{}, 0, 3), false},
		{ask(tree(9), tree(5), 0, 3), false},
		{ask(tree(9), tree(5), 1, 3), true},
		{ask(tree(12), tree(5), 1, 3), false}, // That is no longer its head.
		{ask(tree(7), tree(8), 1, 3), false},
		{ask(tree(7), tree(9), 0, 3), false},
		{ask(tree(7), tree(9), 1, 3), true},
	} {
		if c.got != c.want {
			t.Errorf("ask %d: cosigned is %v", i+1, c.got)
		}
	}
	if s.stored.Head != tree(9) {
		t.Errorf("its head has %d entries", s.stored.Head.N)
	}
}

// Every hearing shares with every quorum a member that has forgotten nothing, whichever minority of the replicas is stale.
func TestHearings(t *testing.T) {
	for replicas := 2; replicas <= MaxReplicas; replicas++ {
		for signers := replicas/2 + 1; signers <= replicas; signers++ {
			for _, isStrict := range []bool{false, true} {
				q := Quorum{record.NewQuorum(replicas, signers, 7), isStrict}
				for size := 1; size <= replicas; size++ {
					for joined := range size {
						stale := min(size-joined, (replicas-1)/2)
						sharesReplica := func(quorum int) bool { return size-stale+quorum > replicas }
						if q.Hears(Tally{size, 0}, joined) && !sharesReplica(q.Signers) || q.Hears(Tally{size, 5}, joined) && !sharesReplica(q.alone()) {
							t.Errorf("%+v hears %d replicas, of which %d have joined", q, size, joined)
						}
					}
				}
			}
		}
	}
}

// A replica was away while the others began epoch 2 without the last entries that it had applied, which never stood.
// An issuer, or a liar, shows it a checkpoint of epoch 2 before anybody shows it the epoch. Nothing has forked, so it must wait and not stop.
func TestCheckpointBeforeEpoch(t *testing.T) {
	n := New(Config{Quorum: strict, Crypto: fakeKeys(0), Log: oneLog{}, Nonce: 1}, Disk{Log: Point{Epoch: 1, Count: 9, Tree: tree(9)}}, time.Second)
	err := n.Show(certify(CheckpointOf(tlog.Tree{N: 8, Hash: tlog.Hash{2}}), nil, 1, 2, 3, 4))
	if err != nil {
		t.Fatal(err)
	}
	n.joined = true
	n.Step(time.Second)
	if n.whole() || !n.State().Lost {
		t.Error("it would vote on a log that contradicts a checkpoint")
	}
	err = n.Hear(1, &Status{Shown: Shown{Began: certify(Claim{Kind: NewEpoch, Epoch: 2}, nil, 1, 2, 3)}}, time.Second)
	if err != nil || n.State().Epoch != 2 {
		t.Fatal(err)
	}
}

// A replica of epoch 2 has lost its votes, and so starts in epoch 1. One status shows it the epoch, and a checkpoint of its own log.
func TestLostVotesAfterANewEpochAreNoFork(t *testing.T) {
	n := New(Config{Quorum: strict, Crypto: fakeKeys(0), Log: oneLog{}, Nonce: 1}, Disk{Log: Point{Epoch: 2, Count: 9, Tree: tree(9)}}, time.Second)
	shown := Shown{Standing: certify(CheckpointOf(tree(9)), nil, 1, 2, 3, 4), Began: certify(Claim{Kind: NewEpoch, Epoch: 2}, nil, 1, 2, 3)}
	err := n.Hear(1, &Status{Shown: shown}, time.Second)
	n.Step(time.Second)
	if state := n.State(); err != nil || state.Epoch != 2 || state.Forked {
		t.Errorf("%+v, %v", state, err)
	}
}

// A replica with a long log of an earlier epoch learns of a commit with a batch. It must sign that block's end.
func TestEndAfterNewEpoch(t *testing.T) {
	for _, oldCount := range []uint64{0, 9} {
		s := &subject{t: t, Node: New(Config{Quorum: strict, Crypto: fakeKeys(0), Log: oneLog{}, Nonce: 1}, Disk{Log: Point{Count: oldCount, Tree: tree(0)}}, time.Second)}
		s.joined = true
		first := batch(1, 1, 1)
		b := child(root, 2, first)
		s.must(s.Take(1, first))
		s.must(s.show(Shown{High: certified(b), Commit: committed(b)}))
		s.Applied([]Point{start}, Poll)
		s.step()
		s.Applied([]Point{{Epoch: 1, Count: 1, Tree: tree(1)}}, Poll)
		later := child(b, 3)
		s.must(s.show(Shown{High: certified(later), Commit: committed(later)}))
		if signatureOn(s.signed, tree(1)) == "" {
			t.Errorf("after %d batches of the old epoch it does not sign its log", oldCount)
		}
	}
}

// A batch that a leader has passed over still waits at the other replicas.
func TestPassedOverBatchWaits(t *testing.T) {
	s, first, second := newSubject(t, 0), batch(2, 1, 1), batch(2, 2, 1)
	s.must(s.Take(2, first))
	s.must(s.Take(2, second))
	b := child(root, 2, second)
	s.must(s.show(Shown{High: certified(b), Commit: committed(b)}))
	if !slices.Equal(s.waiting[2], []*Batch{first}) {
		t.Fatalf("%d batches wait", len(s.waiting[2]))
	}
}

// A replica that always lacks a batch of the latest block, and gets each in good time, is ready to lead. One that is stuck is not.
func TestReadyWhileAMomentBehind(t *testing.T) {
	s, b := newSubject(t, 0), root
	var lacking []*Batch
	for view := uint64(2); view < 12; view++ {
		lacking = append(lacking, batch(1, view, 1))
		b = child(b, view, lacking[len(lacking)-1])
		s.must(s.show(Shown{High: certified(b)}))
		if len(lacking) > 1 {
			s.must(s.Take(2, lacking[len(lacking)-2]))
		}
		s.now += silence / 4
		s.step()
		if !s.behind() || !s.ready() {
			t.Fatalf("in view %d, behind is %v and ready is %v", view, s.behind(), s.ready())
		}
	}
	s.now += 4 * silence
	s.step()
	if s.ready() {
		t.Fatal("it is ready")
	}
}

// Only more stale replicas than the board outlasts can certify another order. Voting for it would give the others another log.
func TestNoVoteForAnotherOrderOfWhatIsApplied(t *testing.T) {
	a, b := batch(1, 1, 10), batch(2, 1, 20)
	for _, order := range [][]*Batch{{a, b}, {b, a}} {
		s := newSubject(t, 0)
		s.queue = s.name([]Ref{a.Ref, b.Ref})
		s.queue[0].batch = a
		s.queue[1].batch = b
		s.handed = 2
		s.rows = append(s.rows, Point{1, 1, tree(1)}, Point{1, 2, tree(2)})
		if same := order[0] == a; s.votesFor(child(root, 7, order...), root) != same {
			t.Errorf("the order is the same: %v, and the replica's vote does not say so", same)
		}
	}
}
