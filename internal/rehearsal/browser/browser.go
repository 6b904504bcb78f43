// Package browser makes HTTPS requests as a browser does, for generated voters.
//
// A Browser has one HTTP/2 connection to each host. It makes a full TLS handshake with a
// post-quantum key share, sends Chrome's settings and a browser's headers, and resets the
// stream of a request that is given up. Unlike package http, it starts no goroutine for a
// request and keeps no buffers for a connection, since one machine must run tens of thousands.
package browser

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// maxRequestSize is above the size of any ballot. A body is sent whole, and a server may keep back a little of its window.
const maxRequestSize = initialWindow - maxFrameSize

// Browser is an http.RoundTripper for URLs that name their port.
type Browser struct {
	ctx  context.Context
	tls  *tls.Config
	dial func(address string) (net.Conn, error)

	mu          sync.Mutex
	connections map[string]*connection
}

// New returns a browser whose connections all close when ctx ends. With a config it checks certificates. Without one it
// makes a handshake that costs the server as much and itself far less, and keeps nothing secret.
func New(ctx context.Context, config *tls.Config, dial func(address string) (net.Conn, error)) *Browser {
	return &Browser{ctx: ctx, tls: config, dial: dial, connections: map[string]*connection{}}
}

// RoundTrip returns once the whole answer has come. Its body is a *Body.
func (b *Browser) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	c, reused := b.connect(request.URL.Host)
	response, err := c.exchange(request, body)
	if reused && errors.Is(err, errClosed) { // The server dropped an idle connection just then.
		c, _ = b.connect(request.URL.Host)
		return c.exchange(request, body)
	}
	return response, err
}

func readBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	body, err := io.ReadAll(io.LimitReader(request.Body, maxRequestSize+1))
	if len(body) > maxRequestSize {
		return nil, fmt.Errorf("a request may have at most %d bytes", maxRequestSize)
	}
	return body, err
}

// connect returns the connection to a host, which may still be in its handshake.
func (b *Browser) connect(host string) (c *connection, reused bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c := b.connections[host]; c != nil && !c.retired.Load() {
		return c, true
	}
	opened := newConnection()
	b.connections[host] = opened
	go func() { opened.end(b.run(opened, host)) }()
	return opened, false
}

// run opens a connection, and reads from it until it fails.
func (b *Browser) run(c *connection, host string) error {
	name, _, err := net.SplitHostPort(host)
	if err != nil {
		return err
	}
	socket, err := b.dial(host)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(b.ctx, func() { socket.Close() })()

	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	secure, err := b.handshake(socket, name)
	if err != nil {
		return err
	}
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if err := c.greet(secure); err != nil {
		return err
	}
	return c.readFrames()
}

func (b *Browser) handshake(socket net.Conn, serverName string) (io.ReadWriter, error) {
	if b.tls == nil {
		return quickHandshake(socket, serverName)
	}
	config := b.tls.Clone()
	config.ServerName = serverName
	config.NextProtos = []string{"h2", "http/1.1"}
	secure := tls.Client(socket, config)
	return secure, secure.Handshake()
}
