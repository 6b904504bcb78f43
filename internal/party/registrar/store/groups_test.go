package store

import (
	"slices"
	"testing"
)

// The bytes are read as a damaged block, and then taken as the steps between postings, which must all come back from their blocks.
func FuzzGroups(f *testing.F) {
	f.Add([]byte{0, 1, 62, 1, 64, 255, 0, 3})
	f.Add([]byte{1, groupSize, 1})
	f.Add(slices.Repeat([]byte{1, 63, 200}, groupsPerBlock))
	f.Fuzz(func(t *testing.T, data []byte) {
		for rest := data; len(rest) > 0; {
			_, rest = nextGroup(0, rest)
		}
		var want, got []posting
		var last posting
		for _, step := range data {
			last += posting(step)
			want = append(want, last)
		}
		for _, b := range groupBlocks(want) {
			var g group
			for rest := b.data; len(rest) > 0; {
				g, rest = nextGroup(g.number, rest)
				for place := range uint64(groupSize) {
					if g.members>>place&1 == 1 {
						got = append(got, posting(g.number*groupSize+place))
					}
				}
			}
			if int64(g.number) != b.under {
				t.Errorf("a block that ends with %d is under %d", g.number, b.under)
			}
		}
		if !slices.Equal(got, slices.Compact(want)) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
