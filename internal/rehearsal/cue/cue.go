// Package cue keeps the machines of a rehearsal in step.
//
// A cue is a name that is given once, with a moment and perhaps a note. One
// machine keeps the Sheet, and all give and await cues through a Client. Moments
// travel as ages, so the machines' clocks need not agree. Nothing here runs a
// command: each machine decides from its own files what a cue means.
package cue

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

const (
	maxNoteSize = 16 << 20
	// pollTime ends each wait now and then, so that a dead connection is noticed.
	pollTime   = 10 * time.Second
	retryDelay = 100 * time.Millisecond
)

// Cue is something that has happened, or is set to.
type Cue struct {
	At   time.Time
	Note json.RawMessage
}

type message struct {
	Age  time.Duration   `json:"age"`
	Note json.RawMessage `json:"note"`
}

type slot struct {
	given chan struct{}
	once  sync.Once
	cue   Cue
}

// Sheet serves the cues, and takes in files, for clients that hold its token.
type Sheet struct {
	token, inbox string
	slots        sync.Map
	mux          *http.ServeMux
}

// NewSheet returns an empty sheet that stores files in the folder inbox.
func NewSheet(token, inbox string) *Sheet {
	s := &Sheet{token: token, inbox: inbox, mux: http.NewServeMux()}
	s.mux.HandleFunc("GET /cue/{name}", s.await)
	s.mux.HandleFunc("PUT /cue/{name}", s.give)
	s.mux.HandleFunc("PUT /file/{name}", s.store)
	return s
}

func (s *Sheet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
		http.Error(w, "this is the conductor of another rehearsal", http.StatusForbidden)
		return
	}
	s.mux.ServeHTTP(w, r)
}

func (s *Sheet) slot(r *http.Request) *slot {
	value, _ := s.slots.LoadOrStore(r.PathValue("name"), &slot{given: make(chan struct{})})
	return value.(*slot)
}

func (s *Sheet) await(w http.ResponseWriter, r *http.Request) {
	slot := s.slot(r)
	select {
	case <-slot.given:
		_ = json.NewEncoder(w).Encode(message{time.Since(slot.cue.At), slot.cue.Note}) // The client asks again.
	case <-time.After(pollTime):
		w.WriteHeader(http.StatusServiceUnavailable)
	case <-r.Context().Done():
	}
}

func (s *Sheet) give(w http.ResponseWriter, r *http.Request) {
	var m message
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxNoteSize)).Decode(&m); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	slot := s.slot(r)
	slot.once.Do(func() {
		slot.cue = Cue{time.Now().Add(-m.Age), m.Note}
		close(slot.given)
	})
}

func (s *Sheet) store(w http.ResponseWriter, r *http.Request) {
	f, err := os.OpenFile(filepath.Join(s.inbox, filepath.Base(r.PathValue("name"))), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		defer f.Close()
		_, err = io.Copy(f, r.Body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// Client reaches a sheet.
type Client struct {
	url, token string
	patience   time.Duration
	http       *http.Client
}

// NewClient returns a client of the sheet at address, a host and port. Its calls
// try again until the sheet has been out of reach for as long as patience.
func NewClient(address, token string, patience time.Duration) *Client {
	return &Client{"http://" + address, token, patience, &http.Client{Transport: new(http.Transport)}}
}

// Give gives a cue, with a note that is encoded as JSON. Only the first call for a name counts.
func (c *Client) Give(ctx context.Context, name string, at time.Time, note any) error {
	encoded, err := json.Marshal(note)
	if err != nil {
		return err
	}
	_, err = c.call(ctx, http.MethodPut, "/cue/"+url.PathEscape(name), 2*pollTime, func() (io.Reader, error) {
		body, err := json.Marshal(message{time.Since(at), encoded})
		return bytes.NewReader(body), err
	})
	return err
}

// Await returns a cue once it has been given.
func (c *Client) Await(ctx context.Context, name string) (Cue, error) {
	answer, err := c.call(ctx, http.MethodGet, "/cue/"+url.PathEscape(name), 2*pollTime, func() (io.Reader, error) {
		return http.NoBody, nil
	})
	if err != nil {
		return Cue{}, err
	}
	now := time.Now()
	var m message
	err = json.Unmarshal(answer, &m)
	return Cue{now.Add(-m.Age), m.Note}, err
}

// Once awaits a cue until ctx ends, and returns a function that waits for its
// moment. Every call of that function gives the very same moment.
func (c *Client) Once(ctx context.Context, name string) func(context.Context) (time.Time, error) {
	var cue Cue
	var err error
	known := make(chan struct{})
	go func() {
		cue, err = c.Await(ctx, name)
		close(known)
	}()
	return func(ctx context.Context) (time.Time, error) {
		if !wait.For(ctx, known) {
			return time.Time{}, context.Cause(ctx)
		}
		return cue.At, err
	}
}

// Send copies the file at path to the sheet's inbox, under name.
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
		switch {
		case err == nil && status == http.StatusOK:
			return answer, nil
		case err == nil && status != http.StatusServiceUnavailable:
			return nil, fmt.Errorf("%s: %s", c.url, strings.TrimSpace(string(answer)))
		case err == nil:
			heard = time.Now()
		case time.Since(heard) > c.patience:
			return nil, fmt.Errorf("the conductor cannot be reached: %w", err)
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
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxNoteSize))
	return response.StatusCode, answer, err
}
