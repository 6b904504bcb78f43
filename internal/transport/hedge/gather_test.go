package hedge

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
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
		"own delays":  {Plan{Need: 1, Delay: BallotHedge, SecondDelay: SecondBallotHedge}, []time.Duration{silent, silent, quick}, []int{2}, passTime + quick, quick},
		"two at most": {Plan{Need: 1, Most: 2}, []time.Duration{silent, silent, quick}, []int{0}, silent, silent},
		"one skipped": {Plan{Need: 1, Skip: func(n int) bool { return n == 0 }}, []time.Duration{quick, quick}, []int{1}, quick, quick},
		"too few":     {Plan{Need: 2}, []time.Duration{quick, fails}, []int{0}, quick, quick},
		"enough":      {Plan{Need: 1, Enough: func(failed map[int]error) bool { return len(failed) == 2 }}, []time.Duration{fails, fails, quick}, nil, 0, 0},
		"patient":     {Plan{Need: 2}, []time.Duration{silent, fails}, []int{0}, silent, silent},
		"impatient":   {Plan{Need: 2, Impatient: true}, []time.Duration{silent, fails}, nil, most, most},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := NewPool(len(c.takes), least, most)
				pool.shuffle = func(int, func(i, j int)) {}
				for _, want := range []time.Duration{c.first, c.second} {
					start := time.Now()
					good, _ := Gather(t.Context(), pool, c.plan, func(node int) (int, error) {
						time.Sleep(c.takes[node])
						if c.takes[node] == fails {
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

// load makes calls for one answer at a steady rate, and counts the requests to each node.
func load(t *testing.T, calls int, gap time.Duration, takes ...time.Duration) []int64 {
	t.Helper()
	pool := NewPool(len(takes), 100*time.Millisecond, time.Second)
	counters := make([]atomic.Int64, len(takes))
	for range calls {
		go func() {
			_, _, err := Do(t.Context(), pool, 0, func(node int) (int, error) {
				counters[node].Add(1)
				time.Sleep(takes[node])
				return node, nil
			})
			if err != nil {
				t.Error(err)
			}
		}()
		time.Sleep(gap)
	}
	time.Sleep(2 * slices.Max(takes))
	counts := make([]int64, len(takes))
	for i := range counts {
		counts[i] = counters[i].Load()
	}
	return counts
}

func TestSlownessOfAllIsNotMultiplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 10 * maxHedging
		if counts := load(t, calls, time.Microsecond, 5*time.Second, 5*time.Second); counts[0] != calls || counts[1] != maxHedging {
			t.Errorf("requests by node: %v", counts)
		}
	})
}

func TestWhatTakesTheUsualTimeIsNotSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, takes = 500, 1300 * time.Millisecond
		if counts := load(t, calls, 200*time.Millisecond, takes, takes, takes); counts[1]+counts[2] > calls/10 {
			t.Errorf("%d calls made the requests %v", calls, counts)
		}
	})
}

func TestSilentNodeIsOnlyProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Some 11 calls start before the first hedge wins, and then one in each shunTime.
		if counts := load(t, 1000, 10*time.Millisecond, time.Minute, time.Millisecond); counts[0] < 12 || counts[0] > 17 {
			t.Errorf("requests by node: %v", counts)
		}
	})
}

func TestTheLoadOfADeadNodeIsSharedByAllTheOthers(t *testing.T) {
	const calls, nodes, dead = 4000, 5, 1
	pool, served := NewPool(nodes, time.Minute, time.Minute), make([]int, nodes)
	for range calls {
		good, _ := Gather(t.Context(), pool, Plan{First: dead, Need: 1}, func(node int) (int, error) {
			if node == dead {
				return 0, errors.New("dead")
			}
			return node, nil
		})
		for node := range good {
			served[node]++
		}
	}
	for node, n := range served {
		if node != dead && n < calls/(nodes-1)*3/4 {
			t.Errorf("the nodes served %v calls", served)
		}
	}
}
