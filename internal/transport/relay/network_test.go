package relay

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

// network joins nodes in memory, on the fake clock of a synctest bubble.
type network struct {
	nodes map[string]*node
	// delay is half the round trip.
	delay time.Duration
}

// node has a link of 1 Gbit/s each way, until it is narrowed.
type node struct {
	*network
	remote.Peer
	dir      string
	store    *chunk.Store
	swarm    *Swarm
	handler  atomic.Pointer[http.HandlerFunc]
	server   *Server
	mux      *http.ServeMux
	up, down line
	// chunkBytes counts what it has been sent of chunks.
	chunkBytes atomic.Int64
}

// line is one direction of a link, with one queue that never overflows.
type line struct {
	mu    sync.Mutex
	mbit  float64
	free  time.Time
	bytes int
	// longest is the longest time that anything has waited in the queue.
	longest time.Duration
}

// book returns when the line will have carried size more bytes.
func (l *line) book(size int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.free.Before(now) {
		l.free = now
	}
	l.bytes += size
	l.longest = max(l.longest, time.Until(l.free))
	l.free = l.free.Add(l.timeFor(size))
	return l.free
}

func (l *line) timeFor(size int) time.Duration {
	return time.Duration(float64(size) * 8000 / cmp.Or(l.mbit, 1000))
}

// figures returns what the line has seen since the last call.
func (l *line) figures() (bytes int, longest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes, longest, l.bytes, l.longest = l.bytes, l.longest, 0, 0
	return bytes, longest
}

func (nd *node) narrow(mbit float64) {
	for _, l := range []*line{&nd.up, &nd.down} {
		l.mu.Lock()
		l.mbit = mbit
		l.mu.Unlock()
	}
}

// newNetwork starts count nodes that all follow one another's hints.
func newNetwork(t *testing.T, count int) []*node { return (&network{}).start(t, count, count) }

// start starts count nodes, of which only the first so many serve.
func (n *network) start(t *testing.T, count, servers int) []*node {
	n.nodes = map[string]*node{}
	var nodes []*node
	for i := range count {
		nd := &node{network: n, dir: t.TempDir(), mux: http.NewServeMux()}
		nd.URL, nd.store = "http://"+string(rune('a'+i))+".test", must(chunk.OpenStore(nd.dir))
		nd.serve(nd.mux.ServeHTTP)
		n.nodes[nd.URL], nodes = nd, append(nodes, nd)
	}
	for _, nd := range nodes {
		var peers []remote.Peer
		for _, other := range nodes[:servers] {
			if other != nd {
				peers = append(peers, nd.reach(other))
			}
		}
		nd.swarm = NewSwarm(nd.store, peers)
		nd.server = NewServer(nd.swarm)
		nd.server.Peer(nd.mux)
	}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for _, nd := range nodes {
		wg.Go(func() {
			if err := nd.swarm.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	return nodes
}

func (nd *node) reach(other *node) remote.Peer {
	return remote.Peer{URL: other.URL, Client: &http.Client{Transport: nd}, Mixer: true}
}

func (nd *node) serve(h http.HandlerFunc) { nd.handler.Store(&h) }

// serveChunks replaces a node's answers for chunks, and leaves its feed honest.
func (nd *node) serveChunks(h http.HandlerFunc) {
	nd.serve(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/chunk/") {
			h(w, r)
		} else {
			nd.mux.ServeHTTP(w, r)
		}
	})
}

// RoundTrip carries a request from the node.
func (nd *node) RoundTrip(r *http.Request) (*http.Response, error) {
	const header = 200
	to, answer := nd.nodes["http://"+r.URL.Host], httptest.NewRecorder()
	if !nd.send(r.Context(), to, header+int(r.ContentLength)) {
		return nil, r.Context().Err()
	}
	(*to.handler.Load())(answer, r)
	if strings.HasPrefix(r.URL.Path, "/chunk/") && answer.Code < 300 {
		nd.chunkBytes.Add(int64(answer.Body.Len()))
	}
	// As with TCP and a deep buffer, the whole answer joins the queues at once.
	answered, body := to.book(nd, header), &stream{ctx: r.Context(), data: answer.Body}
	for left := answer.Body.Len(); left > 0; left -= packet {
		body.due = append(body.due, to.book(nd, min(left, packet)).Add(nd.delay))
	}
	if !wait.Sleep(r.Context(), time.Until(answered)+nd.delay) {
		return nil, r.Context().Err()
	}
	resp := answer.Result()
	resp.Body = io.NopCloser(body)
	return resp, nil
}

func (nd *node) send(ctx context.Context, to *node, size int) bool {
	return wait.Sleep(ctx, time.Until(nd.book(to, size))+nd.delay)
}

func (nd *node) book(to *node, size int) time.Time {
	return slices.MaxFunc([]time.Time{nd.up.book(size), to.down.book(size)}, time.Time.Compare)
}

const packet = 64 << 10

// stream is an answer's body, with the time at which each packet arrives.
type stream struct {
	ctx  context.Context
	data *bytes.Buffer
	due  []time.Time
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.data.Read(p[:min(len(p), packet)])
	if n > 0 && !wait.Sleep(s.ctx, time.Until(s.due[len(s.due)-1-s.data.Len()/packet])) {
		return 0, s.ctx.Err()
	}
	return n, err
}

func holds(nd *node, hashes []election.Hash) (count int) {
	for _, h := range hashes {
		if nd.store.Has(h) {
			count++
		}
	}
	return count
}

func FuzzParsePage(f *testing.F) {
	listed := chunk.Page{Cursor: chunk.Cursor{Epoch: 1, From: 2}, Items: []chunk.Item{{Hash: election.Hash{1}}, {Hash: election.Hash{2}, Hint: true}}}
	f.Add(encodePage(page{Page: listed}))
	f.Add(encodePage(page{listed, map[int]chunk.Checked{1: chunk.Name([]byte("short"))}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parsePage(data); err == nil && !bytes.Equal(encodePage(p), data) {
			t.Fatal("a page has two encodings")
		}
	})
}

func FuzzPiece(f *testing.F) {
	f.Add("bytes 2-3/5", []byte("cd"), "")
	f.Add("bytes 2-3/5", must(newPacker()).EncodeAll(make([]byte, 1<<22), nil), packing)
	f.Fuzz(func(t *testing.T, contentRange string, body []byte, packed string) {
		have := partial{data: []byte("ab"), total: 5, from: 1}
		resp := &http.Response{StatusCode: http.StatusPartialContent, Header: http.Header{"Content-Range": {contentRange}, packedHeader: {packed}}, Body: io.NopCloser(bytes.NewReader(body))}
		_ = have.read(resp, 2, 1, 100, newUnpacker)
		if have.total != 5 || len(have.data) > 5 || packed != packing && !bytes.HasPrefix(append([]byte("ab"), body...), have.data) {
			t.Fatalf("the piece made %+v", have)
		}
	})
}

// await returns once the nodes hold the chunks.
func await(hashes []election.Hash, nodes ...*node) {
	for _, nd := range nodes {
		for holds(nd, hashes) < len(hashes) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
