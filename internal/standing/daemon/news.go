package daemon

import (
	"context"
	"io"
	"net/http"
	"sync"

	"hustings/internal/server/overload"
	"hustings/internal/transport/meetingapi"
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
}

func (s *sharedNews) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q := s.join(r.URL.RawQuery)
	defer s.leave(r.URL.RawQuery, q)
	select {
	case <-r.Context().Done():
		return
	case <-q.done:
	}
	if q.answer == nil {
		giveNoAnswer(w, r, nil)
	}
	s.mu.Lock()
	share := len(q.body) / q.devices
	s.mu.Unlock()
	overload.Charge(r.Context(), share)
	for name, values := range q.answer.Header {
		w.Header()[name] = values
	}
	w.WriteHeader(q.answer.StatusCode)
	_, _ = w.Write(q.body) // A device that has gone will ask again.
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
			answer, body, err := s.ask(ctx, query) //nolint:bodyclose // ask has closed it.
			if err == nil { // The devices of an issuer that fails turn to another.
				q.answer, q.body = answer, body
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.forget(query, q)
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
