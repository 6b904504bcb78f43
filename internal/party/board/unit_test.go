package board

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

func TestTicketsAreBoundedSharedAndExpire(t *testing.T) {
	ts, now := newTickets(), time.Now()
	a := ts.submit([]byte("a"), nil, now, 2)
	b := ts.submit([]byte("b"), nil, now.Add(time.Hour), 2)
	if ts.submit([]byte("c"), nil, now, 2) != nil || ts.submit([]byte("a"), nil, now, 2) != a || ts.committed([]byte("b"), nil) != b {
		t.Fatal("a full table must take copies of its entries, and nothing else")
	}
	ts.proposed(ts.take(9), now, false)
	later := now.Add(time.Second)
	if due := ts.overdue(later, later); !slices.Equal(due, []*ticket{b}) || a.wait(t.Context()) != undecided || ts.waiting() != 1 {
		t.Fatalf("after one expired, %d are due and %d wait", len(due), ts.waiting())
	}
	ts.submit([]byte("c"), nil, now, 2)
	if ts.overdue(later, later); len(ts.take(9)) != 0 {
		t.Error("a ticket that expired in the queue stayed there")
	}
}

func TestReadersShareARateAndAVoterDoesNotWaitForThem(t *testing.T) {
	r := &replica{state: electiontest.New(t, electiontest.Config{}).State}
	r.joined.Set(true)
	synctest.Test(t, func(t *testing.T) {
		const rate, size, readers = 1 << 20, 1 << 16, 2000
		shared, body := newThrottle(r, rate), make([]byte, size)
		var served atomic.Int64
		read := func(limited func(int, http.HandlerFunc) http.HandlerFunc, first int) {
			w := httptest.NewRecorder()
			limited(first, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })(w, httptest.NewRequest(http.MethodGet, "/", nil))
			served.Add(int64(w.Body.Len()))
		}
		began := time.Now()
		var wg sync.WaitGroup
		for range readers {
			wg.Go(func() { read(shared.limit, requestBytes) })
		}
		synctest.Wait()
		if read(shared.limitBeyond, size); time.Since(began) > 0 {
			t.Errorf("a voter waited %v", time.Since(began))
		}
		wg.Wait()
		if got := float64(served.Load()) / time.Since(began).Seconds(); served.Load() != (readers+1)*size || got < 0.9*rate || got > 1.1*rate {
			t.Errorf("served %d bytes, at %.0f a second", served.Load(), got)
		}
	})
}

func TestTurnoutChartStaysSmallAndEven(t *testing.T) {
	var points []record.Turnout
	const end = 20_000
	for now := range end + 1 {
		points = withPoint(points, record.Turnout{Time: int64(now), Ballots: now})
	}
	if len(points) < turnoutPoints/2 || len(points) > turnoutPoints+2 || points[0].Time != 0 || points[len(points)-1].Ballots != end {
		t.Fatalf("%d points from %v to %v", len(points), points[0], points[len(points)-1])
	}
	for i := 1; i < len(points); i++ {
		if points[i].Time-points[i-1].Time > 2*end/turnoutPoints {
			t.Fatalf("a gap after %v", points[i-1])
		}
	}
}

func FuzzSplitBatch(f *testing.F) {
	f.Add(record.AppendBundle([]byte{batchVersion}, []byte("one"), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries := splitBatch(data); entries != nil && !bytes.Equal(record.AppendBundle([]byte{batchVersion}, entries...), data) {
			t.Fatal("a batch has two encodings")
		}
	})
}

func FuzzCertificate(f *testing.F) {
	poll, raw := electiontest.New(f, electiontest.Config{}), []byte("entry")
	good := certificateBy(poll, raw, 0, 2, 4)
	f.Add(good)
	f.Add(certificateBy(poll, raw, 0, 2, 2))
	f.Add(certificateBy(poll, raw, 2, 0, 4))
	f.Add(certificateBy(poll, raw, 0, 2))
	f.Add(certificateBy(poll, []byte("other"), 0, 2, 4))
	f.Fuzz(func(t *testing.T, certificate []byte) {
		if certifies(poll.Election, certificate, raw) != bytes.Equal(certificate, good) {
			t.Errorf("%x is judged wrongly", certificate)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: frameNews, size: 9}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, got.appendTo(nil)) {
			t.Fatal("a frame has two encodings")
		}
	})
}

// FuzzTurnout gives a replica any chart with a good checksum.
func FuzzTurnout(f *testing.F) {
	f.Add([]byte(`[{"time":5,"claims":1,"ballots":0},{"time":-9000000000000000000}]`))
	f.Add([]byte(`[{"time":-9000000000000000000}]`))
	r := &replica{node: &node.Node{DataDir: f.TempDir()}}
	f.Fuzz(func(t *testing.T, points []byte) {
		chart := fmt.Appendf(nil, `{"version":%d,"crc":%d,"points":%s}`, turnoutVersion, crc32.ChecksumIEEE(points), points)
		if err := os.WriteFile(r.path(turnoutFile), chart, 0o600); err != nil {
			t.Fatal(err)
		}
		r.turnout.Set(nil)
		r.loadTurnout()
		latest := record.Turnout{Time: 1 << 31}
		if chart := withPoint(r.turnout.Load(), latest); chart[len(chart)-1] != latest {
			t.Fatalf("the chart %v lacks its last point", chart)
		}
	})
}

// FuzzRequests gives a replica any path and any submission. It must answer with
// a success or a problem, and go on running.
func FuzzRequests(f *testing.F) {
	for _, target := range []string{"/tile/0/x001/002.p/3", "/entries?kind=roll,deal&from=2", "/slot/3", "/ballot/00", "/checkpoint?after=1", "/", "/chunks?epoch=1&from=2", "/chunk/00", "/?from=0&to=2"} {
		f.Add(target, []byte{0, 2, byte(election.KindStop), 0})
	}
	c := openPoll(f, electiontest.Config{Replicas: 1}, Options{})
	f.Add("/status", record.AppendBundle(nil, c.newVoters(1)[0].claim, c.Entries[0]))
	r := c.at(0)
	f.Fuzz(func(t *testing.T, target string, submission []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		serve := func(mux http.Handler, req *http.Request) {
			w := httptest.NewRecorder()
			mux.ServeHTTP(w, req)
			var problem record.Problem
			isPage := req.URL.Path == "/" || req.URL.Path == "/board"
			if w.Code >= http.StatusBadRequest && w.Code != http.StatusMethodNotAllowed && !isPage && (json.Unmarshal(w.Body.Bytes(), &problem) != nil || problem.Code == "") {
				t.Fatalf("%s: status %d: %s", req.URL, w.Code, w.Body)
			}
		}
		if req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://board/"+strings.TrimPrefix(target, "/"), nil); err == nil {
			serve(r.node.Public, req)
			serve(r.handle(r.serveRange), req)
		}
		serve(r.node.Private, httptest.NewRequestWithContext(ctx, http.MethodPost, "/submit", bytes.NewReader(submission)))
		serve(r.handle(r.serveHold), httptest.NewRequestWithContext(ctx, http.MethodPost, "/hold", bytes.NewReader(submission)))
		if err := r.failure.Load(); err != nil {
			t.Fatal(err)
		}
	})
}
