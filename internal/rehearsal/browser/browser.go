// Package browser makes HTTPS requests as a browser does, for generated voters.
//
// A Browser makes a full TLS handshake with a post-quantum key share, lets the server choose the version of HTTP, and sends a browser's
// headers. Under HTTP/2 it has one connection to each host, with Chrome's settings, and resets the stream of a request that is given up.
// Under HTTP/1.1 it has one for each request under way, and closes that instead. Unlike package http, it starts no goroutine for a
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
	idle        map[string][]*serial
}

// New returns a browser whose connections all close when ctx ends. With a config it checks certificates. Without one it
// makes a handshake that costs the server as much and itself far less, and keeps nothing secret.
func New(ctx context.Context, config *tls.Config, dial func(address string) (net.Conn, error)) *Browser {
	return &Browser{ctx: ctx, tls: config, dial: dial, connections: map[string]*connection{}, idle: map[string][]*serial{}}
}

// RoundTrip returns once the whole answer has come. Its body is a *Body.
func (b *Browser) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	for {
		response, reused, err := b.try(request, body)
		if droppedIdle := reused && errors.Is(err, errClosed); !droppedIdle && !errors.Is(err, errSerial) {
			return response, err
		}
	}
}

// errSerial sends on the requests that were waiting for a new connection.
var errSerial = errors.New("the server chose HTTP/1.1")

// try makes a request on an idle connection, or on the host's shared one, which may still be in its handshake.
func (b *Browser) try(request *http.Request, body []byte) (response *http.Response, reused bool, err error) {
	host := request.URL.Host
	idle := b.takeIdle(host)
	if idle == nil {
		c, reused := b.connect(host)
		response, err = c.exchange(request, body)
		return response, reused, err
	}
	reused, idle.used = idle.used, true
	response, err = idle.exchange(request, body)
	if err == nil {
		b.putIdle(host, idle)
	}
	return response, reused, err
}

func (b *Browser) takeIdle(host string) *serial {
	b.mu.Lock()
	defer b.mu.Unlock()
	idle := b.idle[host]
	if len(idle) == 0 {
		return nil
	}
	b.idle[host] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (b *Browser) putIdle(host string, c *serial) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.idle[host] = append(b.idle[host], c)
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

// connect says that a connection is reused only if it was open already.
func (b *Browser) connect(host string) (c *connection, reused bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c := b.connections[host]; c != nil && !c.retired.Load() {
		return c, c.greeted.Load()
	}
	opened := newConnection()
	b.connections[host] = opened
	go func() { opened.end(b.run(opened, host)) }()
	return opened, false
}

// run opens a connection. Under HTTP/2 it then reads from it until it fails.
func (b *Browser) run(c *connection, host string) error {
	socket, err := b.dial(host)
	if err != nil {
		return err
	}
	stopWatching := context.AfterFunc(b.ctx, func() { socket.Close() })
	closeSocket := func() {
		stopWatching()
		socket.Close()
	}
	secure, shared, err := b.handshake(socket, host)
	if err == nil && !shared {
		b.putIdle(host, newSerial(secure, closeSocket))
		return errSerial
	}
	defer closeSocket()
	if err != nil {
		return err
	}
	if err := c.greet(secure); err != nil {
		return err
	}
	return c.readFrames()
}

// handshake reports whether the server chose HTTP/2.
func (b *Browser) handshake(socket net.Conn, host string) (secure io.ReadWriter, shared bool, err error) {
	name, _, err := net.SplitHostPort(host)
	if err = errors.Join(err, socket.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return nil, false, err
	}
	if b.tls == nil {
		secure, shared, err = quickHandshake(socket, name)
	} else {
		config := b.tls.Clone()
		config.ServerName, config.NextProtos = name, []string{"h2", "http/1.1"}
		conn := tls.Client(socket, config)
		err = conn.Handshake()
		secure, shared = conn, conn.ConnectionState().NegotiatedProtocol == "h2"
	}
	return secure, shared, errors.Join(err, socket.SetDeadline(time.Time{}))
}
