package overload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

// visitor is one connection to a server.
type visitor struct{ net.Conn }

func guardedServer(t *testing.T, guard func(*http.Server), handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	guard(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server
}

func crowdedServer(t *testing.T, guard func(*http.Server)) (visit func() visitor) {
	server := guardedServer(t, guard, func(http.ResponseWriter, *http.Request) {})
	return func() visitor {
		conn := must(net.Dial("tcp", server.Listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		return visitor{conn}
	}
}

func (v visitor) isServed() bool {
	fmt.Fprint(v, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(v), nil)
	return err == nil && response.Body.Close() == nil
}

func TestAFullListenerDropsItsStalestConnection(t *testing.T) {
	l := newLimiter(publicMemory, 1)
	l.maxConnections = 3
	visit := crowdedServer(t, l.Limit)
	regular, silent, other := visit(), visit(), visit()
	if !other.isServed() || !regular.isServed() {
		t.Fatal("a connection within the limit was dropped")
	}
	if !visit().isServed() {
		t.Error("a newcomer was kept out")
	}
	if silent.isServed() || !regular.isServed() {
		t.Error("the wrong connection was dropped")
	}
}

func TestStrangersCannotDisplaceAParty(t *testing.T) {
	visit := crowdedServer(t, newLimiter(2*connectionMemory, 1).limitHandshakes)
	party := visit()
	if !party.isServed() {
		t.Fatal("the party was not served")
	}
	first, _, _ := visit(), visit(), visit()
	if !visit().isServed() || first.isServed() || !party.isServed() {
		t.Error("the wrong connection was dropped")
	}
}

func TestAReleasedConnectionOutlastsAnyFlood(t *testing.T) {
	l, uploading := newLimiter(4*connectionMemory, 1), make(chan bool)
	server := guardedServer(t, l.Limit, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			Release(r.Context())
			uploading <- true
			_, _ = io.Copy(io.Discard, r.Body)
		}
	})
	connect := func() visitor {
		conn := must(net.Dial("tcp", server.Listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return visitor{conn}
	}
	party := connect()
	fmt.Fprint(party, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
	<-uploading
	for range 10 {
		if !connect().isServed() {
			t.Fatal("a newcomer was kept out")
		}
	}
	fmt.Fprint(party, "x")
	if response, err := http.ReadResponse(bufio.NewReader(party), nil); err != nil || response.Body.Close() != nil {
		t.Error("the party's upload was cut off:", err)
	}
}

func TestAPartysLatestConnectionOutlastsACrowd(t *testing.T) {
	l := newLimiter(4*connectionMemory, 1)
	open := func(favoured bool, requests int) *connection {
		conn, _ := net.Pipe()
		c := l.accept(t.Context(), conn).Value(connectionKey{}).(*connection)
		if favoured {
			Favour(context.WithValue(t.Context(), requestKey{}, &queueItem{limiter: l, conn: c}), election.Party{Role: election.Issuer})
		}
		for range requests {
			l.change((&queueItem{limiter: l, conn: c, memory: requestMemory}).enter)
		}
		return c
	}
	former, latest := open(true, 0), open(true, 1)
	for range 100 {
		open(false, 1)
	}
	if !former.dropped || latest.dropped {
		t.Errorf("the party's former connection was dropped: %v; its latest: %v", former.dropped, latest.dropped)
	}
	if open(true, 100).crowding.Load() != nil {
		t.Error("a party's requests wait at the gate")
	}
}

// A member who has paused to think would otherwise have to get through the crowd a second time.
func TestAStrainedNodeKeepsIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(publicMemory, 1)
		open := func() *connection {
			conn, _ := net.Pipe()
			return l.accept(t.Context(), conn).Value(connectionKey{}).(*connection)
		}
		thinking := open()
		time.Sleep(time.Minute)
		l.gate.delayed = time.Now()
		open()
		if thinking.dropped {
			t.Error("the connection was dropped")
		}
	})
}

func TestStalledRequestsMakeRoomForAVoter(t *testing.T) {
	const room, floods, each = 1 << 20, 12, 20
	for name, stall := range map[string]http.HandlerFunc{
		"a body that never comes": func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) },
		"a long poll":             func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"an answer that is never read": func(w http.ResponseWriter, r *http.Request) {
			Charge(r.Context(), 8<<10)
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 8<<10))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, began, ended, working := newLimiter(room, 1), make(chan bool), make(chan bool, floods*each), make(chan bool)
			server := guardedServer(t, l.Limit, func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/stall":
					began <- true
					stall(w, r)
					ended <- true
				case "/work":
					Exempt(r.Context(), func() { working <- true; <-working })
				}
			})
			newClient := func() *http.Client {
				transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}
				transport.Protocols.SetUnencryptedHTTP2(true)
				return &http.Client{Transport: transport}
			}
			post := func(ctx context.Context, client *http.Client, path string, body io.Reader) error {
				response, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, body)))
				if err == nil {
					context.AfterFunc(ctx, func() { _ = response.Body.Close() })
				}
				return err
			}
			voter, answered := newClient(), make(chan error)
			go func() { answered <- post(t.Context(), voter, "/work", nil) }()
			<-working
			for range floods {
				flood := newClient()
				for range each {
					never, _ := io.Pipe()
					go func() { _ = post(t.Context(), flood, "/stall", never) }()
					<-began
				}
				if err := post(t.Context(), voter, "/", nil); err != nil {
					t.Fatal("a voter was shut out:", err)
				}
			}
			for range floods*each - room/requestMemory {
				<-ended
			}
			working <- true
			if <-answered != nil {
				t.Error("a request that the node was working on was dropped")
			}
		})
	}
}

func TestAConnectionWhoseManyRequestsStallGivesWayLongBeforeMemoryRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(publicMemory, 1)
		open := func(requests int) *connection {
			conn, _ := net.Pipe()
			c := l.accept(t.Context(), conn).Value(connectionKey{}).(*connection)
			for range requests {
				l.change((&queueItem{limiter: l, conn: c, memory: requestMemory}).enter)
			}
			return c
		}
		browser, proxy := open(6), open(200)
		time.Sleep(time.Minute)
		open(1)
		if proxy.dropped {
			t.Error("a crowded connection was dropped though it was alone")
		}
		var flood []*connection
		for range 20 {
			flood = append(flood, open(250))
		}
		if flood[0].dropped {
			t.Error("a connection was dropped before its requests had stalled")
		}
		time.Sleep(crowdLife + 1)
		open(1)
		if browser.dropped || !flood[0].dropped || flood[0].crowding.Load() != nil || l.crowd.Len() > maxCrowd {
			t.Errorf("the wrong connections were dropped, and %d requests of crowded ones are left", l.crowd.Len())
		}
	})
}

// A proxy's connection is crowded by any burst. If its requests waited at the gate, they would keep it so.
func TestRequestsThatHaveBeenReadDoNotWaitAtTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 100
		l, answer := newLimiter(publicMemory, 1), make(chan bool)
		l.gate.room = func(int) int { return 0 }
		var begun atomic.Int64
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { begun.Add(1); <-answer })}
		l.Limit(server)
		conn, _ := net.Pipe()
		ctx := l.accept(t.Context(), conn)
		for range burst {
			go server.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "https://node/", nil))
		}
		synctest.Wait()
		proxy := ctx.Value(connectionKey{}).(*connection)
		if begun.Load() != burst || proxy.crowding.Load() == nil {
			t.Errorf("%d of %d requests have begun; crowded: %v", begun.Load(), burst, proxy.crowding.Load() != nil)
		}
		close(answer)
		synctest.Wait()
		if proxy.crowding.Load() != nil {
			t.Error("the connection is still crowded after its burst")
		}
	})
}

func TestMembersRoomFollowsTheMachine(t *testing.T) {
	for _, c := range []struct{ gib, files, thinkers int }{{0, 15_000, 8192}, {2, 750_000, 8192}, {32, 750_000, 32768}, {512, 15_000, 20625}} {
		got := memberMemory(uint64(c.gib)<<30, math.MaxInt64, c.files) / connectionMemory
		if got != c.thinkers {
			t.Errorf("%d GiB and %d files give memory for %d connections, want %d", c.gib, c.files, got, c.thinkers)
		}
	}
	if got := memberMemory(8<<30, 7<<30, 750_000) / (connectionMemory + requestMemory); got < 100_000 {
		t.Errorf("7 GiB of its own give a node memory for %d waiting requests", got)
	}
}

// Each connection holds three times what it is counted at. The oldest give way before the process's own memory is full.
func TestAFloodStaysWithinTheProcessesOwnMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, held = 1 << 30, 3 * connectionMemory
		l, collections := newLimiter(room, 1), uint64(0)
		l.maxConnections = math.MaxInt
		l.fit = &fit{most: room, room: room, measure: func() (int, uint64) { return held * len(l.connections), collections }}
		for i := range 30_000 {
			conn, _ := net.Pipe()
			l.accept(t.Context(), conn)
			if i%500 == 0 {
				collections++
				time.Sleep(refitEvery)
			}
			if live := held * len(l.connections); live > room+500*held {
				t.Fatalf("%d MiB are live", live>>20)
			}
		}
	})
}

// An issuer's window is far above a connection's charge, so each request pays for the body that it may leave unread.
func TestUnreadBodiesAreCounted(t *testing.T) {
	l := newLimiter(publicMemory, 1)
	l.window = issuerWindow
	held := 0
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { held = l.memory })}
	l.Limit(server)
	conn, _ := net.Pipe()
	request := httptest.NewRequestWithContext(l.accept(t.Context(), conn), http.MethodPost, "/", nil)
	request.ProtoMajor = 2
	for length, want := range map[int64]int{-1: maxUnread, 0: 0, 300: 300, 1 << 30: maxUnread} {
		request.ContentLength = length
		server.Handler.ServeHTTP(httptest.NewRecorder(), request)
		if held != connectionMemory+requestMemory+want {
			t.Errorf("with a body of length %d, the listener counts %d bytes", length, held)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
