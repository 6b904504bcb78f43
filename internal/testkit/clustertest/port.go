package clustertest

import (
	"net"
	"sync"
	"testing"
)

// port is a loopback address that stays the test's own while its node is down,
// so that no other program can take it and receive the cluster's requests.
type port struct {
	net.Listener
	mu      sync.Mutex
	current *lease
}

// lease is one run of a node on a port. Closing it cuts its connections.
type lease struct {
	*port
	incoming chan net.Conn
	closed   chan struct{}
	conns    []net.Conn
}

func newPort(t testing.TB) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	p := &port{Listener: listener}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.deliver(conn)
		}
	}()
	return p
}

func (p *port) deliver(conn net.Conn) {
	p.mu.Lock()
	l := p.current
	if l != nil {
		l.conns = append(l.conns, conn)
	}
	p.mu.Unlock()
	if l == nil {
		_ = conn.Close()
		return
	}
	select {
	case l.incoming <- conn:
	case <-l.closed:
	}
}

func (p *port) listen() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = &lease{port: p, incoming: make(chan net.Conn), closed: make(chan struct{})}
	return p.current
}

func (l *lease) Accept() (net.Conn, error) {
	select {
	case conn := <-l.incoming:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *lease) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == l {
		l.current = nil
		close(l.closed)
		for _, conn := range l.conns {
			_ = conn.Close()
		}
	}
	return nil
}
