package issuer

import (
	"log/slog"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/testkit/sizetest"
	"hustings/internal/util/wait"
)

// BenchmarkSize takes an issuer through a large log, and restarts it as far as it can go without the other nodes.
func BenchmarkSize(b *testing.B) {
	ctx, dir := b.Context(), b.TempDir()
	p := sizetest.New(b, dir)
	var (
		f    *follower
		head record.Checkpoint
	)
	start := func() error {
		n := node.New(p.Identity(election.Issuer), slog.New(slog.DiscardHandler))
		f = &follower{tail: n.Board.NewTail(), rest: new(wait.Rest), state: election.NewState(p.Election)}
		is := &issuer{Node: n, follower: f, storedHead: head}
		return is.resume(ctx, dir)
	}
	p.Check(start())
	for size, entries := range p.Log() {
		if head.N == 0 {
			p.Time("roll", func() error { return f.apply(ctx, entries) })
		} else {
			p.Check(f.apply(ctx, entries))
		}
		head = p.Checkpoint(tlog.Tree{N: size})
		f.saved.Seal(head)
	}
	f.saved.Close()
	f = nil
	p.Begin()
	p.Time("restart", start)
	p.ReportMemory()
	p.ReportDisk(dir)
	p.CheckRestored(f.state.Summary().Claims)
	f.saved.Close()
}
