package parallel

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestDoVisitsEachIndexOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, size := rapid.IntRange(0, 1000).Draw(t, "n"), rapid.IntRange(1, 100).Draw(t, "size")
		visits := make([]int, n)
		Do(n, size, func(lo, hi int) {
			for i := lo; i < min(hi, lo+size); i++ {
				visits[i]++
			}
		})
		if i := slices.IndexFunc(visits, func(count int) bool { return count != 1 }); i >= 0 {
			t.Fatalf("index %d had %d visits", i, visits[i])
		}
	})
}

// A checker must name the same fault on every run, whichever core finds one first.
func TestRangesReturnsTheLowestFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.IntRange(0, 999).Draw(t, "first failure")
		err := Ranges(1000, 1, func(i, _ int) error {
			if i < first {
				return nil
			}
			return fmt.Errorf("%d", i)
		})
		if err == nil || err.Error() != fmt.Sprint(first) {
			t.Fatalf("got %v", err)
		}
	})
}
