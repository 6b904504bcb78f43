package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitIsLongOnlyWhileTheRestLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rest Rest
		sleeps := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			if !rest.Sleep(t.Context(), time.Second, time.Minute) || time.Since(began) != want {
				t.Errorf("it slept for %v, not %v", time.Since(began), want)
			}
		}
		sleeps(time.Second)
		rest.Set(true)
		sleeps(time.Minute)
		time.AfterFunc(2500*time.Millisecond, func() { rest.Set(false) })
		sleeps(3 * time.Second)
	})
}
