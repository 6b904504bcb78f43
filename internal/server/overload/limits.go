package overload

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
)

const (
	// publicMemory is the memory that all public connections and requests may hold together, unless memberMemory gives more.
	// Each connection and request is counted at about what package http allocates for it.
	publicMemory     = 256 << 20
	connectionMemory = 32 << 10
	requestMemory    = 12 << 10
	// crowdedMemory is more than a browser's requests hold at once. Beyond it a connection is crowded,
	// and is read only through the gate. Requests that have been read never wait there: they would keep it crowded.
	crowdedMemory = connectionMemory + 16*requestMemory
	// While more than maxCrowd requests of crowded connections are open, none may stay for longer than crowdLife.
	// The garbage collector scans each one's stack, which would take a third of a small machine.
	maxCrowd, crowdLife = 1024, 500 * time.Millisecond
	// handshakeMemory is the same bound for connections to the peer listener that have not yet proved a key.
	handshakeMemory = 64 << 20
	// Under HTTP/2, a frame has at most maxFrameSize bytes, and a body may be maxUnread ahead of its handler.
	maxFrameSize, maxUnread = 16 << 10, 64 << 10
	// So may all of a connection's bodies together, except at an issuer. Another can send it only issuerWindow of claims in a round trip.
	issuerWindow = 1 << 20

	// These fractions of the limit on open files may be used for public connections, other parties' connections,
	// handshakes, lingering sockets and chunks that are being read. The rest is kept for the disk and for outgoing calls.
	publicFiles, partyFiles, handshakeFiles, lingerFiles, chunkFiles = 8.0 / 16, 3.0 / 16, 1.0 / 16, 1.0 / 16, 1.0 / 16
	// leastFiles is the lowest limit under which that rest is enough.
	leastFiles = 4096
	// lingerTime is how long the socket of a stalled request stays open, unread, after
	// its connection is dropped. A flood that saw it close would send the requests again at once.
	lingerTime = 10 * time.Second
)

// A Limiter bounds the memory and the open files that unauthenticated clients hold on
// a listener. It never refuses a new client, and drops the oldest instead.
//
// Connections and requests are kept in one queue. A request joins the back when it
// begins, and moves its connection to the back too. While the queue is over its bound,
// the limiter drops the connection at the front, or that of the request at the front.
// Stalled bodies, slow readers, long polls and idle connections are therefore dropped
// first. A voter's request ends long before it reaches the front.
type Limiter struct {
	maxMemory, maxConnections int
	// fit is nil unless the process has a limit of its own.
	fit *fit
	// window is how far the bodies on one HTTP/2 connection may be ahead of their handlers.
	window int
	// fileMemory is the charge for a request that keeps a chunk's file open. It is so
	// high that those files stay within their share.
	fileMemory int
	// lingering has a place for each socket that lingers.
	lingering chan struct{}
	gate      gate

	mu          sync.Mutex
	queue       list.List // of *queueItem, the oldest first
	crowd       list.List // of the *queueItem that entered it on a crowded connection, the oldest first
	memory      int
	connections map[net.Conn]*connection
	// favoured holds the connection on which each other party last proved who it is.
	favoured map[election.Party]*connection
}

// connection is one that the listener has accepted.
type connection struct {
	net.Conn
	self queueItem
	// memory is that of the connection and its requests.
	memory int
	// A dropped connection no longer counts. stalled means that it had a request in the queue when it was dropped.
	dropped, stalled bool
	// pacing is full while one of its answers has a turn on the link.
	pacing chan struct{}
	// favours counts the parties for which it is favoured.
	favours int
	// crowding is nil unless the connection is crowded. It may be read without the lock.
	crowding atomic.Pointer[crowding]
}

// A crowding is done when its connection stops being crowded.
type crowding struct {
	context.Context
	end context.CancelFunc
}

// noteMemory begins or ends the connection's crowding. The caller holds the lock.
func (c *connection) noteMemory() {
	switch was, is := c.crowding.Load(), c.memory > crowdedMemory && !c.dropped && c.favours == 0; {
	case is && was == nil:
		ctx, end := context.WithCancel(context.Background())
		c.crowding.Store(&crowding{ctx, end})
	case !is && was != nil:
		c.crowding.Store(nil)
		was.end()
	}
}

// A queueItem is a connection or a request.
type queueItem struct {
	limiter *Limiter
	conn    *connection
	memory  int
	place   *list.Element // nil while it is not in the queue
	// crowdPlace is its place in the crowd, if it has one. entered is when it went to the back of the queue.
	crowdPlace *list.Element
	entered    time.Time
}

// share returns a part of the limit on open files.
func share(part float64) int { return max(1, int(part*min(float64(fileLimit()), 1<<20))) }

// CheckFileLimit refuses a limit on the process under which a node would run out of files when it is most needed.
func CheckFileLimit() error { return checkFileLimit(fileLimit()) }

func checkFileLimit(limit uint64) error {
	if limit < leastFiles {
		return fmt.Errorf("this process may open only %d files, and a node needs %d: raise the hard limit, with LimitNOFILE under systemd or ulimit -n in a shell", limit, leastFiles)
	}
	return nil
}

func newLimiter(memory int, files float64) *Limiter {
	return &Limiter{
		maxMemory: memory, maxConnections: share(files), window: maxUnread, fileMemory: max(connectionMemory, memory/share(chunkFiles)),
		lingering: make(chan struct{}, share(lingerFiles)), connections: map[net.Conn]*connection{}, favoured: map[election.Party]*connection{},
		gate: gate{room: processorRoom, nodes: rate.NewLimiter(nodeRate, nodeRate)},
	}
}

// The keys of a request's *connection and *queueItem in its context.
type (
	connectionKey struct{}
	requestKey    struct{}
)

// Limit puts a server's connections and requests under the bound, and behind the gate.
func (l *Limiter) Limit(server *http.Server) {
	next := server.Handler
	server.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: maxFrameSize, MaxReceiveBufferPerConnection: l.window, MaxReceiveBufferPerStream: maxUnread}
	server.ConnContext, server.TLSConfig = l.accept, l.gate.guard(server.TLSConfig)
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			l.forget(conn)
		}
	}
	closeIdle(server)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := &queueItem{limiter: l, conn: r.Context().Value(connectionKey{}).(*connection), memory: requestMemory + l.unread(r)}
		if strings.HasPrefix(r.URL.Path, "/chunk/") {
			request.memory += l.fileMemory
		}
		l.change(func() {
			request.conn.self.enter()
			request.enter()
		})
		defer l.change(request.leave)
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestKey{}, request)))
		if r.ProtoMajor == 2 {
			// Otherwise the end of the answer would wait for its reader outside the bound.
			_ = http.NewResponseController(w).Flush() // The client may have gone.
		}
	})
}

// unread returns the most bytes of a request's body that the server takes before its handler reads them.
// It is 0 where the connection as a whole can hold no more than one request could.
func (l *Limiter) unread(r *http.Request) int {
	switch {
	case r.ProtoMajor != 2 || l.window <= maxUnread:
		return 0
	case r.ContentLength < 0:
		return maxUnread
	}
	return int(min(r.ContentLength, maxUnread))
}

// limitHandshakes bounds a peer listener's connections until their first request, which only a party can make.
func (l *Limiter) limitHandshakes(server *http.Server) {
	server.ConnContext = l.accept
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state != http.StateNew {
			l.forget(conn)
		}
	}
}

func (l *Limiter) accept(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{Conn: conn, pacing: make(chan struct{}, 1)}
	if gated, ok := BeneathTLS(conn).(*gatedConn); ok {
		gated.crowding = &c.crowding
		gated.plain = conn == gated
	}
	c.self = queueItem{limiter: l, conn: c, memory: connectionMemory}
	l.change(func() {
		l.connections[conn] = c
		c.self.enter()
	})
	return context.WithValue(ctx, connectionKey{}, c)
}

func (l *Limiter) forget(conn net.Conn) {
	l.change(func() {
		if c := l.connections[conn]; c != nil {
			l.release(c)
		}
	})
}

// A Connection tells one device's connection from another's, and shows no address.
type Connection struct{ own *connection }

// ConnectionOf returns a request's connection. Those without TLS come from a proxy, which shares them among devices, so they count as one.
func ConnectionOf(r *http.Request) Connection {
	if r.TLS == nil {
		return Connection{}
	}
	own, _ := r.Context().Value(connectionKey{}).(*connection)
	return Connection{own}
}

// Connections returns the number of connections to the public listener.
func (l *Limiter) Connections() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.connections)
}

// change runs edit under the lock, and then drops connections until the rest fit.
func (l *Limiter) change(edit func()) {
	l.mu.Lock()
	edit()
	l.refit()
	var victims []*connection
	for oldest := l.surplus(); oldest != nil; oldest = l.surplus() {
		if c := oldest.conn; !c.dropped {
			c.stalled = c.memory > connectionMemory
			l.release(c)
			victims = append(victims, c)
		}
		oldest.leave()
	}
	l.mu.Unlock()
	for _, victim := range victims {
		l.close(victim)
	}
}

// surplus returns the item that must give way next, or nil if all fit.
func (l *Limiter) surplus() *queueItem {
	if l.memory > l.maxMemory || len(l.connections) > l.maxConnections {
		for range l.queue.Len() {
			oldest := l.queue.Front().Value.(*queueItem)
			if oldest.conn.favours == 0 || oldest.conn.dropped {
				return oldest
			}
			oldest.enter()
		}
	}
	if l.crowd.Len() > maxCrowd {
		if oldest := l.crowd.Front().Value.(*queueItem); oldest.conn.dropped || time.Since(oldest.entered) > crowdLife {
			return oldest
		}
	}
	return nil
}

// release stops counting a connection and its requests.
func (l *Limiter) release(c *connection) {
	c.self.leave()
	l.memory -= c.memory
	c.dropped = true
	c.noteMemory()
	delete(l.connections, c.Conn)
}

// A socket is a *net.TCPConn that can be written to only through Write.
type socket interface {
	net.Conn
	CloseWrite() error
	SetNoDelay(bool) error
	File() (*os.File, error)
}

// close ends a dropped connection.
func (l *Limiter) close(c *connection) {
	conn := BeneathTLS(c.Conn) // Sending TLS's closing alert could block on a client that does not read.
	if socket, ok := conn.(socket); ok && c.stalled {
		l.linger(socket)
	}
	_ = conn.Close() // The client may have closed it first.
}

// BeneathTLS returns the connection that carries a TLS connection, or else conn itself.
func BeneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// linger keeps a copy of a socket open for a while, if there is a place for it.
func (l *Limiter) linger(socket socket) {
	select {
	case l.lingering <- struct{}{}:
	default:
		return
	}
	file, err := socket.File()
	if err != nil { // It is closed already, or the process is short of files.
		<-l.lingering
		return
	}
	time.AfterFunc(lingerTime, func() {
		_ = file.Close() // Nothing was written through it.
		<-l.lingering
	})
}

// enter puts the queueItem at the back of the queue. The caller holds the lock.
func (item *queueItem) enter() {
	item.entered = time.Now()
	switch {
	case item.conn.dropped:
	case item.place != nil:
		item.limiter.queue.MoveToBack(item.place)
	default:
		item.place = item.limiter.queue.PushBack(item)
		if item.conn.crowding.Load() != nil {
			item.crowdPlace = item.limiter.crowd.PushBack(item)
		}
		item.count(item.memory)
	}
}

// leave takes the queueItem out of the queue. The caller holds the lock.
func (item *queueItem) leave() {
	if item.place != nil {
		item.limiter.queue.Remove(item.place)
		if item.crowdPlace != nil {
			item.limiter.crowd.Remove(item.crowdPlace)
		}
		item.place = nil
		item.crowdPlace = nil
		item.count(-item.memory)
	}
}

func (item *queueItem) count(memory int) {
	if !item.conn.dropped {
		item.conn.memory += memory
		item.limiter.memory += memory
		item.conn.noteMemory()
	}
}

// Charge adds memory that a public request holds for its answer, until it ends.
// Bytes that all requests share need no charge.
func Charge(ctx context.Context, memory int) {
	if request, ok := ctx.Value(requestKey{}).(*queueItem); ok {
		request.limiter.change(func() {
			request.memory += memory
			if request.place != nil {
				request.count(memory)
			}
		})
	}
}

// Exempt runs work during which a public request waits for the node, not for its client.
// The request leaves the queue meanwhile, so the caller must bound such work itself.
func Exempt(ctx context.Context, work func()) {
	if request, ok := ctx.Value(requestKey{}).(*queueItem); ok {
		request.limiter.change(request.leave)
		defer request.limiter.change(request.enter)
	}
	work()
}

// Favour is for a request that has proved to come from another party. Its connection is neither dropped nor held at
// the gate, until that party is favoured on another. So no crowd of voters comes between nodes that need one another.
func Favour(ctx context.Context, party election.Party) {
	if request, ok := ctx.Value(requestKey{}).(*queueItem); ok {
		l := request.limiter
		l.change(func() {
			if former := l.favoured[party]; former != nil {
				former.favours--
				defer former.noteMemory()
			}
			l.favoured[party] = request.conn
			request.conn.favours++
			request.conn.noteMemory()
		})
	}
}

// Release takes a request's connection out of the bound for good. It is for a client
// that has proved who it is, whose long transfer a flood must not be able to cut off.
func Release(ctx context.Context) {
	if request, ok := ctx.Value(requestKey{}).(*queueItem); ok {
		request.limiter.forget(request.conn.Conn)
	}
}
