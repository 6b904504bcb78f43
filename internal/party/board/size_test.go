package board

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/sizetest"
)

// BenchmarkSize starts a replica on a large log, first without a saved log and then with one. A start
// ends when the replica could join the others, and the scrub is what it does after that.
func BenchmarkSize(b *testing.B) {
	ctx, dir := b.Context(), b.TempDir()
	p := sizetest.New(b, dir)
	writeLargeLog(p, dir)
	var r *replica
	start := func() error {
		n := node.New(p.Identity(election.Board), slog.New(slog.DiscardHandler))
		n.DataDir = dir
		r = must(open(n, Options{}))
		return r.loadLog(ctx)
	}
	stop := func() {
		if r.state.Summary().Ballots != p.Voters {
			b.Fatalf("the replica has %+v", r.state.Summary())
		}
		p.Check(r.closeLog(nil))
		r = nil
	}
	p.Time("unsaved-start", start)
	p.Time("saving", func() error { return r.saveAll(ctx, p) })
	stop()
	p.Begin()
	p.Time("restart", start)
	p.Time("scrub", func() error { return r.store.Scrub(ctx) })
	p.ReportMemory()
	p.ReportDisk(dir)
	stop()
}

func (r *replica) saveAll(ctx context.Context, p *sizetest.Poll) error {
	tree := r.store.Committed().Tree
	err := r.save(ctx, 0, tree.N)
	r.saved.Seal(p.Checkpoint(tree))
	return err
}

func writeLargeLog(p *sizetest.Poll, dir string) {
	store := must(logstore.Open(filepath.Join(dir, logFile), p.ID))
	for _, entries := range p.Log() {
		store.Append(entries)
		p.Check(store.Flush())
	}
	commit := logstore.Commit{Tree: store.Append(nil)}
	p.Check(errors.Join(store.Commit(commit), store.Commit(commit), store.Close()))
}
