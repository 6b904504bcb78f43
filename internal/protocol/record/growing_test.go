package record_test

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/wait"
)

func TestAFollowerDownloadsEachEntryOnce(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	var files atomic.Value
	var sent atomic.Int64
	log := record.NewLog(p.Election, []chunk.Peer{recordtest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		skip, _ := strconv.Atoi(r.URL.Query().Get(record.SkipQuery))
		data := files.Load().(map[string][]byte)[r.URL.Path[1:]][skip:]
		if strings.HasPrefix(r.URL.Path, "/tile/") {
			sent.Add(int64(len(data)))
		}
		_, _ = w.Write(data)
	})})
	for size := 500; size < 510; size++ {
		b := recordtest.NewBoard(p, "entry", size)
		files.Store(b.Files())
		sent.Store(0)
		err := log.Read(t.Context(), must(log.Next(t.Context())), int64(size-1), func(_ int64, entries [][]byte) error {
			if len(entries) != 1 || !bytes.Equal(entries[0], b.Log[size-1]) {
				t.Errorf("read %q", entries)
			}
			return nil
		})
		if want := int64(32 + 2 + len(b.Log[size-1])); err != nil || size > 501 && sent.Load() != want {
			t.Errorf("one more entry took %d bytes of tiles, want %d: %v", sent.Load(), want, err)
		}
	}
}

// A mixer's clock stands only while this count rises. The server sends the rest of a file once its first byte is counted.
func TestATileIsCountedBeforeItIsWhole(t *testing.T) {
	t.Parallel()
	p := electiontest.New(t, electiontest.Config{})
	files := recordtest.NewBoard(p, "entry", 100).Files()
	var log atomic.Pointer[record.Log]
	log.Store(record.NewLog(p.Election, []chunk.Peer{recordtest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		data := files[r.URL.Path[1:]]
		if strings.HasPrefix(r.URL.Path, "/tile/") {
			_, _ = w.Write(data[:1])
			_ = http.NewResponseController(w).Flush()
			for data = data[1:]; log.Load().Downloaded() == 0; {
				if !wait.Sleep(r.Context(), time.Millisecond) {
					return
				}
			}
		}
		_, _ = w.Write(data)
	})}))
	if err := log.Load().Read(t.Context(), must(log.Load().Latest(t.Context())), 0, func(int64, [][]byte) error { return nil }); err != nil {
		t.Error(err)
	}
}

// Each server is as slow as a narrow link would make it, until a second is asked for the same bundle.
func TestAReaderOnANarrowLinkFetchesABundleOnce(t *testing.T) {
	bugtest.Expect(t, "journal/narrow-link-overhead.md", "servers were asked for one bundle")
	p := electiontest.New(t, electiontest.Config{})
	files := recordtest.NewBoard(p, "entry", 100).Files()
	var asked atomic.Int64
	serve := func(w http.ResponseWriter, r *http.Request) {
		data := files[r.URL.Path[1:]]
		if strings.HasPrefix(r.URL.Path, "/tile/entries/") {
			for asked.Add(1); len(data) > 0 && asked.Load() == 1 && wait.Sleep(r.Context(), 50*time.Millisecond); data = data[1:] {
				_, _ = w.Write(data[:1])
				_ = http.NewResponseController(w).Flush()
			}
		}
		_, _ = w.Write(data)
	}
	log := record.NewLog(p.Election, []chunk.Peer{recordtest.Serve(t, serve), recordtest.Serve(t, serve)})
	if err := log.Read(t.Context(), must(log.Latest(t.Context())), 0, func(int64, [][]byte) error { return nil }); err != nil || asked.Load() > 1 {
		t.Errorf("%d servers were asked for one bundle: %v", asked.Load(), err)
	}
}
