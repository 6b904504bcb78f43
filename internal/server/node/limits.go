package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"hustings/internal/protocol/record"
)

// The most connections that strangers may hold to each listener, and the share
// of the process's files that those may take. The rest is kept for the disk and
// for other parties.
const (
	maxPublic, publicShare        = 1 << 16, 2.0 / 3
	maxHandshakes, handshakeShare = 1 << 12, 1.0 / 16
)

// maxRequests is the most requests in progress on a public listener, where one
// connection may carry hundreds.
const maxRequests = 1 << 15

// Bound answers busy while next has limit requests in progress.
func Bound(limit int64, next http.Handler) http.Handler {
	var running atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer running.Add(-1)
		if running.Add(1) > limit {
			record.WriteProblem(w, record.Problemf(record.Busy, "this node has too many requests in progress"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// A crowd bounds a server's connections. When it is full, it closes the one on
// which nothing has happened for longest, so idle or slow clients never keep a
// newcomer out. Every request may be sent again.
type crowd struct {
	limit int

	mu     sync.Mutex
	queue  list.List // of net.Conn, the stalest first
	places map[net.Conn]*list.Element
}

func newCrowd(most int, share float64) *crowd {
	return &crowd{limit: max(1, int(min(float64(most), share*float64(fileLimit())))), places: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState.
func (c *crowd) track(conn net.Conn, state http.ConnState) {
	switch stalest := c.move(conn, state).(type) {
	case *tls.Conn:
		_ = stalest.NetConn().Close() // A TLS farewell could wait for the client.
	case net.Conn:
		_ = stalest.Close()
	}
}

// trackHandshakes is track for a peer listener, where only a party gets as far as a request.
func (c *crowd) trackHandshakes(conn net.Conn, state http.ConnState) {
	if state != http.StateNew {
		state = http.StateClosed
	}
	c.track(conn, state)
}

// move notes a connection's new state, and returns the one to close, if any.
func (c *crowd) move(conn net.Conn, state http.ConnState) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch place, known := c.places[conn]; {
	case state == http.StateNew:
		if c.places[conn] = c.queue.PushBack(conn); c.queue.Len() > c.limit {
			return c.remove(c.queue.Front())
		}
	case !known:
	case state == http.StateActive || state == http.StateIdle:
		c.queue.MoveToBack(place)
	default:
		c.remove(place)
	}
	return nil
}

func (c *crowd) remove(place *list.Element) net.Conn {
	conn := c.queue.Remove(place).(net.Conn)
	delete(c.places, conn)
	return conn
}
