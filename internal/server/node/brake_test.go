package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdIsKeptOutWhileARoleIsStuckAndLetInAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 200
		var progress, room, admitted atomic.Int64
		g := &gate{room: func(int) int { return int(room.Load()) }, brake: brake{progress: func() Progress { return Progress(progress.Load()) }}}
		var devices sync.WaitGroup
		defer devices.Wait()
		// come sends the crowd for some seconds, and returns how many got in during the last.
		come := func(p Progress, seconds int) int64 {
			progress.Store(int64(p))
			for i := range seconds * crowd {
				if i%crowd == 0 {
					admitted.Store(0)
				}
				devices.Go(func() {
					if g.admitNewcomer(t.Context()) {
						admitted.Add(1)
					}
				})
				time.Sleep(time.Second / crowd)
			}
			return admitted.Load()
		}
		room.Store(100)
		if got := come(Stuck, 5); got != crowd {
			t.Errorf("a node with time to spare let in %d of %d", got, crowd)
		}
		room.Store(0)
		come(Stuck, 1)
		room.Store(100)
		if got := come(Stuck, 10); got > 2*int64(leastRate)+2 || got < int64(leastRate) {
			t.Errorf("a node that is stuck, and was strained, lets in %d a second", got)
		}
		if got := come(Slow, 30); got != crowd {
			t.Errorf("a node that is slow while its processors are free lets in %d of %d", got, crowd)
		}
	})
}

// The role is slow whenever more than 100 devices came in the second before.
func TestABrakeFindsTheRateAtWhichARoleStaysPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, stepsPerSecond = 100, int(time.Second / brakeStep)
		passed := []int{0} // up to each step
		lastSecond := func() int { return passed[len(passed)-1] - passed[max(len(passed)-1-stepsPerSecond, 0)] }
		b := &brake{late: 5 * shortOfTime, progress: func() Progress {
			if lastSecond() > limit {
				return Slow
			}
			return Prompt
		}}
		for step := range 60 * stepsPerSecond {
			now := min(b.room(true), limit)
			for range now {
				b.count()
			}
			passed = append(passed, passed[len(passed)-1]+now)
			if time.Sleep(brakeStep); step > 10*stepsPerSecond && (lastSecond() < limit*2/3 || lastSecond() > limit*4/3) {
				t.Fatalf("after %d steps it lets in %d a second", step, lastSecond())
			}
		}
	})
}
