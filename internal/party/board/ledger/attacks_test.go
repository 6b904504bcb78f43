package ledger_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
)

type anyKeys struct{}

func (anyKeys) Sign(c core.Claim) core.Signature                 { return core.Signature(fmt.Sprint(c)) }
func (anyKeys) Verify(int, core.Claim, core.Signature) bool      { return true }
func (anyKeys) Consistent(_, _ tlog.Tree, _ tlog.TreeProof) bool { return true }

// In a new election a lying leader proposes to adopt the zero tlog.Tree, which is no log. No replica could install it, so none may vote for it.
func TestAdoptsNoLog(t *testing.T) {
	p, _ := openPoll(t, electiontest.Config{}, 1)
	l := lone(t, p, t.TempDir(), nil)
	q := core.Quorum{Quorum: record.NewQuorum(5, 3, 7), Strict: true}
	n := core.New(core.Config{Quorum: q, Crypto: anyKeys{}, Log: l, Nonce: 1, AcceptRisk: true}, core.Disk{Log: l.Stored()}, time.Second)
	var saved core.Save
	hear := func(view uint64, shown core.Shown) {
		for from := 1; from < 5; from++ {
			s := core.Summary{Has: core.Has{Epoch: 1, View: view}, Stored: view, Nonces: [core.MaxOldReplicas]uint64{1, 2, 3, 4, 5}, Joined: true, Log: l.Stored().Tree}
			check(t, n.Hear(from, &core.Status{Summary: s, Shown: shown}, time.Second))
		}
		for range 4 {
			out := n.Step(time.Second)
			if out.Save != nil {
				saved = *out.Save
				n.Synced(out.Save)
			}
		}
	}
	hear(1, core.Shown{})
	timeouts := &core.Cert{Claim: core.Claim{Kind: core.Timeout, Epoch: 1, Number: 2}}
	for i := range 5 {
		timeouts.Votes = append(timeouts.Votes, core.Vote{Member: i})
	}
	b := core.Block{View: 3, Base: core.Point{Epoch: 1}}.Seal()
	hear(3, core.Shown{Timeouts: timeouts, Proposal: &core.Proposal{Block: b, Parent: core.Genesis}})
	if saved.Votes[core.First].Cast {
		t.Fatalf("it votes, and the install then ends with: %v", l.Install(t.Context(), b.Base, tlog.Tree{}))
	}
}

// A liar names a log of 2^40 equal entries of junk, whose root and ranges cost it nothing. The first entry shows that it is invalid.
func TestHoldOfEndlessJunk(t *testing.T) {
	p, _ := openPoll(t, electiontest.Config{}, 1)
	dir := t.TempDir()
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	defer store.Close()
	junk := make([]byte, 1000)
	levels := []tlog.Hash{tlog.RecordHash(junk)}
	for i := range 40 {
		levels = append(levels, tlog.NodeHash(levels[i], levels[i]))
	}
	answer := []byte{32}
	for _, h := range levels[8:40] {
		answer = append(answer, h[:]...)
	}
	answer = record.AppendBundle(answer, slices.Repeat([][]byte{junk}, 256)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var sent atomic.Int64
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	cfg.Peers.Replicas = []int{1}
	cfg.Peers.Get = func(context.Context, int, tlog.Tree, int64) ([]byte, error) {
		if sent.Add(int64(len(answer))) > 400<<20 {
			cancel()
		}
		return answer, nil
	}
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	err = l.Hold(ctx, tlog.Tree{N: 1 << 40, Hash: levels[40]})
	if ctx.Err() != nil || err != nil {
		t.Fatalf("it has taken %d MB of junk, and goes on: %v", sent.Load()>>20, err)
	}
}

// No log that a liar offers may stop a replica.
func TestHoldOfOddEntries(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 1)
	for _, entry := range [][]byte{{}, {0}, {255}, make([]byte, 65535), p.Entries[0], p.Entries[setUp-1], p.Entries[setUp+1]} {
		for _, own := range []int{0, 1, setUp} {
			log := slices.Concat(p.Entries[:own], [][]byte{entry})
			l := lone(t, p, t.TempDir(), p.Entries[:own], log)
			err := l.Hold(t.Context(), treeOf(log))
			if err != nil || l.Err() != nil {
				t.Errorf("%d bytes after %d entries: %v", len(entry), own, err)
			}
		}
	}
}
