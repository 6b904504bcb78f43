package voter

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWindowFollowsTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		// load runs many rounds, and returns the most that were under way in its second half.
		load := func(takes time.Duration, settled bool) (most int) {
			const rounds = 10 * mostWindow
			var all sync.WaitGroup
			var mu sync.Mutex
			begun, ended := 0, 0
			for range rounds {
				all.Go(func() {
					leave, _ := w.enter(t.Context(), time.Now())
					mu.Lock()
					begun++
					if begun > rounds/2 {
						most = max(most, begun-ended)
					}
					mu.Unlock()
					time.Sleep(takes)
					mu.Lock()
					ended++
					mu.Unlock()
					leave(settled)
				})
			}
			all.Wait()
			return most
		}
		for _, c := range []struct {
			nodes   string
			takes   time.Duration
			settled bool
			want    int
		}{
			{"quick", quickRound / 2, true, mostWindow},
			{"slow", 2 * slowRound, true, leastWindow},
			{"quick again", quickRound / 2, true, mostWindow},
			{"failing", time.Millisecond, false, leastWindow},
		} {
			if got := load(c.takes, c.settled); got != c.want {
				t.Errorf("with %s nodes, %d rounds ran at once, want %d", c.nodes, got, c.want)
			}
		}
	})
}

func TestAVoterKeepsTheirPlaceFromRoundToRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		var all sync.WaitGroup
		defer all.Wait()
		round := func(since time.Time) {
			leave, _ := w.enter(t.Context(), since)
			time.Sleep(quickRound)
			leave(false)
		}
		for range 10 * leastWindow {
			all.Go(func() { round(time.Now()) })
		}
		synctest.Wait()
		back := time.Now()
		round(back.Add(-time.Minute))
		if took := time.Since(back); took > 2*quickRound {
			t.Errorf("the voter who began first waited %v behind the others", took)
		}
	})
}
