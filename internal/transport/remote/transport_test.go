package remote

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A forgottenConn sends nothing once lost is set, as when a balancer has forgotten it.
type forgottenConn struct {
	net.Conn
	lost atomic.Bool
}

func (c *forgottenConn) Write(data []byte) (int, error) {
	if c.lost.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAClientLeavesASilentConnection(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var first atomic.Pointer[forgottenConn]
	transport := NewTransport()
	transport.TLSClientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := NewDialer().DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		wrapped := &forgottenConn{Conn: conn}
		first.CompareAndSwap(nil, wrapped)
		return wrapped, nil
	}
	call := func() error {
		_, err := Call(t.Context(), &http.Client{Transport: transport}, server.URL, nil, 1, 20*time.Second)
		return err
	}
	if err := call(); err != nil {
		t.Fatal(err)
	}
	first.Load().lost.Store(true)
	if lost, next := call(), call(); next != nil {
		t.Errorf("after %v, the next request fails too: %v", lost, next)
	}
}
