package ledger_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/sizetest"
)

// BenchmarkForgeries applies a batch of 1,000 forged ballots. The first from an author costs a check of each, and later ones do not.
func BenchmarkForgeries(b *testing.B) {
	p, setUp := openPoll(b, electiontest.Config{Suite: election.Production}, 1000)
	var forged [][]byte
	for pair := range slices.Chunk(p.Entries[setUp:], 2) {
		forged = append(forged, forge(pair[1]))
	}
	l := lone(b, p, b.TempDir(), p.Entries[:setUp])
	for _, name := range []string{"first", "later"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := l.Apply(b.Context(), []*core.Batch{core.NewBatch(1, 1, voters(forged...))})
				check(b, err)
			}
		})
	}
}

// BenchmarkRefill has an empty ledger fetch, store and apply a large log, with no link between it and its peers.
func BenchmarkRefill(b *testing.B) {
	dir := b.TempDir()
	p := sizetest.New(b, dir)
	chunks, err := chunk.OpenStore(dir)
	check(b, err)
	open := func(dir string) *logstore.Store {
		store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
		check(b, err)
		b.Cleanup(func() { check(b, store.Close()) })
		return store
	}
	source := open(b.TempDir())
	for _, entries := range p.Log() {
		source.Append(entries)
		check(b, source.Flush())
	}
	tree := source.Append(nil)
	check(b, source.Commit(logstore.Commit{Tree: tree}))
	cfg := ledgerConfig(p.Election, chunks, dir, open(dir))
	cfg.Peers.Replicas = []int{1, 2, 3, 4}
	cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
		return catchup.Serve(source, log.N, index)
	}
	b.ResetTimer()
	check(b, ledger.New(cfg).Install(b.Context(), core.Point{Epoch: 1, Tree: tree}, tlog.Tree{}))
	b.ReportMetric(float64(cfg.State.Summary().Size)/b.Elapsed().Seconds(), "entries/s")
}
