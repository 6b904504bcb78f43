package overload

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// closeIdle takes a server's IdleTimeout over. When an HTTP/2 connection ends with a request open, package http starts its own
// timer again, which keeps the whole connection in memory for that long, outside every bound. See journal/voting/bugs/dropped-connections-stayed-in-memory.md.
func closeIdle(server *http.Server) {
	after, next := server.IdleTimeout, server.ConnState
	if after <= 0 {
		return
	}
	server.IdleTimeout = -1
	var timers sync.Map // of *time.Timer, by net.Conn
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if timer, running := timers.LoadAndDelete(conn); running {
			timer.(*time.Timer).Stop()
		}
		if state == http.StateIdle {
			timers.Store(conn, time.AfterFunc(after, func() { _ = conn.Close() })) // The client may have closed it first.
		}
		next(conn, state)
	}
}
