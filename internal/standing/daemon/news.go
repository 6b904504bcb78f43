package daemon

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"hustings/internal/server/overload"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/util/wait"
)

// sharedNews asks an issuer once for all the devices that wait for the same news of a meeting.
// A waiting device then costs this server its own connection alone, and the issuer nothing.
type sharedNews struct {
	issuer http.RoundTripper

	mu sync.Mutex
	// asked holds the questions that are under way, by their query.
	asked map[string]*question
}

// A question ends when its last device leaves, so questions hold no more than the requests that the listener bounds.
type question struct {
	devices int
	cancel  context.CancelFunc
	// answer is set when done closes, unless the issuer gave none.
	done   chan struct{}
	answer *http.Response
	body   []byte
	// answered counts the devices that were waiting then, and timedOut says that the issuer had no news within its time.
	answered int
	timedOut bool
}

func (s *sharedNews) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	held, cancel := context.WithTimeout(r.Context(), meetingapi.Hold)
	defer cancel()
	q := s.await(r.Context(), r.URL.RawQuery)
	// With nothing new, a device waits out its own time. Otherwise the whole hall would come back at one moment, and turn to a second issuer at one moment.
	if q != nil && q.timedOut {
		q = cmp.Or(s.await(held, r.URL.RawQuery), q)
	}
	if q == nil {
		return
	}
	if q.answer == nil {
		giveNoAnswer(w, r, nil)
	}
	for name, values := range q.answer.Header {
		w.Header()[name] = values
	}
	w.WriteHeader(q.answer.StatusCode)
	_, _ = w.Write(q.body) // A device that has gone will ask again.
}

// await returns a question that has ended, or nil if ctx ends first. The request is charged for its share of the answer.
func (s *sharedNews) await(ctx context.Context, query string) *question {
	q := s.join(query)
	defer s.leave(query, q)
	if !wait.For(ctx, q.done) {
		return nil
	}
	overload.Charge(ctx, len(q.body)/q.answered)
	return q
}

func (s *sharedNews) join(query string) *question {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.asked[query]
	if q == nil {
		ctx, cancel := context.WithCancel(context.Background())
		q = &question{cancel: cancel, done: make(chan struct{})}
		s.asked[query] = q
		go func() {
			began := time.Now()
			answer, body, err := s.ask(ctx, query) //nolint:bodyclose // ask has closed it.
			if err == nil {                        // The devices of an issuer that fails turn to another.
				q.answer, q.body, q.timedOut = answer, body, time.Since(began) >= meetingapi.Hold
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.forget(query, q)
			q.answered = max(q.devices, 1)
			close(q.done)
		}()
	}
	q.devices++
	return q
}

func (s *sharedNews) leave(query string, q *question) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q.devices--
	if q.devices == 0 {
		q.cancel()
		s.forget(query, q)
	}
}

// forget needs the lock.
func (s *sharedNews) forget(query string, q *question) {
	if s.asked[query] == q {
		delete(s.asked, query)
	}
}

func (s *sharedNews) ask(ctx context.Context, query string) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node"+meetingapi.Path+"?"+query, nil)
	if err != nil {
		return nil, nil, err
	}
	answer, err := s.issuer.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return answer, body, err
}
