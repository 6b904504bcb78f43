package hedge

import (
	"testing"
	"testing/synctest"
	"time"
)

// The slow node answers before any hedge, so it never loses a race.
func TestAChoosyCallerLeavesASlowNodeAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick = 10 * time.Millisecond
		pool := NewPool(4, time.Second, time.Second)
		share := func(slow time.Duration) (calls int) {
			for i := range 400 {
				good, _ := Gather(t.Context(), pool, Plan{First: i % 4, Need: 2, Choosy: true}, func(node int) (int, error) {
					time.Sleep([]time.Duration{slow, quick, quick, quick}[node])
					return 1, nil
				})
				calls += good[0]
			}
			return calls
		}
		if calls := share(8 * quick); calls > 20 {
			t.Errorf("a slow node got %d of 400 calls", calls)
		}
		share(quick)
		if calls := share(quick); calls < 100 {
			t.Errorf("a node that is quick again got %d of 400 calls", calls)
		}
	})
}
