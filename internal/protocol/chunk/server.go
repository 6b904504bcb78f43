package chunk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// feedWait is how long a request for the feed waits for news.
	feedWait = 5 * time.Second
	// The header and value, from RFC 9218, that mark an urgent request.
	priorityHeader = "Priority"
	priorityUrgent = "u=0"
	// maxChecks bounds the chunks that a Server holds in memory at once.
	maxChecks = 16
)

// Server serves a Store over HTTP:
//
//	GET /chunk/HEX                 one chunk; 404 if it is not here, 503 if the uplink is taken
//	GET /chunks?epoch=E&from=N     the feed, from its Nth item; waits for news
//	PUT /chunk/HEX                 stores a chunk, not yet durably
type Server struct {
	store  *Store
	checks chan struct{}
	// unstored holds, by hash, the chunks that HandOn is writing.
	unstored sync.Map
}

// NewServer returns the server of a store. A node needs one, however many
// listeners it has, because they share an uplink.
func NewServer(store *Store) *Server {
	return &Server{store: store, checks: make(chan struct{}, maxChecks)}
}

// Routes is where a Server registers its handlers, such as an http.ServeMux.
type Routes interface {
	HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request))
}

// Public adds the routes that anyone may use.
func (s *Server) Public(mux Routes) {
	mux.HandleFunc("GET /chunks", s.serveFeed)
	mux.HandleFunc("GET /chunk/{hash}", func(w http.ResponseWriter, r *http.Request) { s.serveChunk(w, r, false) })
}

// Peer adds the same routes for the election's own parties, who may mark a request as urgent.
func (s *Server) Peer(mux Routes) {
	mux.HandleFunc("GET /chunks", s.serveFeed)
	mux.HandleFunc("GET /chunk/{hash}", func(w http.ResponseWriter, r *http.Request) {
		s.serveChunk(w, r, r.Header.Get(priorityHeader) == priorityUrgent)
	})
}

// PutPattern is the route of ServePut.
const PutPattern = "PUT /chunk/{hash}"

// ServePut stores the chunk in a request. The caller decides who may use it.
func (s *Server) ServePut(w http.ResponseWriter, r *http.Request) {
	h, err := election.ParseHash(r.PathValue("hash"))
	if err != nil {
		refuse(w, http.StatusBadRequest, "malformed", err.Error())
		return
	}
	if r.ContentLength > election.MaxIndexSize {
		refuse(w, http.StatusRequestEntityTooLarge, "too-large", "a chunk has at most 16 MiB")
		return
	}
	data, err := readChecked(r.Body, r.ContentLength, election.MaxIndexSize, h)
	if err != nil {
		refuse(w, http.StatusBadRequest, "malformed", err.Error())
	} else if s.store.put(h, data) != nil {
		refuse(w, http.StatusServiceUnavailable, "busy", "the chunk could not be stored")
	}
}

func (s *Server) serveChunk(w http.ResponseWriter, r *http.Request, urgent bool) {
	h, err := election.ParseHash(r.PathValue("hash"))
	if err != nil {
		refuse(w, http.StatusBadRequest, "malformed", err.Error())
		return
	}
	if !s.store.link.maySend(h, urgent) {
		refuse(w, http.StatusServiceUnavailable, "busy", "the next mixer is being served first")
		return
	}
	file, err := s.open(r.Context(), h)
	if errors.Is(err, ErrMissing) {
		refuse(w, http.StatusNotFound, "not-found", "this node does not hold the chunk")
		return
	} else if err != nil {
		refuse(w, http.StatusInternalServerError, "internal", "the node could not read the chunk from its disk")
		return
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	http.ServeContent(w, r, "", time.Time{}, file)
}

// open checks a chunk and returns its file, so that a slow reader holds no memory.
func (s *Server) open(ctx context.Context, h election.Hash) (io.ReadSeekCloser, error) {
	if data, ok := s.unstored.Load(h); ok {
		return memoryFile{bytes.NewReader(data.([]byte))}, nil
	}
	s.checks <- struct{}{}
	defer func() { <-s.checks }()
	if _, err := s.store.Get(ctx, h); err != nil {
		return nil, err
	}
	return os.Open(s.store.folder.Path(h))
}

type memoryFile struct{ io.ReadSeeker }

func (memoryFile) Close() error { return nil }

// Offer stores a blob that this node made, and hints at it.
func (s *Server) Offer(m *Memory) error {
	if err := s.store.Keep(m); err != nil {
		return err
	}
	for _, h := range m.hashes {
		s.store.hint(h)
	}
	return nil
}

// HandOn is like Offer, for a blob that the next mixer is about to fetch urgently. The
// uplink serves no other request until that is done. HandOn calls ready as soon as the
// blob can be served, and serves it from memory until it is stored.
func (s *Server) HandOn(m *Memory, ready func()) error {
	s.store.link.handOn(m.hashes)
	for h, data := range m.chunks {
		s.unstored.Store(h, data)
		defer s.unstored.Delete(h)
	}
	ready()
	return s.Offer(m)
}

func (s *Server) serveFeed(w http.ResponseWriter, r *http.Request) {
	// A cursor that is absent or unreadable starts the feed from its beginning.
	epoch, _ := strconv.ParseUint(r.URL.Query().Get("epoch"), 10, 64)
	from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 32)
	ctx, cancel := context.WithTimeout(r.Context(), feedWait)
	defer cancel()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(s.store.awaitFeed(ctx, cursor{epoch, uint32(from)}).encode()) // The reader asks again.
}

// refuse answers in the form of record.Problem, which this package lies below.
func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": message}) // The client has gone.
}
