package host

import (
	"context"
	"io"
	"net"
	"sync"

	"hustings/internal/util/wait"
)

// Proxy carries TCP connections, and can be shut. While it is shut nothing
// passes, not even the end of a connection, and neither side is told: a cut
// cable looks the same. What was sent arrives once it opens. The zero Proxy is open.
type Proxy struct {
	mu     sync.Mutex
	cuts   int
	opened chan struct{} // closed when the last cut heals
}

// Cut shuts the proxy until heal is called.
func (g *Proxy) Cut() (heal func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cuts++; g.cuts == 1 {
		g.opened = make(chan struct{})
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.cuts--; g.cuts == 0 {
			close(g.opened)
		}
	}
}

func (g *Proxy) await(ctx context.Context) {
	g.mu.Lock()
	shut, opened := g.cuts > 0, g.opened
	g.mu.Unlock()
	if shut {
		wait.For(ctx, opened)
	}
}

// Forward passes connections from one address on to another until ctx ends.
// It returns the address that it listens on, for which port 0 picks a port.
func (g *Proxy) Forward(ctx context.Context, from, to string) (string, error) {
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", from)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for ctx.Err() == nil {
			if conn, err := l.Accept(); err == nil {
				go g.carry(ctx, conn, to)
			}
		}
	}()
	return l.Addr().String(), nil
}

func (g *Proxy) carry(ctx context.Context, near net.Conn, to string) {
	defer near.Close()
	g.await(ctx)
	far, err := new(net.Dialer).DialContext(ctx, "tcp", to)
	if err != nil {
		return
	}
	defer far.Close()
	ended := make(chan struct{}, 2)
	pump := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, heldReader{ctx, g, src}) // However it ends, both sides are closed.
		ended <- struct{}{}
	}
	go pump(near, far)
	go pump(far, near)
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

type heldReader struct {
	ctx   context.Context
	proxy *Proxy
	from  io.Reader
}

func (r heldReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.proxy.await(r.ctx)
	return n, err
}
