package keyholder

import (
	"context"
	"log/slog"
	"math"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/testkit/sizetest"
)

// BenchmarkSize takes a mixer's view through a large log, and restarts it as far as it can go without the board.
func BenchmarkSize(b *testing.B) {
	ctx, dir := b.Context(), b.TempDir()
	p := sizetest.New(b, dir)
	var (
		v     *View
		saved *savedlog.Log
	)
	start := func() error {
		v = must(Open(p.Identity(election.Mixer), dir, dir, slog.New(slog.DiscardHandler)))
		saved = savedlog.Open(v.Store.Beside(SavedLogFile), v.Identity, math.MaxInt64, p.Check)
		return v.replaySaved(ctx, saved)
	}
	p.Check(start())
	for size, entries := range p.Log() {
		applier := replay.Applier{
			State: v.State, Chunks: v.Swarm, Trusts: func(int64, election.Kind) bool { return true },
			Applied: func(index int64, c election.Checked) error {
				save(saved, c)
				return v.Verifier.Add(index, c.Entry)
			},
		}
		p.Check(applier.Run(ctx, func(_ context.Context, add func([][]byte) error) error { return add(entries) }))
		saved.Seal(p.Checkpoint(tlog.Tree{N: size}))
	}
	saved.Close()
	v = nil
	p.Begin()
	p.Time("restart", start)
	status := v.StackStatus(0)
	p.Time("generators", func() error {
		status.Mix.Params.Prepare(p.Voters)
		return nil
	})
	p.ReportMemory()
	p.ReportDisk(dir)
	p.CheckRestored(v.State.Summary().Ballots)
	saved.Close()
}
