package keyholder_test

import (
	"crypto/rand"
	"flag"
	"runtime"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/cputime"
)

var (
	benchBallots    = flag.Int("ballots", 200_000, "the number of ballots in BenchmarkMemory")
	benchCandidates = flag.Int("candidates", 24, "the candidates that each may rank: 24 take one element, and 340 take ten")
)

// BenchmarkMemory takes one list through a mixer's shuffle, proof, check and shares, with its chunks on disk.
// It reports each stage's processor time, and the most memory that the heap has taken. That is
// the whole process's, so run it alone, with -benchtime 1x.
func BenchmarkMemory(b *testing.B) {
	ctx := b.Context()
	go node.TuneCollector(ctx)
	contests := []count.Contest{{ID: "board", Rule: count.ScottishSTV, Seats: 2, Candidates: *benchCandidates}}
	p := electiontest.New(b, electiontest.Config{Suite: "production", Contests: contests})
	p.Open()
	p.Close()
	p.State = keyholder.WithBallots(p, *benchBallots)
	v := shuffling.Prover{View: keyholder.BareView(b, p, b.TempDir())}
	input := randomList(p, chunk.NewWriterLike(v.Store.Put, p.List(p.Boxes[0], 0, election.Hash{})))
	if err := v.Verifier.Resume([]election.Blob{input}); err != nil {
		b.Fatal(err)
	}
	mix := v.StackStatus(0).Mix
	mix.Params.Prepare(input.Rows)
	open := func(blob election.Blob) lists.List { return must(mix.OpenList(ctx, v.Store, blob)) }
	used := must(cputime.Used())
	ended := func(stage string, err error) {
		if err != nil {
			b.Fatal(err)
		}
		now := must(cputime.Used())
		b.ReportMetric((now-used).Seconds()*1e6/float64(input.Rows), stage+"-µs/ballot")
		used = now
	}
	for b.Loop() {
		task := shuffling.Task{Shuffler: shuffler.New(mix.Params, shuffling.NewSeed(), input.Rows).Within(mix.Stack.Partition), Number: 1, Shuffling: v.Statement(0, 0, input.Index)}
		output, err := v.Shuffle(ctx, task, lists.Work{})
		ended("shuffle", err)
		proof := must(v.Prove(ctx, task, output, lists.Work{}))
		ended("proof", v.Store.Keep(proof))
		completion := v.Entry(task, output.Blob, proof.Blob).(*election.Completion)
		owed := must(mix.Params.ReadObligation(ctx, mix.ShuffleStatement(v.Self, completion), open(proof.Blob)))
		ended("input", mix.Params.Weigh(ctx, open(input), lists.Work{}, owed.Input()))
		ended("output", mix.Params.Weigh(ctx, open(output.Blob), lists.Work{}, owed.Output()))
		ended("shares", v.DecryptAhead(ctx, 0, output.Blob.Index))
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-MiB")
	b.ReportMetric(float64(mix.Stack.Width()), "elements")
}

// randomList repeats a few random rows. Their number is prime, so that no two chunks share their roots.
func randomList(p *electiontest.Poll, w *chunk.Writer) election.Blob {
	const distinct = 1021
	size := p.CiphertextSize()
	uniform, rows := make([]byte, 2*distinct*size), make([]byte, distinct*size)
	points := p.Group.NewPoints(len(rows) / group.ElementSize)
	rand.Read(uniform)
	p.Group.FromUniform(points, uniform)
	p.Group.Encode(rows, points)
	for left := *benchBallots; left > 0; left -= distinct {
		must(w.Write(rows[:min(left, distinct)*size]))
	}
	return must(w.Finish())
}
