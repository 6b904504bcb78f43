package node

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// publicMemory is what the public's connections and requests may hold together.
	// Each counts as about the memory that it takes in package http.
	publicMemory     = 256 << 20
	connectionMemory = 32 << 10
	requestMemory    = 12 << 10
	// handshakeMemory is the same for connections to the peer listener that have yet to prove a key.
	handshakeMemory = 64 << 20

	// These shares of the process's files may go to the public's connections, to handshakes,
	// to lingering sockets and to chunks that are being read. The rest is for the disk and other parties.
	publicFiles, handshakeFiles, lingerFiles, chunkFiles = 5.0 / 8, 1.0 / 16, 1.0 / 8, 1.0 / 16
	// lingerTime is how long the socket of a stalled request stays open, unread, after
	// its connection is dropped. A flood that saw it close would send the requests again at once.
	lingerTime = 10 * time.Second
)

// occupancy bounds what strangers hold on a listener, and never refuses a newcomer.
//
// Connections and requests stand in one queue. A request joins it when it begins,
// and a connection moves to the back whenever one of its requests does. While the
// queue holds too much, the connection of its oldest member is dropped. So stalled
// bodies, slow readers, long polls and idle connections make room for a voter,
// whose request is over long before it gets to the front.
type occupancy struct {
	maxMemory, maxConnections int
	// fileMemory is the charge for a request that keeps a chunk's file open. It is so
	// high that those files stay within their share.
	fileMemory int
	// lingering has a place for each socket that lingers.
	lingering chan struct{}

	mu          sync.Mutex
	queue       list.List // of *occupant, the oldest first
	memory      int
	connections map[net.Conn]*connection
}

// connection is one that the listener has accepted.
type connection struct {
	net.Conn
	self occupant
	// memory is that of the connection and its requests.
	memory int
	// Once it is dropped, it no longer counts. stalled says that it had a request in the queue then.
	dropped, stalled bool
}

// An occupant is a connection or a request.
type occupant struct {
	of     *occupancy
	conn   *connection
	memory int
	place  *list.Element // nil while it is not in the queue
}

func newOccupancy(memory int, files float64) *occupancy {
	share := func(part float64) int { return max(1, int(part*min(float64(fileLimit()), 1<<20))) }
	return &occupancy{
		maxMemory: memory, maxConnections: share(files), fileMemory: max(connectionMemory, memory/share(chunkFiles)),
		lingering: make(chan struct{}, share(lingerFiles)), connections: map[net.Conn]*connection{},
	}
}

// The keys of a request's *connection and *occupant in its context.
type (
	connectionKey struct{}
	requestKey    struct{}
)

// guard puts a server's connections and requests under the bound.
func (o *occupancy) guard(server *http.Server) {
	next := server.Handler
	server.ConnContext = o.accept
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			o.forget(conn)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := &occupant{of: o, conn: r.Context().Value(connectionKey{}).(*connection), memory: requestMemory}
		if strings.HasPrefix(r.URL.Path, "/chunk/") {
			request.memory += o.fileMemory
		}
		o.change(func() {
			request.conn.self.enter()
			request.enter()
		})
		defer o.change(request.leave)
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestKey{}, request)))
		if r.ProtoMajor == 2 {
			// Otherwise the end of the answer would wait for its reader outside the bound.
			_ = http.NewResponseController(w).Flush() // The client may have gone.
		}
	})
}

// guardHandshakes is guard for a peer listener, where only a party gets as far as a request.
func (o *occupancy) guardHandshakes(server *http.Server) {
	server.ConnContext = o.accept
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state != http.StateNew {
			o.forget(conn)
		}
	}
}

func (o *occupancy) accept(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{Conn: conn}
	c.self = occupant{of: o, conn: c, memory: connectionMemory}
	o.change(func() {
		o.connections[conn] = c
		c.self.enter()
	})
	return context.WithValue(ctx, connectionKey{}, c)
}

func (o *occupancy) forget(conn net.Conn) {
	o.change(func() {
		if c := o.connections[conn]; c != nil {
			o.release(c)
		}
	})
}

// change runs edit under the lock, and then drops connections until the rest fit.
func (o *occupancy) change(edit func()) {
	var victims []*connection
	o.mu.Lock()
	for edit(); o.memory > o.maxMemory || len(o.connections) > o.maxConnections; {
		oldest := o.queue.Front().Value.(*occupant)
		if c := oldest.conn; !c.dropped {
			c.stalled = c.memory > connectionMemory
			o.release(c)
			victims = append(victims, c)
		}
		oldest.leave()
	}
	o.mu.Unlock()
	for _, victim := range victims {
		o.close(victim)
	}
}

// release stops counting a connection and its requests.
func (o *occupancy) release(c *connection) {
	c.self.leave()
	o.memory -= c.memory
	c.dropped = true
	delete(o.connections, c.Conn)
}

// close ends a dropped connection.
func (o *occupancy) close(c *connection) {
	conn := c.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // A TLS farewell could wait for the client.
	}
	if socket, ok := conn.(*net.TCPConn); ok && c.stalled {
		o.linger(socket)
	}
	_ = conn.Close() // The client may have closed it first.
}

// linger keeps a copy of a socket open for a while, if there is a place for it.
func (o *occupancy) linger(socket *net.TCPConn) {
	select {
	case o.lingering <- struct{}{}:
	default:
		return
	}
	file, err := socket.File()
	if err != nil { // It is closed already, or the process is short of files.
		<-o.lingering
		return
	}
	time.AfterFunc(lingerTime, func() {
		_ = file.Close() // Nothing was written through it.
		<-o.lingering
	})
}

// enter puts the occupant at the back of the queue. The caller holds the lock.
func (x *occupant) enter() {
	switch {
	case x.conn.dropped:
	case x.place != nil:
		x.of.queue.MoveToBack(x.place)
	default:
		x.place = x.of.queue.PushBack(x)
		x.count(x.memory)
	}
}

// leave takes the occupant out of the queue. The caller holds the lock.
func (x *occupant) leave() {
	if x.place != nil {
		x.of.queue.Remove(x.place)
		x.place = nil
		x.count(-x.memory)
	}
}

func (x *occupant) count(memory int) {
	if !x.conn.dropped {
		x.conn.memory += memory
		x.of.memory += memory
	}
}

// Charge adds memory that a public request holds for its answer, until it ends.
// Bytes that all requests share need no charge.
func Charge(ctx context.Context, memory int) {
	if request, ok := ctx.Value(requestKey{}).(*occupant); ok {
		request.of.change(func() {
			if request.memory += memory; request.place != nil {
				request.count(memory)
			}
		})
	}
}

// Exempt runs work for a public request that waits for the node, not for its
// client. Meanwhile the request does not count, so the caller must bound such work.
func Exempt(ctx context.Context, work func()) {
	if request, ok := ctx.Value(requestKey{}).(*occupant); ok {
		request.of.change(request.leave)
		defer request.of.change(request.enter)
	}
	work()
}
