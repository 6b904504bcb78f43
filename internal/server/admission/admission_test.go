package admission_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// countedHandler is a handler for claims, whose work is counted.
type countedHandler struct {
	*admission.Handler[*election.Claim]
	e     *election.Election
	calls atomic.Int64
}

func newHandler(t testing.TB, work func(context.Context) error) *countedHandler {
	d := &countedHandler{e: electiontest.New(t, electiontest.Config{}).Election}
	n := node.New(&node.Identity{Election: d.e, Self: election.Party{Role: election.Issuer}}, slog.New(slog.DiscardHandler))
	_, size := d.e.ClaimSizes()
	d.Handler = admission.New(n, election.KindClaim, size, "text/plain", func(ctx context.Context, _ *election.Claim, raw []byte) ([]byte, error) {
		d.calls.Add(1)
		return raw, work(ctx)
	})
	return d
}

func succeed(context.Context) error { return nil }

func (d *countedHandler) claim(slot int) []byte {
	return d.e.Encode(&election.Claim{Slot: slot, Versions: make([]byte, 2)})
}

// datedClaim is as long as a claim can be.
func (d *countedHandler) datedClaim() []byte {
	return d.e.Encode(&election.Claim{Versions: make([]byte, 2), ClaimTerms: election.ClaimTerms{Deadline: d.e.Closes, Stamp: new(election.Stamp)}})
}

func (d *countedHandler) send(ctx context.Context, body io.Reader) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	d.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/claim", body))
	return w
}

func (d *countedHandler) sendClaim(slot int) *httptest.ResponseRecorder {
	return d.send(context.Background(), bytes.NewReader(d.claim(slot)))
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestBadBodiesNeverReachTheWork(t *testing.T) {
	d := newHandler(t, succeed)
	good := d.claim(1)
	for name, c := range map[string]struct {
		body   io.Reader
		status int
	}{
		"empty":        {nil, http.StatusBadRequest},
		"short":        {bytes.NewReader(good[:len(good)-1]), http.StatusBadRequest},
		"another kind": {bytes.NewReader(append([]byte{byte(election.KindBallot)}, good[1:]...)), http.StatusBadRequest},
		"long":         {bytes.NewReader(append(d.datedClaim(), 0)), http.StatusRequestEntityTooLarge},
		"endless":      {endless{}, http.StatusRequestEntityTooLarge},
	} {
		if w := d.send(t.Context(), c.body); w.Code != c.status || !strings.Contains(w.Body.String(), "claim") {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
	if d.calls.Load() != 0 {
		t.Error("the work ran")
	}
}

func TestCopiesShareOnePieceOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		d := newHandler(t, func(ctx context.Context) error {
			<-release
			return ctx.Err()
		})
		// The voter whose request began the work leaves.
		ctx, leave := context.WithCancel(t.Context())
		go d.send(ctx, bytes.NewReader(d.claim(1)))
		synctest.Wait()
		leave()
		var wg sync.WaitGroup
		for range 50 {
			wg.Go(func() {
				if w := d.sendClaim(1); !bytes.Equal(w.Body.Bytes(), d.claim(1)) {
					t.Errorf("got %d %s", w.Code, w.Body)
				}
			})
		}
		synctest.Wait()
		close(release)
		wg.Wait()
		d.sendClaim(1)
		if d.calls.Load() != 1 {
			t.Errorf("the work ran %d times", d.calls.Load())
		}
	})
}

func TestOnlyFinalAnswersAreRemembered(t *testing.T) {
	taken := &boardapi.TakenError{Earlier: &record.Receipt{Entry: []byte{byte(election.KindClaim)}}}
	for err, want := range map[error]int64{taken: 1, &election.Refusal{Reason: election.TooEarly}: 2, errors.New("no board"): 2} {
		d := newHandler(t, func(context.Context) error { return err })
		if first, second := d.sendClaim(1), d.sendClaim(1); first.Code != second.Code || d.calls.Load() != want {
			t.Errorf("%T: the work ran %d times, want %d", err, d.calls.Load(), want)
		}
	}
}

func TestMemoryOfAnswersIsBounded(t *testing.T) {
	d := newHandler(t, succeed)
	for slot := range 3 * admission.Limit {
		d.sendClaim(slot)
	}
	d.sendClaim(0)
	if d.calls.Load() != 3*admission.Limit+1 {
		t.Error("the oldest answer is still held")
	}
}

func TestOverloadIsShedAndStuckWorkEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		stuck.Store(true)
		d := newHandler(t, func(ctx context.Context) error {
			if stuck.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		var wg sync.WaitGroup
		for slot := range admission.Limit {
			wg.Go(func() { d.sendClaim(slot) })
		}
		synctest.Wait()
		if w := d.sendClaim(admission.Limit); w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" || d.calls.Load() != admission.Limit {
			t.Errorf("past the limit: %d %s", w.Code, w.Body)
		}
		if !d.Crowd().Overloaded {
			t.Error("a node that turns voters away is healthy")
		}
		wg.Wait()
		stuck.Store(false)
		if w := d.sendClaim(0); w.Code != http.StatusOK {
			t.Errorf("after the overload: %d %s", w.Code, w.Body)
		}
	})
}

// The work stands for a board that saves 200 entries a second, in order, including those that nobody waits for any more.
func TestANodeUnderACrowdTakesOnlyWhatItCanFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, crowd = 200, 600 // a second
		var mu sync.Mutex
		free := time.Now().Add(10 * time.Second) // An outage comes first.
		d := newHandler(t, func(ctx context.Context) error {
			mu.Lock()
			turn := max(time.Until(free), 0) + time.Second/limit
			free = time.Now().Add(turn)
			mu.Unlock()
			wait.Sleep(ctx, turn)
			return ctx.Err()
		})
		var served atomic.Int64
		var wg sync.WaitGroup
		defer wg.Wait()
		for slot := range 30 * crowd {
			time.Sleep(time.Second / crowd)
			if slot == 25*crowd {
				served.Store(0)
			}
			wg.Go(func() {
				if began := time.Now(); d.sendClaim(slot).Code == http.StatusOK && time.Since(began) < 3*time.Second {
					served.Add(1)
				}
			})
		}
		if got := served.Load() / 5; got < limit*9/10 {
			t.Errorf("%d voters a second were served in good time, and the board could serve %d", got, limit)
		}
	})
}

// The node serves 200 a second, and 600 newcomers keep coming. Those of one second try once more, half a minute later, and say how long they have waited.
func TestThoseWhoWereTurnedAwayGoBeforeNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, crowd = 200, 600
		board := rate.NewLimiter(limit, 1)
		d := newHandler(t, board.Wait)
		var again atomic.Int64
		var wg sync.WaitGroup
		for slot := range 45 * crowd {
			time.Sleep(time.Second / crowd)
			wg.Go(func() {
				if d.sendClaim(slot).Code == http.StatusOK || slot/crowd != 10 {
					return
				}
				time.Sleep(30 * time.Second)
				if d.sendAfter(t.Context(), slot, 30*time.Second) != http.StatusOK {
					again.Add(1)
				}
			})
		}
		wg.Wait()
		if again.Load() > 0 {
			t.Errorf("%d members were turned away again, while newcomers were served", again.Load())
		}
	})
}

func TestSlowAnswersAreToldApartFromNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := make(chan error)
		d := newHandler(t, func(context.Context) error { return <-outcomes })
		for slot, step := range []struct {
			takes          time.Duration
			outcome        error
			slow, unserved bool
		}{
			{time.Second, &election.Refusal{Reason: election.Forged}, false, false},
			{5 * time.Second, &election.Refusal{Reason: election.TooLate}, true, false},
			{5 * time.Second, nil, true, false},
			{5 * time.Second, context.DeadlineExceeded, true, true},
			{5 * time.Second, &election.Refusal{Reason: election.Forged}, true, true},
			{2 * time.Second, nil, false, false},
		} {
			go d.sendClaim(slot)
			time.Sleep(step.takes)
			outcomes <- step.outcome
			synctest.Wait()
			if c := d.Crowd(); c.Slow != step.slow || c.Unserved != step.unserved || c.Overloaded {
				t.Errorf("step %d: %+v", slot, c)
			}
		}
	})
}

func TestAPanicFreesItsPlace(t *testing.T) {
	var broken atomic.Bool
	d := newHandler(t, func(context.Context) error {
		if broken.CompareAndSwap(false, true) {
			panic("a bug")
		}
		return nil
	})
	func() {
		defer func() { _ = recover() }()
		d.sendClaim(1)
	}()
	if w := d.sendClaim(1); w.Code != http.StatusOK {
		t.Errorf("after a panic: %d %s", w.Code, w.Body)
	}
}

func FuzzVoterRequest(f *testing.F) {
	d := newHandler(f, succeed)
	f.Add(d.claim(7))
	f.Add(d.datedClaim())
	f.Fuzz(func(t *testing.T, body []byte) {
		entry, _ := d.e.Parse(body)
		_, valid := entry.(*election.Claim)
		if w := d.send(t.Context(), bytes.NewReader(body)); valid != (w.Code == http.StatusOK) {
			t.Fatalf("valid = %v, but got %d %s", valid, w.Code, w.Body)
		}
	})
}

// Latecomers are refused at once, which says nothing of how many members the node can serve, or how soon.
func TestLatecomersLeaveTheWindowAsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusal error
		d := newHandler(t, func(context.Context) error {
			if refusal == nil {
				time.Sleep(time.Second)
			}
			return refusal
		})
		d.sendClaim(0)
		before := d.Window()
		refusal = &election.Refusal{Reason: election.TooLate}
		for slot := range 100 {
			d.sendClaim(1 + slot)
		}
		if after := d.Window(); after != before {
			t.Errorf("the window went from %+v to %+v", before, after)
		}
	})
}
