package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if !Sleep(ctx, time.Second) || time.Since(began) != time.Second {
			t.Fatalf("a sleep of a second failed, or took %v", time.Since(began))
		}
		if Sleep(ctx, time.Hour) || time.Since(began) != time.Minute {
			t.Fatalf("a sleep outlasted its context, until %v", time.Since(began))
		}
		if Sleep(ctx, 0) {
			t.Fatal("a sleep of no length hides that its context has ended")
		}
	})
}

func TestSignalRaisedTwiceWakesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s := NewSignal()
		s.Raise()
		s.Raise()
		if first, second := For(ctx, s), For(ctx, s); !first || second {
			t.Fatalf("the waits gave %v and %v", first, second)
		}
	})
}

func TestValueWakesEveryWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		const last = 3
		var v Value[int]
		var waiters sync.WaitGroup
		for want := range last + 2 {
			waiters.Go(func() {
				got, ok := v.Until(ctx, func(n int) bool { return n >= want })
				if ok != (want <= last) || got < min(want, last) {
					t.Errorf("waiting for %d gave %d, %v", want, got, ok)
				}
			})
		}
		for range last {
			synctest.Wait()
			v.Update(func(n int) int { return n + 1 })
		}
		waiters.Wait()
	})
}
