package wire

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
)

const maxMembers = core.MaxReplicas + election.MaxParties

var longest = core.Signature(strings.Repeat("s", maxSignature))

// sample returns a status with every field set, and lists of at most a length.
func sample(length int) *core.Status {
	tree := tlog.Tree{N: maxNumber, Hash: tlog.Hash{7}}
	ref := core.Ref{Author: 6, Number: maxNumber, Size: core.MaxBatch, Hash: tlog.Hash{8}}
	block := func(view uint64) *core.Block {
		return core.Block{
			View: view, ParentView: 1, Parent: tlog.Hash{9}, Base: core.Point{Epoch: 2, Count: 3, Tree: tree},
			Batches: slices.Repeat([]core.Ref{ref}, min(length, core.MaxRefs)),
		}.Seal()
	}
	cert := func(claim core.Claim, b *core.Block) *core.Cert {
		return &core.Cert{Claim: claim, Block: b, Votes: slices.Repeat([]core.Vote{{Member: maxMembers - 1, Signature: longest}}, min(length, maxMembers))}
	}
	ofBlock := func(kind core.Kind, view uint64) *core.Cert { return cert(block(view).Claim(kind), block(view)) }
	return &core.Status{
		Summary: core.Summary{
			Has: core.Has{Epoch: 1, View: 2, High: 3, Commit: 4, Proposal: 5, Standing: 6}, Stored: 7,
			Votes: [3]core.Signed{{Hash: tlog.Hash{1}, Signature: longest}, {Hash: tlog.Hash{2}, Signature: longest}, {Signature: longest}},
			Leave: core.Leave{Epoch: 8, Signature: longest}, Nonces: [core.MaxOldReplicas]uint64{1, 2, 3, 4, 5, 6, 1<<64 - 1},
			Joined: true, Unvouched: true, Ready: true, Fetching: true, Urgent: true, Finished: true, Log: tree, Ask: tree, From: tree,
		},
		Trees: slices.Repeat([]core.SignedTree{{Tree: tree, Signature: longest}}, min(length, core.MaxTrees)),
		Proof: make(tlog.TreeProof, min(length, core.MaxProof)),
		Wants: slices.Repeat([]core.Ref{ref}, min(length, core.MaxWants)),
		Shown: core.Shown{
			Began: cert(core.Claim{Kind: core.NewEpoch, Epoch: 2}, nil), High: ofBlock(core.First, 5), Commit: ofBlock(core.Second, 4),
			Timeouts: cert(core.Claim{Kind: core.Timeout, Epoch: 2, Number: 6}, nil), Standing: cert(core.CheckpointOf(tree), nil),
			Proposal: &core.Proposal{Block: block(7), Parent: ofBlock(core.First, 3), Signature: longest},
		},
	}
}

func sampleMemory() core.Memory {
	s := sample(2).Shown
	m := core.Memory{Epoch: 1, View: 2, Lock: 3, Began: s.Began, High: s.High, Commit: core.Genesis, Timeouts: s.Timeouts, Standing: s.Standing, Head: s.Standing.Tree()}
	m.Votes[core.Second].Cast = true
	m.Votes[core.Second].Hash = tlog.Hash{4}
	return m
}

// The largest status fits the limit and comes back whole, and the second time its blocks and certificates cost a byte each.
func TestStatus(t *testing.T) {
	var out, in Stream
	status := sample(1000)
	for _, limit := range []int{MaxStatus, 8 << 10} {
		data := out.Append(nil, status)
		read, err := in.Read(data)
		if err != nil || len(data) > limit || !reflect.DeepEqual(read, status) {
			t.Fatalf("%d bytes: %v", len(data), err)
		}
	}
}

func TestStatusOfTheLargestOldBoard(t *testing.T) {
	out, in := Stream{Replicas: core.MaxOldReplicas}, Stream{Replicas: core.MaxOldReplicas}
	status := sample(1000)
	status.Nonces[core.MaxOldReplicas-1] = 9
	status.Trees = slices.Repeat(status.Trees[:1], core.MaxTrees+core.MaxOldReplicas)
	shown := status.Shown
	for _, b := range []*core.Block{shown.High.Block, shown.Commit.Block, shown.Proposal.Block, shown.Proposal.Parent.Block} {
		b.Batches[0].Author = core.MaxOldReplicas - 1
		b.Batches = slices.Repeat(b.Batches[:1], 2*core.MaxOldReplicas*core.ShareBatches)
	}
	shown.High.Votes = slices.Repeat([]core.Vote{{Member: 2*election.MaxParties - 1, Signature: longest}}, 2*election.MaxParties)
	data := out.Append(nil, status)
	read, err := in.Read(data)
	if err != nil || len(data) > in.Limit() || read.Summary != status.Summary || !slices.Equal(read.Shown.High.Block.Batches, shown.High.Block.Batches) {
		t.Fatalf("%d bytes: %v", len(data), err)
	}
	if _, err := new(Stream).Read(data); err == nil {
		t.Error("a smaller board takes it too")
	}
	if _, err := ReadMemory(AppendMemory(nil, core.Memory{High: read.Shown.High, Commit: core.Genesis})); err != nil {
		t.Error(err)
	}
}

func TestMemory(t *testing.T) {
	m, err := ReadMemory(AppendMemory(nil, sampleMemory()))
	if err != nil || !reflect.DeepEqual(m, sampleMemory()) || m.Commit != core.Genesis {
		t.Fatal(m, err)
	}
}

func TestBeyondBounds(t *testing.T) {
	for name, change := range map[string]func(*core.Status){
		"trees":     func(s *core.Status) { s.Trees = append(s.Trees, s.Trees[0]) },
		"proof":     func(s *core.Status) { s.Proof = append(s.Proof, s.Proof[0]) },
		"wants":     func(s *core.Status) { s.Wants = append(s.Wants, s.Wants[0]) },
		"votes":     func(s *core.Status) { s.Shown.High.Votes = append(s.Shown.High.Votes, core.Vote{}) },
		"batches":   func(s *core.Status) { s.Shown.High.Block.Batches = append(s.Shown.High.Block.Batches, core.Ref{}) },
		"author":    func(s *core.Status) { s.Wants[0].Author++ },
		"size":      func(s *core.Status) { s.Wants[0].Size++ },
		"view":      func(s *core.Status) { s.View = maxNumber + 1 },
		"tree":      func(s *core.Status) { s.Ask.N = -1 },
		"signature": func(s *core.Status) { s.Leave.Signature += "s" },
	} {
		status := sample(1000)
		change(status)
		_, err := new(Stream).Read(new(Stream).Append(nil, status))
		if err == nil {
			t.Errorf("%s: it passes", name)
		}
	}
	_, err := ReadBatch(AppendBatch(nil, core.NewBatch(0, 1, make([]byte, core.MaxBatch+1))))
	if err == nil {
		t.Error("a batch that is too large passes")
	}
}

// Whatever is read is written again as the same bytes, also later in a stream.
func FuzzOneEncoding(f *testing.F) {
	var stream Stream
	first := stream.Append(nil, sample(1))
	f.Add(first, stream.Append(nil, sample(1)))
	f.Add(first, first)
	f.Add(AppendMemory(nil, sampleMemory()), AppendBatch(nil, core.NewBatch(1, 2, []byte("data"))))
	f.Add(append([]byte{0x81, 0}, first[1:]...), new(Stream).Append(nil, new(core.Status)))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var in, out Stream
		broken := false
		for _, data := range [][]byte{a, b} {
			same := func(again []byte) {
				if !bytes.Equal(data, again) {
					t.Fatalf("%x is written as %x", data, again)
				}
			}
			status, err := in.Read(data)
			broken = broken || err != nil
			if !broken {
				same(out.Append(nil, status))
			}
			batch, err := ReadBatch(data)
			if err == nil {
				same(AppendBatch(nil, batch))
			}
			memory, err := ReadMemory(data)
			if err == nil {
				same(AppendMemory(nil, memory))
			}
		}
	})
}
