package hedge

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowNodeCostsOneDelayAndIsThenPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(3, 100*time.Millisecond, time.Second)
		try := func(node int) (int, error) {
			if node == 0 {
				time.Sleep(time.Minute)
			}
			return node, nil
		}
		for _, want := range []time.Duration{100 * time.Millisecond, 0} {
			start := time.Now()
			if _, node, err := Do(t.Context(), pool, 0, try); node == 0 || err != nil || time.Since(start) != want {
				t.Errorf("node %d, %v, after %v; want another node after %v", node, err, time.Since(start), want)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestEveryNodeIsAskedOnceBeforeFailing(t *testing.T) {
	errs := []error{errors.New("a"), errors.New("b"), errors.New("c"), errors.New("a")}
	_, _, err := Do(t.Context(), NewPool(4, time.Hour, time.Hour), 2, func(node int) (int, error) { return 0, errs[node] })
	if err == nil || err.Error() != "a\nb\nc" {
		t.Fatalf("got %v", err)
	}
}
