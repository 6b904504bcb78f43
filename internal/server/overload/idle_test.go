package overload

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"
)

// startIdling returns a limited server, and a channel that is told when a connection of its has ended, and then when that has been collected.
func startIdling(t *testing.T, http2 bool, idle time.Duration, serve http.HandlerFunc) (*httptest.Server, chan string) {
	server, events := httptest.NewUnstartedServer(serve), make(chan string, 2)
	server.EnableHTTP2, server.Config.IdleTimeout = http2, idle
	New().Limit(server.Config)
	accept, note := server.Config.ConnContext, server.Config.ConnState
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx = accept(ctx, conn)
		runtime.AddCleanup(ctx.Value(connectionKey{}).(*connection), func(event string) { events <- event }, "collected")
		return ctx
	}
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		note(conn, state)
		if state == http.StateClosed {
			events <- "closed"
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, events
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		server, events := startIdling(t, http2, 100*time.Millisecond, func(http.ResponseWriter, *http.Request) {})
		if answer, err := server.Client().Get(server.URL); err == nil { //nolint:noctx // On a slow machine, it is idle before the request.
			must(0, answer.Body.Close())
		}
		<-events
	}
}

func TestAConnectionThatEndsDuringARequestIsFreed(t *testing.T) {
	server, events := startIdling(t, true, time.Hour, func(_ http.ResponseWriter, r *http.Request) {
		must(0, BeneathTLS(r.Context().Value(connectionKey{}).(*connection).Conn).Close())
		<-r.Context().Done()
	})
	if _, err := server.Client().Get(server.URL); err == nil { //nolint:noctx,bodyclose // It fails.
		t.Fatal("the request was answered")
	}
	<-events
	for deadline := time.Now().Add(time.Minute); len(events) == 0; time.Sleep(10 * time.Millisecond) {
		runtime.GC()
		if time.Now().After(deadline) {
			t.Fatal("the connection is still in memory")
		}
	}
}
