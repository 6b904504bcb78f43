package node

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/remote"
)

// tunnels is a listener whose connections come from the public one.
type tunnels struct {
	upgraded chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (t *tunnels) Accept() (net.Conn, error) {
	select {
	case conn := <-t.upgraded:
		return conn, nil
	case <-t.open.Done():
		return nil, net.ErrClosed
	}
}

func (t *tunnels) Close() error {
	t.close()
	return nil
}

func (t *tunnels) Addr() net.Addr { return new(net.TCPAddr) }

// AcceptLinks lets the party's own fronts reach the routes of Fronts through the public listener.
func (n *Node) AcceptLinks() {
	n.tunnels = &tunnels{upgraded: make(chan net.Conn)}
	n.tunnels.open, n.tunnels.close = context.WithCancel(context.Background())
	n.Public.HandleFunc("GET "+identity.TunnelPath, n.Answer(n.tunnels.serve))
}

func (t *tunnels) serve(w http.ResponseWriter, r *http.Request) error {
	if r.Header.Get("Upgrade") != identity.TunnelProtocol {
		return remote.Problemf(election.Malformed, "this path needs an upgrade to %s", identity.TunnelProtocol)
	}
	conn, _, err := http.NewResponseController(w).Hijack() // The front sends no more until it has the answer.
	if err != nil {
		return err
	}
	// If this fails, so does the handshake, and the front tries again.
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", identity.TunnelProtocol)
	select {
	case t.upgraded <- identity.Tunnel{Conn: conn}:
	case <-t.open.Done():
		_ = conn.Close() // The node is stopping.
	}
	return nil
}
