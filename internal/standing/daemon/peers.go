package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"hustings/internal/util/wait"
)

// A connection has helloTime to name its node, and is dropped if maxUnrouted others come before it has.
const helloTime, maxUnrouted = 10 * time.Second, 2048

// servePeers passes each connection to the node that its TLS handshake names. The node proves its own key, so this reads nothing else.
func (d *daemon) servePeers(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })() // Accept reports it.
	var unrouted [maxUnrouted]atomic.Pointer[net.Conn]
	for i := 0; ; i = (i + 1) % maxUnrouted {
		conn, err := listener.Accept()
		d.note(ctx, "the peer port", err)
		if err != nil {
			if !wait.Sleep(ctx, firstPause) {
				return nil
			}
			continue
		}
		if oldest := unrouted[i].Swap(&conn); oldest != nil {
			_ = (*oldest).Close() // Its own goroutine may have done so.
		}
		go func() {
			defer conn.Close()
			name, hello := readHello(conn)
			if found, ok := d.routes.Load(name); unrouted[i].CompareAndSwap(&conn, nil) && ok {
				handOver(conn, hello, found.(*route).peer)
			}
		}()
	}
}

// eavesdropper lets package tls read a connection, and write nothing.
type eavesdropper struct {
	net.Conn
	from io.Reader
}

func (e eavesdropper) Read(p []byte) (int, error) { return e.from.Read(p) }
func (eavesdropper) Write([]byte) (int, error)    { return 0, errors.ErrUnsupported }

// readHello returns the server name that a connection asks for, if any, and the bytes that it has read.
func readHello(conn net.Conn) (name string, hello []byte) {
	var read bytes.Buffer
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		name = hello.ServerName
		return nil, errors.ErrUnsupported
	}}
	defer time.AfterFunc(helloTime, func() { _ = conn.Close() }).Stop()               // The handshake then fails.
	_ = tls.Server(eavesdropper{conn, io.TeeReader(conn, &read)}, config).Handshake() // It is made to fail.
	return name, read.Bytes()
}
