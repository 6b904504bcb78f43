package shuffle

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group"
)

// roundTrip mixes twice, verifies, decrypts, and compares the votes.
func roundTrip(t testing.TB, g group.Group, count, width, rows int) {
	p := newPoll(t, g, count, width)
	first := p.mix(0, rows, p.ballots, nil)
	second := p.mix(1, DefaultRows(count, width), first.output, nil)
	if err := p.VerifyChain(t.Context(), p.list(p.ballots), []Link{p.link(first), p.link(second)}, Work{}); err != nil {
		t.Fatalf("%d ballots of width %d in %d rows: %v", count, width, rows, err)
	}
	votes := must(p.open(second.output))
	if !slices.Equal(sortedRows(votes, p.ShareSize()), sortedRows(p.plaintexts, p.ShareSize())) {
		t.Fatalf("%d ballots of width %d in %d rows: the votes changed", count, width, rows)
	}
	if count > 20 && bytes.Equal(votes, p.plaintexts) {
		t.Fatal("the order did not change")
	}
}

func TestEverySizeEndsCleanly(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3, 7, 101} {
		roundTrip(t, group.Ristretto255(), count, 1, DefaultRows(count, 1))
	}
}

func TestAnyShape(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		roundTrip(t, group.TestSmall(), rapid.IntRange(0, 100).Draw(r, "count"),
			rapid.IntRange(1, 5).Draw(r, "width"), rapid.IntRange(1, MaxRows).Draw(r, "rows"))
	})
}

func TestListsOfManyChunksAndBlocks(t *testing.T) {
	roundTrip(t, group.TestSmall(), 2*termBlock+11, 1, 2)
	roundTrip(t, group.TestSmall(), 1100, 256, 3)
	roundTrip(t, group.Ristretto255(), 3, 256, 1)
}
