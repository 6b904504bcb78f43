package hedge

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestGather(t *testing.T) {
	const (
		quick, least, most = 10 * time.Millisecond, 100 * time.Millisecond, time.Second
		silent             = time.Minute
		fails              = 0
	)
	for name, c := range map[string]struct {
		plan  Plan
		takes []time.Duration
		good  []int
		// The second call knows what the first has learnt.
		first, second time.Duration
	}{
		"all well":    {Plan{First: 3, Need: 3}, []time.Duration{quick, quick, quick, quick, quick}, []int{0, 3, 4}, quick, quick},
		"two dead":    {Plan{Need: 3}, []time.Duration{fails, quick, fails, quick, quick}, []int{1, 3, 4}, quick, quick},
		"one silent":  {Plan{Need: 3}, []time.Duration{quick, silent, quick, quick, quick}, []int{0, 2, 3}, least + quick, quick},
		"two silent":  {Plan{Need: 1}, []time.Duration{silent, silent, quick}, []int{2}, 3*least + quick, quick},
		"one skipped": {Plan{Need: 1, Skip: func(n int) bool { return n == 0 }}, []time.Duration{quick, quick}, []int{1}, quick, quick},
		"too few":     {Plan{Need: 2}, []time.Duration{quick, fails}, []int{0}, quick, quick},
		"patient":     {Plan{Need: 2}, []time.Duration{silent, fails}, []int{0}, silent, silent},
		"impatient":   {Plan{Need: 2, Impatient: true}, []time.Duration{silent, fails}, nil, most, most},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := NewPool(len(c.takes), least, most)
				for _, want := range []time.Duration{c.first, c.second} {
					start := time.Now()
					good, _ := Gather(t.Context(), pool, c.plan, func(node int) (int, error) {
						if time.Sleep(c.takes[node]); c.takes[node] == fails {
							return 0, errors.New("dead")
						}
						return node, nil
					})
					if got := slices.Sorted(maps.Values(good)); !slices.Equal(got, c.good) || time.Since(start) != want {
						t.Errorf("got %v after %v, want %v after %v", got, time.Since(start), c.good, want)
					}
				}
				time.Sleep(silent) // The calls that lost their race end.
			})
		})
	}
}
