package chunk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

// network joins nodes in memory, on the fake clock of a synctest bubble.
type network struct {
	nodes map[string]*node
	// scale is how many bytes on a link each real byte stands for.
	scale int
}

// node has a link of 1 Gbit/s each way.
type node struct {
	url      string
	store    *Store
	swarm    *Swarm
	handler  atomic.Pointer[http.HandlerFunc]
	server   *Server
	mux      *http.ServeMux
	up, down line
}

type line struct {
	mu    sync.Mutex
	free  time.Time
	bytes atomic.Int64
}

// book returns when the link will have carried size more bytes.
func (l *line) book(size int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes.Add(int64(size))
	if now := time.Now(); l.free.Before(now) {
		l.free = now
	}
	l.free = l.free.Add(time.Duration(size) * 8 * time.Nanosecond)
	return l.free
}

// newNetwork starts count nodes that all follow one another's hints.
func newNetwork(t *testing.T, count int) []*node { return newScaledNetwork(t, count, count, 1) }

// newScaledNetwork starts count nodes, of which only the first so many serve.
func newScaledNetwork(t *testing.T, count, servers, scale int) []*node {
	n := &network{map[string]*node{}, scale}
	var nodes []*node
	for i := range count {
		nd := &node{url: "http://" + string(rune('a'+i)) + ".test", store: must(OpenStore(t.TempDir())), mux: http.NewServeMux()}
		nd.server = NewServer(nd.store)
		nd.server.Peer(nd.mux)
		nd.serve(nd.mux.ServeHTTP)
		n.nodes[nd.url], nodes = nd, append(nodes, nd)
	}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for _, nd := range nodes {
		var peers []Peer
		for _, other := range nodes[:servers] {
			if other != nd {
				peers = append(peers, Peer{URL: other.url, Client: &http.Client{Transport: wire{n, nd}}, Mixer: true})
			}
		}
		nd.swarm = NewSwarm(nd.store, peers)
		wg.Go(func() {
			if err := nd.swarm.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	return nodes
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

type wire struct {
	*network
	from *node
}

func (w wire) RoundTrip(r *http.Request) (*http.Response, error) {
	to, answer := w.nodes["http://"+r.URL.Host], httptest.NewRecorder()
	(*to.handler.Load())(answer, r)
	// Transfers share a link packet by packet, as TCP streams do.
	const packet = 128 << 10
	isChunk := strings.HasPrefix(r.URL.Path, "/chunk/") && answer.Code == http.StatusOK
	for left := answer.Body.Len() * w.scale; isChunk && left >= packet && r.Context().Err() == nil; left -= packet {
		sent, received := to.up.book(packet), w.from.down.book(packet)
		time.Sleep(max(time.Until(sent), time.Until(received)))
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

func holds(nd *node, hashes []election.Hash) (count int) {
	for _, h := range hashes {
		if nd.store.Has(h) {
			count++
		}
	}
	return count
}

func TestBadHolderCostsUnderASecond(t *testing.T) {
	for name, misbehave := range map[string]http.HandlerFunc{
		"paused":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"failing":   func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"forgetful": http.NotFound,
		"lying":     func(w http.ResponseWriter, _ *http.Request) { must(w.Write([]byte("other bytes"))) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := newNetwork(t, 3)
				data := noise(2, 8*election.ChunkSize)
				blob := must(Write(nodes[0].store.Put, 1, data))
				must(Write(nodes[1].store.Put, 1, data))
				nodes[0].serveChunks(misbehave)
				must(nodes[2].store.Put(must(nodes[1].store.Get(t.Context(), blob.Index))))
				began := time.Now()
				if !bytes.Equal(must(ReadAll(t.Context(), nodes[2].swarm, blob)), data) {
					t.Error("wrong bytes")
				}
				if took := time.Since(began); took > time.Second {
					t.Errorf("took %v of simulated time", took)
				}
			})
		})
	}
}

func TestMissingChunkMeansWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		data := noise(3, 100)
		h := sha256.Sum256(data)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := nodes[0].swarm.Get(ctx, h); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
		time.AfterFunc(time.Minute, func() { must(nodes[1].store.Put(data)) })
		must(nodes[0].swarm.Get(t.Context(), h))

		if err := os.WriteFile(nodes[0].store.folder.Path(h), []byte("rot"), 0o600); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(must(nodes[0].swarm.Get(t.Context(), h)), data) {
			t.Fatal("a damaged chunk was not fetched again")
		}
	})
}

func TestHintsStayWithinTheQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		hostile, victim := nodes[0], nodes[1]
		victim.swarm.Prefetch(election.Blob{RowSize: 64})
		must(hostile.store.Offer(noise(0, election.ChunkSize+1)))
		for round := range 4 {
			for i := range 50 {
				must(hostile.store.Offer([]byte{byte(round), byte(i)}))
			}
			time.Sleep(10 * time.Second)
			hostile.store.Withdraw()
		}
		if got := len(must(os.ReadDir(victim.store.folder.dir()))); got == 0 || got > victim.swarm.quota {
			t.Fatalf("%d chunks were stored under a quota of %d", got, victim.swarm.quota)
		}
		if victim.store.Has(sha256.Sum256(noise(0, election.ChunkSize+1))) {
			t.Fatal("a hint brought in an oversized chunk")
		}
	})
}

func TestPlainWebServerIsAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		nodes[0].serve(http.FileServer(http.Dir(nodes[0].store.folder)).ServeHTTP)
		time.Sleep(2 * feedWait)
		blob := must(Write(nodes[0].store.Put, 32, noise(4, 3*election.ChunkSize)))
		if err := errors.Join(nodes[1].swarm.Fetch(t.Context(), blob), nodes[1].store.Sync(t.Context(), blob)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestUploadAndRefusals(t *testing.T) {
	from, to := must(OpenStore(t.TempDir())), must(OpenStore(t.TempDir()))
	mux, server := http.NewServeMux(), NewServer(to)
	server.Public(mux)
	mux.HandleFunc(PutPattern, server.ServePut)
	web := httptest.NewServer(mux)
	defer web.Close()

	blob := must(Write(from.Put, 32, noise(5, 2*election.ChunkSize+64)))
	if err := errors.Join(Upload(t.Context(), Peer{URL: web.URL, Client: web.Client()}, from, blob), to.Sync(t.Context(), blob)); err != nil {
		t.Fatal(err)
	}
	absent := "/chunk/" + election.Hash{}.String()
	for _, c := range []struct {
		method, path string
		size, status int
	}{
		{http.MethodGet, absent, 0, http.StatusNotFound},
		{http.MethodGet, "/chunk/zz", 0, http.StatusBadRequest},
		{http.MethodPut, absent, 10, http.StatusBadRequest},
		{http.MethodPut, absent, election.MaxIndexSize + 1, http.StatusRequestEntityTooLarge},
	} {
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequest(c.method, c.path, bytes.NewReader(make([]byte, c.size))))
		if answer.Code != c.status {
			t.Errorf("%s %s of %d bytes: status %d, want %d", c.method, c.path, c.size, answer.Code, c.status)
		}
	}
}
