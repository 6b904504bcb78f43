package admission_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// overloaded returns a handler that serves 100 claims a second, and gets 300 from slot 100 on until calm is called.
func overloaded(t *testing.T) (d *countedHandler, calm func()) {
	t.Helper()
	d = newHandler(t, rate.NewLimiter(100, 1).Wait)
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for slot := 100; wait.Sleep(ctx, time.Second/300); slot++ {
			wg.Go(func() { d.sendAfter(t.Context(), slot, time.Second) })
		}
	})
	time.Sleep(30 * time.Second)
	return d, func() {
		cancel()
		wg.Wait()
	}
}

// sendAfter sends a claim whose device says that it has waited, and returns the status.
func (d *countedHandler) sendAfter(ctx context.Context, slot int, waited time.Duration) int {
	w := httptest.NewRecorder()
	d.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint("/claim?waited=", waited.Milliseconds()), bytes.NewReader(d.claim(slot))))
	return w.Code
}

func TestAWaitElsewhereCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, calm := overloaded(t)
		defer calm()
		if status := d.sendAfter(t.Context(), 1, 0); status != http.StatusServiceUnavailable {
			t.Errorf("a newcomer got %d while others waited", status)
		}
		if status := d.sendAfter(t.Context(), 2, time.Hour); status != http.StatusOK {
			t.Errorf("after an hour's wait a member got %d", status)
		}
		if status := d.sendAfter(t.Context(), 3, -time.Second); status != http.StatusBadRequest {
			t.Errorf("a wait of less than nothing got %d", status)
		}
	})
}

func TestAClaimLeavesTheLineWithItsMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		d := newHandler(t, func(context.Context) error {
			<-release
			return nil
		})
		const stuck = 200
		for slot := range stuck {
			go d.sendClaim(slot)
		}
		time.Sleep(2 * hedge.AnswerTime)
		ctx, leave := context.WithTimeout(t.Context(), hedge.PlaceTime/2)
		defer leave()
		d.sendAfter(ctx, stuck, 0)
		close(release)
		time.Sleep(time.Second)
		if d.calls.Load() != stuck {
			t.Errorf("the work ran %d times", d.calls.Load())
		}
	})
}
