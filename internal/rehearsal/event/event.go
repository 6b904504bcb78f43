// Package event keeps the machines of a rehearsal in step.
//
// An event has a name, a time and perhaps a note, and is announced once. The coordinator
// runs the Server, and every machine announces and awaits events through a Client. A time
// is sent as its distance from now, so the machines' clocks need not agree. Nothing here
// runs a command: each machine decides from its own files what an event means.
package event

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"hustings/internal/util/wait"
)

const (
	maxNoteSize = 16 << 20
	// pollTime ends each wait now and then, so that a dead connection is noticed.
	pollTime   = 10 * time.Second
	retryDelay = 100 * time.Millisecond
	// hostHeader names the machine that makes a request.
	hostHeader = "Hustings-Host"
)

// Event is something that has happened, or is set to.
type Event struct {
	At   time.Time
	Note json.RawMessage
}

type message struct {
	Age  time.Duration   `json:"age"`
	Note json.RawMessage `json:"note"`
}

type slot struct {
	announced chan struct{}
	once      sync.Once
	event     Event
}

// Server serves the events, and takes in files, for clients that hold its token.
type Server struct {
	token, inbox string
	slots        sync.Map
	// heard holds the time of each machine's last request.
	heard sync.Map
	mux   *http.ServeMux
	http  *http.Server
}

// NewServer returns an empty server that stores files in the folder inbox.
func NewServer(token, inbox string) *Server {
	s := &Server{token: token, inbox: inbox, mux: http.NewServeMux()}
	s.mux.HandleFunc("GET /event/{name}", s.await)
	s.mux.HandleFunc("PUT /event/{name}", s.announce)
	s.mux.HandleFunc("PUT /file/{name}", s.store)
	return s
}

// Serve runs a new server at an address, until it is closed.
func Serve(address, token, inbox string) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	s := NewServer(token, inbox)
	s.http = &http.Server{Handler: s, ReadHeaderTimeout: time.Minute}
	go func() { _ = s.http.Serve(listener) }() // It ends with Close.
	return s, nil
}

// Close ends what Serve began. The last machine to hand in its part gets its answer first.
func (s *Server) Close(ctx context.Context) {
	answered, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = errors.Join(s.http.Shutdown(answered), s.http.Close()) // Nobody needs the server any more.
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
		http.Error(w, "this is the coordinator of another rehearsal", http.StatusForbidden)
		return
	}
	s.heard.Store(r.Header.Get(hostHeader), time.Now())
	s.mux.ServeHTTP(w, r)
}

// Silence returns the time since a machine's last request, or 0 if it has made none.
// A machine that awaits an event asks at least every 10 s.
func (s *Server) Silence(host string) time.Duration {
	if last, ok := s.heard.Load(host); ok {
		return time.Since(last.(time.Time))
	}
	return 0
}

// Announced reports whether an event has been announced.
func (s *Server) Announced(name string) bool {
	select {
	case <-s.slot(name).announced:
		return true
	default:
		return false
	}
}

func (s *Server) slot(name string) *slot {
	value, _ := s.slots.LoadOrStore(name, &slot{announced: make(chan struct{})})
	return value.(*slot)
}

func (s *Server) await(w http.ResponseWriter, r *http.Request) {
	slot := s.slot(r.PathValue("name"))
	select {
	case <-slot.announced:
		_ = json.NewEncoder(w).Encode(message{time.Since(slot.event.At), slot.event.Note}) // The client asks again.
	case <-time.After(pollTime):
		w.WriteHeader(http.StatusServiceUnavailable)
	case <-r.Context().Done():
	}
}

func (s *Server) announce(w http.ResponseWriter, r *http.Request) {
	var m message
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxNoteSize)).Decode(&m); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	slot := s.slot(r.PathValue("name"))
	slot.once.Do(func() {
		slot.event = Event{time.Now().Add(-m.Age), m.Note}
		close(slot.announced)
	})
}

func (s *Server) store(w http.ResponseWriter, r *http.Request) {
	f, err := os.OpenFile(filepath.Join(s.inbox, filepath.Base(r.PathValue("name"))), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		defer f.Close()
		_, err = io.Copy(f, r.Body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// Client reaches a server.
type Client struct {
	url, token, host string
	patience         time.Duration
	http             *http.Client
	// reached says that the server has answered before.
	reached atomic.Bool
}

// NewClient returns a client, for the machine host, of the server at address. Its calls try again until
// the server has been out of reach for as long as patience, or until it is known to have ended.
func NewClient(address, token, host string, patience time.Duration) *Client {
	return &Client{url: "http://" + address, token: token, host: host, patience: patience, http: &http.Client{Transport: new(http.Transport)}}
}

// Announce announces an event, with a note that is encoded as JSON. Only the first call for a name counts.
func (c *Client) Announce(ctx context.Context, name string, at time.Time, note any) error {
	encoded, err := json.Marshal(note)
	if err != nil {
		return err
	}
	_, err = c.call(ctx, http.MethodPut, "/event/"+url.PathEscape(name), 2*pollTime, func() (io.Reader, error) {
		body, err := json.Marshal(message{time.Since(at), encoded})
		return bytes.NewReader(body), err
	})
	return err
}

// Await returns an event once it has been announced.
func (c *Client) Await(ctx context.Context, name string) (Event, error) {
	answer, err := c.call(ctx, http.MethodGet, "/event/"+url.PathEscape(name), 2*pollTime, func() (io.Reader, error) {
		return http.NoBody, nil
	})
	if err != nil {
		return Event{}, err
	}
	now := time.Now()
	var m message
	err = json.Unmarshal(answer, &m)
	return Event{now.Add(-m.Age), m.Note}, err
}

// Once awaits an event until ctx ends, and returns a function that waits for its
// moment. Every call of that function gives the very same moment.
func (c *Client) Once(ctx context.Context, name string) func(context.Context) (time.Time, error) {
	var event Event
	var err error
	known := make(chan struct{})
	go func() {
		event, err = c.Await(ctx, name)
		close(known)
	}()
	return func(ctx context.Context) (time.Time, error) {
		if !wait.For(ctx, known) {
			return time.Time{}, context.Cause(ctx)
		}
		return event.At, err
	}
}

// Send copies the file at path to the server's inbox, under name.
func (c *Client) Send(ctx context.Context, name, path string) error {
	_, err := c.call(ctx, http.MethodPut, "/file/"+url.PathEscape(name), time.Hour, func() (io.Reader, error) {
		return os.Open(path) // The transport closes it.
	})
	return err
}

func (c *Client) call(ctx context.Context, method, path string, timeout time.Duration, open func() (io.Reader, error)) ([]byte, error) {
	for heard := time.Now(); ; {
		body, err := open()
		if err != nil {
			return nil, err
		}
		status, answer, err := c.try(ctx, method, path, timeout, body)
		if err == nil {
			c.reached.Store(true)
		}
		switch {
		case err == nil && status == http.StatusOK:
			return answer, nil
		case err == nil && status != http.StatusServiceUnavailable:
			return nil, fmt.Errorf("%s: %s", c.url, strings.TrimSpace(string(answer)))
		case err == nil:
			heard = time.Now()
		case time.Since(heard) > c.patience, c.reached.Load() && errors.Is(err, syscall.ECONNREFUSED):
			return nil, fmt.Errorf("the coordinator cannot be reached: %w", err)
		default:
			if !wait.Sleep(ctx, retryDelay) {
				return nil, context.Cause(ctx)
			}
		}
	}
}

func (c *Client) try(ctx context.Context, method, path string, timeout time.Duration, body io.Reader) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, body)
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set(hostHeader, c.host)
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxNoteSize))
	return response.StatusCode, answer, err
}
