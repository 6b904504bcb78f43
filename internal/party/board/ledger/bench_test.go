package ledger_test

import (
	"slices"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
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
