package daemon

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/transport/meetingapi"
)

// heldIssuer answers each question with its own query, when the test says so.
type heldIssuer struct {
	mu   sync.Mutex
	open map[string]int
	news chan struct{}
}

func (h *heldIssuer) count(query string, change int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open[query] += change
	return h.open[query]
}

func (h *heldIssuer) RoundTrip(r *http.Request) (*http.Response, error) {
	h.count(r.URL.RawQuery, 1)
	defer h.count(r.URL.RawQuery, -1)
	select {
	case <-h.news:
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(r.URL.RawQuery))}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

// Devices come, leave and get answers at random. The issuer has one question for each query that somebody waits on, and no other.
func TestWaitingDevicesShareOneQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, issuer := rand.New(rand.NewPCG(3, 4)), &heldIssuer{open: map[string]int{}, news: make(chan struct{})}
		s, waiting := &sharedNews{issuer: issuer, asked: map[string]*question{}}, &heldIssuer{open: map[string]int{}}
		var leaves []context.CancelFunc
		for range 2000 {
			switch step := random.IntN(8); {
			case step == 0:
				select {
				case issuer.news <- struct{}{}:
				default:
				}
			case step < 4 && len(leaves) > 0:
				leaves[max(0, len(leaves)-1-random.IntN(6))]()
			default:
				ctx, leave := context.WithCancel(t.Context())
				query := strconv.Itoa(random.IntN(3))
				leaves = append(leaves, leave)
				waiting.count(query, 1)
				go func() {
					defer waiting.count(query, -1)
					w := httptest.NewRecorder()
					s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/?"+query, nil))
					if ctx.Err() == nil && w.Body.String() != query {
						t.Errorf("the query %s got %q", query, w.Body)
					}
				}()
			}
			synctest.Wait()
			for _, query := range []string{"0", "1", "2"} {
				if devices, questions := waiting.count(query, 0), issuer.count(query, 0); questions != min(devices, 1) {
					t.Fatalf("%d devices wait on %d questions", devices, questions)
				}
			}
		}
	})
}

// A device that joins late is not sent away when the question times out, and still hears of news at once.
func TestEachDeviceWaitsOutItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := &heldIssuer{open: map[string]int{}, news: make(chan struct{})}
		s, began := &sharedNews{issuer: issuer, asked: map[string]*question{}}, time.Now()
		var devices sync.WaitGroup
		const news = meetingapi.Hold + 5*time.Second
		for comes, leaves := range map[time.Duration]time.Duration{0: meetingapi.Hold, 3 * time.Second: meetingapi.Hold + 3*time.Second, 8 * time.Second: news} {
			devices.Go(func() {
				time.Sleep(comes)
				w := httptest.NewRecorder()
				s.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?1", nil))
				if time.Since(began) != leaves || w.Body.String() != "1" {
					t.Errorf("a device that came at %v got %q at %v", comes, w.Body, time.Since(began))
				}
			})
		}
		for _, at := range []time.Duration{meetingapi.Hold, news} {
			time.Sleep(time.Until(began.Add(at)))
			issuer.news <- struct{}{}
		}
		devices.Wait()
	})
}
