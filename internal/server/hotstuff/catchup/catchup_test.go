package catchup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"hustings/internal/party/board/logstore"
	"hustings/internal/transport/remote"
)

var (
	entries = flag.Int64("entries", 200_000, "the size of the log in BenchmarkFetch")
	kbit    = flag.Int("kbit", 0, "the speed of the fetching replica's link in BenchmarkFetch, or 0 for loopback's")
)

func entry(index int64, size int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, size-8, size), uint64(index))
}

func newLog(t testing.TB, count int64, size int) (*logstore.Store, tlog.Tree) {
	store, err := logstore.Open(filepath.Join(t.TempDir(), "log"), [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	for store.Size() < count && err == nil {
		var some [][]byte
		for i := store.Size(); i < min(count, store.Size()+1<<16); i++ {
			some = append(some, entry(i, size))
		}
		store.Append(some)
		err = store.Flush()
	}
	if err != nil {
		t.Fatal(err)
	}
	return store, store.Append(nil)
}

func prefix(t testing.TB, store *logstore.Store, size int64) tlog.Tree {
	prover, err := store.Prover(size)
	if err != nil {
		t.Fatal(err)
	}
	return prover.Tree()
}

// Each range of a tree of any shape proves itself, and no other range.
func TestRanges(t *testing.T) {
	store, _ := newLog(t, 2000, 8)
	for _, size := range []int64{1, 2, 3, 255, 256, 257, 259, 512, 513, 768, 1025, 1999} {
		tree := prefix(t, store, size)
		for index := range rangesIn(size) {
			answer, err := Serve(store, size, index)
			if err != nil {
				t.Fatal(err)
			}
			for as := int64(-1); as <= rangesIn(size); as++ {
				got, err := Open(tree, as, answer)
				if (err == nil) != (as == index) || err == nil && !bytes.Equal(got.Entries[0], entry(index*rangeSize, 8)) {
					t.Errorf("range %d of %d entries, taken for range %d: %v", index, size, as, err)
				}
			}
		}
		_, err := Serve(store, size, rangesIn(size))
		if !errors.Is(err, ErrNoRange) {
			t.Errorf("beyond the end: %v", err)
		}
	}
}

// One range shows whether a tree of any shape begins with another.
func TestExtends(t *testing.T) {
	store, _ := newLog(t, 2000, 8)
	peers := Peers{Replicas: []int{0}, Get: func(_ context.Context, _ int, tree tlog.Tree, index int64) ([]byte, error) {
		return Serve(store, tree.N, index)
	}}
	sizes := []int64{1, 3, 255, 256, 257, 512, 700, 768, 1024, 1025, 1281, 1800, 1999}
	for _, long := range sizes {
		for _, size := range sizes {
			other := tlog.Tree{N: size}
			for short, want := range map[tlog.Tree]bool{prefix(t, store, size): size <= long, other: false} {
				got, err := peers.Extends(t.Context(), prefix(t, store, long), short)
				if got != want || err != nil {
					t.Errorf("%d entries extend %v: got %v, %v", long, short, got, err)
				}
			}
		}
	}
}

// Only one answer opens.
func FuzzOpen(f *testing.F) {
	store, tree := newLog(f, 2*rangeSize+3, 8)
	right, err := Serve(store, tree.N, 2)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(right)
	f.Add(append(bytes.Clone(right), 0, 0))
	for i := range right {
		changed := bytes.Clone(right)
		changed[i] ^= 1
		f.Add(changed)
		f.Add(right[:i])
	}
	f.Fuzz(func(t *testing.T, answer []byte) {
		_, err := Open(tree, 2, answer)
		if (err == nil) != bytes.Equal(answer, right) {
			t.Fatal(err)
		}
	})
}

func peersOf(count int, get func(ctx context.Context, replica int, tree tlog.Tree, index int64) ([]byte, error)) Peers {
	return Peers{Replicas: []int{0, 1, 2, 3}[:count], Get: get, Logger: slog.New(slog.DiscardHandler)}
}

// fetchAll fails unless exactly the entries from an index on come, in order.
func fetchAll(t testing.TB, peers Peers, tree tlog.Tree, from int64) {
	err := peers.Fetch(t.Context(), tree, from, func(entries [][]byte) error {
		for _, e := range entries {
			if binary.BigEndian.Uint64(e[len(e)-8:]) != uint64(from) {
				return fmt.Errorf("entry %d is another", from)
			}
			from++
		}
		return nil
	})
	if err != nil || from != tree.N {
		t.Fatalf("it ends at %d of %d: %v", from, tree.N, err)
	}
}

// One peer never answers, one lies, one refuses, and the last fails at first.
func TestOneGoodPeer(t *testing.T) {
	store, tree := newLog(t, 2*maxAhead*rangeSize+5, 8)
	var calls atomic.Int64
	peers := peersOf(4, func(ctx context.Context, replica int, tree tlog.Tree, index int64) ([]byte, error) {
		switch {
		case replica == 0:
			<-ctx.Done()
			return nil, ctx.Err()
		case replica == 1:
			return Serve(store, tree.N, max(index-1, 0))
		case replica == 2 || calls.Add(1) < 10:
			return nil, io.EOF
		}
		return Serve(store, tree.N, index)
	})
	fetchAll(t, peers, tree, 300)
	fetchAll(t, peers, tree, tree.N)
}

// While the first range is lacking, only so many later ones are fetched, and none twice. The fetch ends with its context.
func TestBoundedAhead(t *testing.T) {
	store, tree := newLog(t, 2*maxAhead*rangeSize, 8)
	ctx, cancel := context.WithCancel(t.Context())
	var served atomic.Int64
	peers := peersOf(1, func(ctx context.Context, _ int, tree tlog.Tree, index int64) ([]byte, error) {
		if index == 0 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if served.Add(1) == maxAhead-1 {
			time.AfterFunc(2*slack, cancel)
		}
		return Serve(store, tree.N, index)
	})
	err := peers.Fetch(ctx, tree, 0, func([][]byte) error { return errors.New("entries came out of order") })
	if !errors.Is(err, context.Canceled) || served.Load() != maxAhead-1 {
		t.Fatalf("%d ranges were served: %v", served.Load(), err)
	}
}

// narrowWriter shares a link among the answers that are on their way.
type narrowWriter struct {
	io.Writer
	ctx  context.Context
	link *rate.Limiter
	sent *atomic.Int64
}

func (w narrowWriter) Write(b []byte) (n int, err error) {
	for packet := range slices.Chunk(b, 1500) {
		err = w.link.WaitN(w.ctx, len(packet))
		if err != nil {
			return n, err
		}
		w.sent.Add(int64(len(packet)))
		n += len(packet)
	}
	return w.Writer.Write(b)
}

// Peers that are 40 ms away are asked for ever more at once. If a range takes 200 ms, the link may be full, so they are not.
func TestWidening(t *testing.T) {
	const ranges, peers = 600, 4
	store, tree := newLog(t, ranges*rangeSize, 8)
	for delay, widens := range map[time.Duration]bool{40 * time.Millisecond: true, 200 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			fetchAll(t, peersOf(peers, func(_ context.Context, _ int, tree tlog.Tree, index int64) ([]byte, error) {
				time.Sleep(delay)
				return Serve(store, tree.N, index)
			}), tree, 0)
			atOnce := ranges / int(time.Since(began)/delay)
			if widens && atOnce < 2*peers*firstPerPeer || !widens && atOnce > peers*firstPerPeer {
				t.Errorf("at %v a range, it asks for %d at once", delay, atOnce)
			}
		})
	}
}

// BenchmarkFetch fetches entries of 300 bytes from a file, over HTTP on loopback, as if from four peers.
func BenchmarkFetch(b *testing.B) {
	const size = 300
	store, tree := newLog(b, *entries, size)
	var sent atomic.Int64
	link := rate.NewLimiter(rate.Inf, 1500)
	if *kbit > 0 {
		link.SetLimit(rate.Limit(*kbit * 125))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var index int64
		_, err := fmt.Sscanf(r.URL.Path, "/%d", &index)
		answer, failed := Serve(store, tree.N, index)
		if errors.Join(err, failed) != nil {
			b.Error(err, failed)
		}
		_, _ = narrowWriter{w, r.Context(), link, &sent}.Write(answer) // It fails if another peer was quicker.
	}))
	defer server.Close()
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * mostPerPeer}}
	peers := peersOf(4, func(ctx context.Context, _ int, _ tlog.Tree, index int64) ([]byte, error) {
		return remote.Call(ctx, client, fmt.Sprintf("%s/%d", server.URL, index), nil, MaxAnswer, time.Hour)
	})
	for b.Loop() {
		fetchAll(b, peers, tree, 0)
	}
	b.ReportMetric(float64(tree.N)*float64(b.N)/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric(float64(sent.Load())/float64(tree.N*size*int64(b.N)), "sent/needed")
}
