//go:build unix

package mixer

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/util/parallel"
)

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// mortal keeps no step that ends after the process is taken for dead.
type mortal struct {
	steps
	life context.Context
}

func (m mortal) Put(name string, data []byte) {
	if m.life.Err() == nil {
		m.steps.Put(name, data)
	}
}

// BenchmarkResume stops a shuffle and a proof of a million ballots at 90%, and
// goes on as a new process would, from the seed and the steps on disk. As shares of
// the whole stage's CPU time, it reports how much the two runs add up to beyond it,
// and what a run costs that finds every step stored.
func BenchmarkResume(b *testing.B) {
	const ballots, stopAt = 1_000_000, 0.9
	g := group.Ristretto255()
	key := schnorr.Publics(g, []group.Scalar{group.RandomScalar()})
	newParams := func() *shuffle.Params {
		params, err := shuffle.NewBoxes(g, [32]byte{}, 2, [][]group.Element{key})
		if err != nil {
			b.Fatal(err)
		}
		return params[0]
	}
	restart := func() *shuffler.Shuffler { return shuffler.New(newParams(), [32]byte{1}, ballots) }
	statement := shuffle.Statement{Count: ballots, Rows: newParams().DefaultRows(ballots)}
	rows := make([]byte, ballots*64)
	parallel.Do(2*ballots, 4096, func(lo, hi int) {
		uniform, points := make([]byte, (hi-lo)*64), g.NewPoints(hi-lo)
		rand.Read(uniform)
		g.FromUniform(points, uniform)
		g.Encode(rows[lo*32:hi*32], points)
	})
	var output *chunk.Memory
	stages := map[Stage]func(context.Context, lists.Work) error{
		Shuffle: func(ctx context.Context, work lists.Work) error {
			out, err := restart().Shuffle(ctx, lists.Bytes(rows, 64), ballots, work)
			if err == nil {
				output, err = chunk.Cut(out, 64)
			}
			return err
		},
		Proof: func(ctx context.Context, work lists.Work) error {
			_, err := restart().Prove(ctx, statement, lists.Bytes(output.Data, 64), work)
			return err
		},
	}
	for b.Loop() {
		for _, stage := range []Stage{Shuffle, Proof} {
			runTo := func(end float64, store steps) float64 {
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				runtime.GC()
				began := cpuSeconds()
				used := sync.OnceValue(func() float64 { return cpuSeconds() - began })
				err := stages[stage](ctx, lists.Work{Store: mortal{store, ctx}, Progress: func(fraction float64) {
					if fraction > end {
						cancel()
						used()
					}
				}})
				if err != nil && !errors.Is(err, context.Canceled) {
					b.Fatal(err)
				}
				return used()
			}
			whole, store := runTo(1, newSteps(b.TempDir(), "whole")), newSteps(b.TempDir(), "stopped")
			first, second := runTo(stopAt, store), runTo(1, store)
			b.ReportMetric(whole, string(stage)+"-cpu-s")
			b.ReportMetric(100*(first+second-whole)/whole, string(stage)+"-extra-%")
			b.ReportMetric(100*runTo(1, store)/whole, string(stage)+"-replay-%")
		}
	}
}
