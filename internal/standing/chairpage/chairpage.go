// Package chairpage serves a meeting's pages on the officer's desk: the chair's, the hall's screen and the minutes.
//
// It signs nobody in. Whoever mounts it must admit only the chair, except to the requests for which IsPublic is true.
// Those change nothing, and show only what the groups' servers show to anyone.
package chairpage

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/standing/chair"
	"hustings/internal/util/wait"
	"hustings/web"
)

const (
	// hold is the longest that a request for the state waits for a change.
	hold = 20 * time.Second
	// patience is how long an order waits for the groups. Each can be given again.
	patience = 30 * time.Second
)

var errSlow = errors.New("the servers have not answered in time, and it is safe to try again")

// IsPublic reports whether a request is one of the hall's screen, or for the minutes.
func IsPublic(r *http.Request) bool {
	return r.Method == http.MethodGet && slices.Contains([]string{"/screen", "/state", "/minutes"}, r.URL.Path)
}

type server struct {
	chair *chair.Chair

	// mu guards the encoding of the latest state, which is made once however many ask.
	mu      sync.Mutex
	until   <-chan struct{}
	encoded []byte
	tag     string
}

// New returns the handler. Its pages use relative URLs, so it can be mounted below any path that ends in a slash.
func New(c *chair.Chair) http.Handler {
	s, routes := &server{chair: c}, http.NewServeMux()
	routes.Handle("GET /{$}", page("chair.html"))
	routes.Handle("GET /screen", page("screen.html"))
	routes.HandleFunc("GET /state", s.serveState)
	routes.HandleFunc("GET /minutes", s.serveMinutes)
	routes.Handle("POST /prepare", order(s.writing(c.Prepare)))
	routes.Handle("POST /put", order(s.writing(c.Put)))
	routes.Handle("POST /close", order(func(ctx context.Context, o orders) error {
		if o.Seconds == 0 {
			return c.Close(ctx, o.Number, 0)
		}
		return c.CountDown(ctx, o.Number, time.Duration(o.Seconds)*time.Second)
	}))
	routes.Handle("POST /keep-open", order(func(ctx context.Context, o orders) error { return c.KeepOpen(ctx, o.Number) }))
	routes.Handle("POST /void", order(func(ctx context.Context, o orders) error { return c.Void(ctx, o.Number, o.Reason) }))
	routes.Handle("POST /omit", order(func(ctx context.Context, o orders) error { return c.Omit(ctx, o.Group) }))
	routes.Handle("POST /include", order(func(ctx context.Context, o orders) error { return c.Include(ctx, o.Group) }))
	routes.Handle("POST /adjourn", order(func(ctx context.Context, _ orders) error { return c.Adjourn(ctx) }))
	return routes
}

func page(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		content, err := web.File(name)
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		w.Header().Set("Content-Security-Policy", "connect-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = w.Write(content) // Only a browser that has left can fail this.
	}
}

// state returns the meeting as JSON, a tag that differs whenever that does, and a channel that is closed once it may be out of date.
func (s *server) state() (encoded []byte, tag string, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state, changed := s.chair.State.Watch()
	if changed != s.until {
		s.encoded, _ = json.Marshal(viewOf(s.chair.Meeting(), state)) // Every field can be marshalled.
		s.until, s.tag = changed, fmt.Sprintf("%.12x", sha256.Sum256(s.encoded))
	}
	return s.encoded, s.tag, changed
}

func (s *server) serveState(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), hold)
	defer cancel()
	encoded, tag, changed := s.state()
	for tag == r.URL.Query().Get("after") && wait.For(ctx, changed) {
		encoded, tag, changed = s.state()
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Hustings-State", tag)
	w.Header().Set("Hustings-Time", fmt.Sprint(time.Now().UnixMilli()))
	_, _ = w.Write(encoded) // Only a browser that has left can fail this.
}

// orders has the fields of every order. Each reads those that it needs.
type orders struct {
	Questions []question `json:"questions"`
	Number    int        `json:"number"`
	Seconds   uint8      `json:"seconds"`
	Reason    string     `json:"reason"`
	Group     string     `json:"group"`
}

func order(obey func(context.Context, orders) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var o orders
		if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		// A reload of the page must not leave an order half done.
		ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(r.Context()), patience, errSlow)
		defer cancel()
		if err := obey(ctx, o); err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		}
	}
}

// writing makes an order of a step that takes the contests of some questions, or of the round with a number.
func (s *server) writing(step func(context.Context, []election.Contest) (int, error)) func(context.Context, orders) error {
	return func(ctx context.Context, o orders) (err error) {
		contests := s.chair.State.Load().Round(o.Number).Contests
		if o.Number == 0 {
			contests, err = contestsOf(o.Questions, &s.chair.Meeting().Manifest)
		}
		if err == nil {
			_, err = step(ctx, contests)
		}
		return err
	}
}
