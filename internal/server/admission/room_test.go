package admission_test

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/server/admission"
	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// proxy is the connection of every request in these tests.
var proxy overload.Connection

// A crowdModel is a node that answers limit claims a second, each after at least latency.
type crowdModel struct {
	limit   int
	latency time.Duration
	// reaction is the time from a device's turn to its claim. Of each 1+idlers who wait, only one claims.
	reaction time.Duration
	idlers   int
}

// run has ten times the limit arrive, and returns the claims that were answered in good time in each of some spans of 10 s.
func (m crowdModel) run(t *testing.T, spans int) []atomic.Int64 {
	capacity := rate.NewLimiter(rate.Limit(m.limit), 1)
	h := newHandler(t, func(ctx context.Context) error {
		time.Sleep(m.latency)
		return capacity.Wait(ctx)
	})
	room := h.NewRoom(h.Window)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(spans)*10*time.Second)
	defer cancel()
	var running sync.WaitGroup
	running.Go(func() { _ = room.Run(ctx) })
	began := time.Now()
	served := make([]atomic.Int64, spans+1)
	for slot := 0; wait.Sleep(ctx, time.Second/time.Duration(10*m.limit)); slot++ {
		if room.Full() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		running.Go(func() {
			if !room.Admit(proxy, 0) && !room.Wait(ctx, proxy, 0) || slot%(1+m.idlers) != 0 {
				return
			}
			time.Sleep(m.reaction)
			sent := time.Now()
			if h.send(t.Context(), bytes.NewReader(h.claim(slot))).Code == http.StatusOK && (time.Since(sent) < hedge.AnswerTime || sent.Sub(began) < hedge.WorkTime) {
				served[time.Since(began)/(10*time.Second)].Add(1)
			}
		})
	}
	if crowd := room.With(h.Crowd()); !crowd.Slow {
		t.Error("a room with a standing line calls itself well")
	}
	running.Wait()
	return served[:spans]
}

// Nothing tells the window how quick the node is, or how far away its devices are.
func TestServiceHoldsUnderTenTimesTheLimit(t *testing.T) {
	const ms = time.Millisecond
	for name, m := range map[string]crowdModel{
		"a small node":     {limit: 30, latency: 50 * ms, reaction: 20 * ms},
		"a large node":     {limit: 300, latency: 50 * ms, reaction: 20 * ms},
		"slow disks":       {limit: 100, latency: 700 * ms, reaction: 20 * ms},
		"far-off phones":   {limit: 100, latency: 100 * ms, reaction: 600 * ms},
		"many never claim": {limit: 100, latency: 100 * ms, reaction: 20 * ms, idlers: 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				served := m.run(t, 3)
				for i := range served {
					if count := served[i].Load(); count < int64(9*m.limit) {
						t.Errorf("span %d served %d of %d", i, count, 10*m.limit)
					}
				}
			})
		})
	}
}

// The second has waited longest, at another front.
func TestTheLongestWaitGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := newHandler(t, succeed).NewRoom(func() admission.Window { return admission.Window{Used: 3, Size: 4} })
		called := make(chan time.Duration)
		for _, waited := range []time.Duration{time.Second, time.Minute, 0} {
			go func() {
				room.Wait(t.Context(), proxy, waited)
				called <- waited
			}()
		}
		synctest.Wait()
		go func() { _ = room.Run(t.Context()) }()
		order := []time.Duration{<-called, <-called, <-called}
		if !slices.Equal(order, []time.Duration{time.Minute, time.Second, 0}) {
			t.Errorf("the order was %v", order)
		}
	})
}

// The window is empty, and would otherwise call ever more.
func TestClaimsSlowDownWhileBallotsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := newHandler(t, succeed).NewRoom(func() admission.Window {
			return admission.Window{Size: 216, Prompt: true, PerSecond: 100, Cutback: 70}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var called atomic.Int64
		var waiting sync.WaitGroup
		for range 1000 {
			waiting.Go(func() {
				if room.Admit(proxy, 0) || room.Wait(ctx, proxy, 0) {
					called.Add(1)
				}
			})
		}
		waiting.Go(func() { _ = room.Run(ctx) })
		waiting.Wait()
		if count := called.Load(); count < 290 || count > 300 {
			t.Errorf("%d were called in 10 s", count)
		}
	})
}

// The front serves 50 a second.
func TestALongerLineWantsFewerNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := newHandler(t, succeed).NewRoom(func() admission.Window { return admission.Window{Size: 100} })
		if room.Wanted() < 1e6 {
			t.Errorf("an empty room wants only %v a second", room.Wanted())
		}
		for quarter, want := range []int{150, 50, 16, 0, 0} {
			for range 25 {
				go room.Wait(t.Context(), proxy, 0)
			}
			synctest.Wait()
			if int(room.Wanted()) != want {
				t.Errorf("with %d in line it wants %v a second, not %d", 25*(quarter+1), room.Wanted(), want)
			}
		}
	})
}

// A line has run empty, at a front that served 100 a second. Those who have been let in may just be slow.
func TestAnEmptiedLineRefillsStepByStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var size atomic.Int64
		size.Store(200)
		room := newHandler(t, succeed).NewRoom(func() admission.Window { return admission.Window{Size: int(size.Load())} })
		go func() { _ = room.Run(t.Context()) }() // It never fails.
		var line sync.WaitGroup
		for range 100 {
			line.Go(func() { room.Wait(t.Context(), proxy, 0) })
		}
		line.Wait()
		size.Store(16)
		for _, least := range []float64{150, 300, 600, 1200} {
			wanted := room.Wanted()
			if wanted < least || wanted > 1.2*least {
				t.Errorf("it wants %.0f newcomers a second, and should want about %.0f", wanted, least)
			}
			time.Sleep(hedge.AnswerTime)
		}
	})
}

// Claims take 3 s and keep coming, so they alone fill the window.
func TestClaimsThatAskNoTurnDoNotOvertake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newHandler(t, func(context.Context) error {
			time.Sleep(3 * time.Second)
			return nil
		})
		room := d.NewRoom(d.Window)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { _ = room.Run(ctx) })
		running.Go(func() {
			for slot := 0; wait.Sleep(ctx, time.Second/30); slot++ {
				running.Go(func() { d.sendClaim(slot) })
			}
		})
		time.Sleep(20 * time.Second)
		held, release := context.WithTimeout(ctx, hedge.HoldTime)
		defer release()
		if !room.Wait(held, proxy, 0) {
			t.Error("only claims that came later were served")
		}
	})
}

// The room calls one member, and then stands still with a later one in line. The claims state no wait, as in the fifth release.
func TestAClaimKeepsThePlaceOfItsTurn(t *testing.T) {
	for delay, want := range map[time.Duration]int{time.Second: http.StatusOK, hedge.RoundTime + time.Second: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			d := newHandler(t, succeed)
			var used atomic.Int64
			room := d.NewRoom(func() admission.Window { return admission.Window{Used: 3 + int(used.Load()), Size: 4} })
			go room.Wait(t.Context(), proxy, time.Second)
			go func() { _ = room.Run(t.Context()) }() // It never fails.
			room.Wait(t.Context(), proxy, time.Minute)
			used.Store(1)
			time.Sleep(delay)
			if status := d.sendClaim(1).Code; status != want {
				t.Errorf("a claim that came %v after its turn got %d", delay, status)
			}
			if status := d.sendClaim(2).Code; status != http.StatusServiceUnavailable {
				t.Errorf("a second claim on one turn got %d", status)
			}
		})
	}
}
