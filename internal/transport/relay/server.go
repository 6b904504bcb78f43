package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// maxChecks bounds the chunks that a Server holds in memory at once.
const maxChecks = 16

// Server serves a Swarm's store over HTTP:
//
//	GET /chunk/HEX                 one chunk or a range of it; 404 if it is not here; 503 or 409 if it must wait
//	GET /chunks?epoch=E&from=N     the feed, from its Nth item; waits for news
//	PUT /chunk/HEX                 stores a chunk, not yet durably
type Server struct {
	swarm           *Swarm
	checks, packing chan struct{}
	packer          func() (*zstd.Encoder, error)

	mu    sync.Mutex
	loans map[election.Hash]loan
	// trickled says how far each chunk has been sent in small pieces.
	trickled map[election.Hash]trickle
}

type trickle struct {
	end int
	at  time.Time
}

// Lent is the bytes of a chunk that is lent.
type Lent interface {
	io.ReaderAt
	Size() int64
}

// A loan is a chunk, and the number of calls of Lend that serve it.
type loan struct {
	data  Lent
	count int
}

// NewServer returns the server that shares a swarm's store and link.
func NewServer(swarm *Swarm) *Server {
	return &Server{
		swarm: swarm, packer: sync.OnceValues(newPacker), checks: make(chan struct{}, maxChecks), packing: make(chan struct{}, maxPacking),
		loans: map[election.Hash]loan{}, trickled: map[election.Hash]trickle{},
	}
}

// Routes is where a Server registers its handlers, such as an http.ServeMux.
type Routes interface {
	HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request))
}

// Public adds the routes that anyone may use.
func (s *Server) Public(mux Routes) { s.mount(mux, false) }

// Peer adds the same routes for the election's own parties, who may also ask at priority
// First, and for what is lent.
func (s *Server) Peer(mux Routes) { s.mount(mux, true) }

func (s *Server) mount(mux Routes, party bool) {
	mux.HandleFunc("GET /chunks", func(w http.ResponseWriter, r *http.Request) { s.serveFeed(w, r, party) })
	mux.HandleFunc("GET /chunk/{hash}", func(w http.ResponseWriter, r *http.Request) { s.serveChunk(w, r, party) })
}

// Lend serves a chunk that is not in the store to the election's parties, until ctx ends. No feed lists
// it, so a borrower must learn its name in another way.
func (s *Server) Lend(ctx context.Context, h election.Hash, data Lent) {
	count := func(change int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.loans[h] = (loan{data, s.loans[h].count + change})
		if s.loans[h].count == 0 {
			delete(s.loans, h)
		}
	}
	count(1)
	context.AfterFunc(ctx, func() { count(-1) })
}

// Reserve has the uplink serve nothing else while so many bytes are fetched once at priority First, until ctx ends.
func (s *Server) Reserve(ctx context.Context, bytes int) {
	s.swarm.mu.Lock()
	defer s.swarm.mu.Unlock()
	s.swarm.reserve(bytes)
	context.AfterFunc(ctx, func() {
		s.swarm.mu.Lock()
		defer s.swarm.mu.Unlock()
		s.swarm.recall(bytes)
	})
}

func (s *Server) lent(h election.Hash) (Lent, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, ok := s.loans[h]
	return l.data, ok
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
	control := http.NewResponseController(w)
	body := wait.Observe(r.Body, func(int) {
		// An upload that moves is never cut off. A server without deadlines needs no new ones.
		_ = errors.Join(control.SetReadDeadline(time.Now().Add(stallLimit)), control.SetWriteDeadline(time.Now().Add(2*stallLimit)))
	})
	whole, err := chunk.Read(body, r.ContentLength, election.MaxIndexSize, h)
	if err != nil {
		refuse(w, http.StatusBadRequest, "malformed", err.Error())
	} else if s.swarm.store.Add(whole) != nil {
		refuse(w, http.StatusServiceUnavailable, "busy", "the chunk could not be stored")
	}
}

// repeatAfter is how long a Server refuses to send a small piece a second time.
const repeatAfter = 2 * time.Second

// repeats reports whether a piece should be refused because another node is taking the
// same chunk. Only a peer that finds the transfer slow asks for small pieces. A narrow
// uplink should send each byte once, and leave the copying to the nodes that have it.
func (s *Server) repeats(h election.Hash, first, size int, party bool) bool {
	if size >= firstWindow/2 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Only a later piece renews the refusal, so no party can keep it up for more than a few minutes.
	if sent := s.trickled[h]; first < sent.end {
		return time.Since(sent.at) < repeatAfter
	}
	if party && first < election.ChunkSize && size >= minPiece {
		s.trickled[h] = trickle{first + size, time.Now()}
	}
	return false
}

// terms returns the priority of a request, and about which bytes it asks for.
func terms(r *http.Request, party bool) (priority Priority, start, size int) {
	priority = Normal
	if party && r.Header.Get(priorityHeader) == "u=0" {
		priority = First
	}
	var first, last uint32
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil || last < first {
		return priority, 0, election.ChunkSize
	}
	return priority, int(first), int(min(last-first, election.ChunkSize-1)) + 1
}

func (s *Server) serveChunk(w http.ResponseWriter, r *http.Request, party bool) {
	w.Header().Set(receivedHeader, strconv.FormatInt(time.Now().UnixMicro(), 10))
	h, err := election.ParseHash(r.PathValue("hash"))
	if err != nil {
		refuse(w, http.StatusBadRequest, "malformed", err.Error())
		return
	}
	data, lent := s.lent(h)
	priority, start, size := terms(r, party)
	lent = lent && party
	if !lent && !s.swarm.store.Has(h) {
		refuse(w, http.StatusNotFound, "not-found", "this node does not hold the chunk")
		return
	} else if !lent && party && r.Method == http.MethodHead {
		return // The party asks only whether the chunk is held.
	}
	var content *io.SectionReader
	if lent {
		content = io.NewSectionReader(data, 0, data.Size())
	} else {
		// A slow reader then holds a file open, and no memory.
		s.checks <- struct{}{}
		file, length, err := s.swarm.store.OpenFile(r.Context(), h)
		<-s.checks
		if errors.Is(err, chunk.ErrMissing) {
			refuse(w, http.StatusNotFound, "not-found", "this node does not hold the chunk")
			return
		} else if err != nil {
			refuse(w, http.StatusInternalServerError, "internal", "the node could not read the chunk from its disk")
			return
		}
		defer file.Close()
		content = io.NewSectionReader(file, 0, int64(length))
	}
	bytesAsked := max(0, min(size, int(content.Size())-start))
	s.swarm.mu.Lock()
	free := s.swarm.maySend(priority, bytesAsked)
	s.swarm.mu.Unlock()
	if !free {
		refuse(w, http.StatusServiceUnavailable, "busy", "more urgent data is being served first")
		return
	}
	if !lent && priority != First && int64(size) < content.Size() && s.repeats(h, start, size, party) {
		refuse(w, http.StatusConflict, "busy", "another node is taking this chunk, and will pass it on")
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	if r.Header.Get(packedHeader) != packing || !s.servePacked(w, content, start, size) {
		http.ServeContent(w, r, "", time.Time{}, content)
	}
	if party {
		s.swarm.served.Add(int64(bytesAsked))
	}
}

func (s *Server) serveFeed(w http.ResponseWriter, r *http.Request, party bool) {
	// A cursor that is absent or unreadable starts the feed from its beginning.
	epoch, _ := strconv.ParseUint(r.URL.Query().Get("epoch"), 10, 64)
	from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 32)
	ctx, cancel := context.WithTimeout(r.Context(), wait.UntilBeat(feedWait))
	defer cancel()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	at := chunk.Cursor{Epoch: epoch, From: uint32(from)}
	linger, _ := strconv.ParseUint(r.URL.Query().Get("linger"), 10, 16)
	s.awaitHint(ctx, at, time.Duration(linger)*time.Millisecond)
	news := page{Page: s.swarm.store.AwaitFeed(ctx, at)}
	if party && r.URL.Query().Has("enclose") {
		news.enclosed = s.shortChunks(r.Context(), news.Items)
	}
	_, _ = w.Write(encodePage(news)) // The reader asks again.
}

// awaitHint lets news gather for a while, unless it holds a hint, fills a page or is of another epoch.
func (s *Server) awaitHint(ctx context.Context, at chunk.Cursor, linger time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, linger)
	defer cancel()
	for next := at; ctx.Err() == nil && next.From-at.From < chunk.MaxPageItems; {
		news := s.swarm.store.AwaitFeed(ctx, next)
		if news.Cursor != next || slices.ContainsFunc(news.Items, func(it chunk.Item) bool { return it.Hint }) {
			return
		}
		next = news.Next()
	}
}

// shortChunks returns the chunks to enclose with some items.
func (s *Server) shortChunks(ctx context.Context, items []chunk.Item) map[int]chunk.Checked {
	enclosed, room := map[int]chunk.Checked{}, maxEnclosed
	for i, it := range items {
		if !it.Hint {
			continue
		}
		// A chunk that cannot be read here fails again when it is asked for.
		size, err := s.swarm.store.Size(it.Hash)
		if err != nil || size > min(maxShort, room) {
			continue
		}
		data, err := s.swarm.store.Get(ctx, it.Hash)
		if err == nil {
			enclosed[i] = chunk.Name(data)
			room -= size
		}
	}
	s.swarm.mu.Lock()
	defer s.swarm.mu.Unlock()
	s.swarm.noteEnclosed(maxEnclosed - room)
	return enclosed
}

// refuse answers in the form of remote.Problem, which this package lies below.
func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": message}) // The client has gone.
}
