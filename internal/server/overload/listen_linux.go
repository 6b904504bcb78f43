package overload

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pushDelay is the longest that written bytes wait for more to share their packet. A busy node
// takes a few milliseconds over the frames of one answer.
const pushDelay = 4 * time.Millisecond

// savePackets makes a listener's connections use few packets, on which the cost of a voter largely depends.
//
// Linux would send each first acknowledgement in a packet of its own, and here it goes with the answer.
// Package http writes every HTTP/2 frame apart, and a large one in two pieces, so one voter's
// answers would take dozens of packets. Here such a socket can be corked, and is then pushed after pushDelay.
//
// A connection is also accepted only once its first bytes have come, or after a second, so that it reaches the gate at once.
func savePackets(listener *net.TCPListener) (net.Listener, error) {
	return &corkingListener{TCPListener: listener}, errors.Join(setOption(listener, syscall.TCP_QUICKACK, 0), setOption(listener, syscall.TCP_DEFER_ACCEPT, 1))
}

func setOption(conn syscall.Conn, option, value int) error {
	return control(conn, func(fd int) error { return syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, option, value) })
}

func tcpInfo(conn syscall.Conn) (info *unix.TCPInfo, err error) {
	err = control(conn, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

func control(conn syscall.Conn, call func(fd int) error) error {
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(fd uintptr) { err = call(int(fd)) })
	return errors.Join(controlErr, err)
}

type corkingListener struct {
	*net.TCPListener
	mu sync.Mutex
	// written holds the connections that the next push is for.
	written []*corkedConn
}

func (l *corkingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &corkedConn{socket: conn, raw: conn, listener: l}, nil
}

// setBacklog listens again, by which Linux changes only the length of the queue.
func (l *corkingListener) setBacklog(length int) error {
	return control(l.TCPListener, func(fd int) error { return syscall.Listen(fd, length) })
}

func (l *corkingListener) backlogIsFull() (bool, error) {
	info, err := tcpInfo(l.TCPListener)
	// For a listener, these two fields give the queue's length and its bound.
	return err == nil && info.Unacked >= info.Sacked, err
}

func (l *corkingListener) push() {
	l.mu.Lock()
	written := l.written
	l.written = nil
	l.mu.Unlock()
	for _, c := range written {
		c.waiting.Store(false)
		_ = c.SetNoDelay(true) // By tcp(7), this sends what a cork holds. A closed socket has sent it already.
	}
}

type corkedConn struct {
	socket
	raw      syscall.Conn
	listener *corkingListener
	waiting  atomic.Bool
	corked   atomic.Bool
}

// cork may fail, and the connection then only takes more packets.
func (c *corkedConn) cork() { c.corked.Store(setOption(c.raw, syscall.TCP_CORK, 1) == nil) }

func (c *corkedConn) hasLeft() bool {
	info, err := tcpInfo(c.raw) // If this fails, the handshake will show how things stand.
	return err == nil && (info.State == unix.BPF_TCP_CLOSE || info.State == unix.BPF_TCP_CLOSE_WAIT)
}

func (c *corkedConn) Write(data []byte) (int, error) {
	n, err := c.socket.Write(data)
	if l := c.listener; c.corked.Load() && !c.waiting.Swap(true) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.written = append(l.written, c)
		if len(l.written) == 1 {
			time.AfterFunc(pushDelay, l.push)
		}
	}
	return n, err
}
