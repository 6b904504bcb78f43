package audit_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

var (
	benchBallots = flag.Int("ballots", 20_000, "the number of ballots in the benchmark's record")
	benchRecord  = flag.String("record", "", "a folder in which the benchmark keeps its record, or finds it")
)

// BenchmarkVerify checks a production record with seven mixers, from a folder.
func BenchmarkVerify(b *testing.B) {
	dir := *benchRecord
	if dir == "" {
		dir = b.TempDir()
	}
	if found, _ := os.ReadDir(dir); len(found) == 0 {
		if err := largeRecord(b, *benchBallots).Save(dir); err != nil {
			b.Fatal(err)
		}
	}
	ballots := 0
	for b.Loop() {
		r, err := audit.Verify(b.Context(), dir, audit.Options{})
		if err != nil {
			b.Fatal(err)
		}
		ballots += r.Ballots
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(ballots), "µs/ballot")
}

func largeRecord(b *testing.B, n int) files {
	const candidates, votesAtOnce = 24, 1 << 16
	p := electiontest.New(b, electiontest.Config{
		Suite: election.Production, Members: n, Mixers: 7,
		Issuers: 1, // Faster to make, and the same to check.
		Contests: []count.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 9, Candidates: candidates},
			{ID: "audit", Rule: count.Approval, Seats: 3, Candidates: 7},
			{ID: "merger", Rule: count.Motion},
		},
	})
	p.Open()
	random := rand.New(rand.NewPCG(1, 2))
	for ; n > 0; n -= votesAtOnce {
		votes := make([]count.Marks, min(n, votesAtOnce))
		for i := range votes {
			ranking := random.Perm(candidates)[:1+random.IntN(11)]
			for j := range ranking {
				ranking[j]++
			}
			votes[i] = count.Marks{ranking, {1 + random.IntN(7)}, {1 + random.IntN(3)}}
		}
		p.Vote(votes...)
	}
	p.Close()
	p.Finish()
	return p.Files()
}
