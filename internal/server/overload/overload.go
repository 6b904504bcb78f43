// Package overload sheds load, so that a listener keeps answering when more clients come than its machine can serve.
// It has three stages, each of which costs more than the one before:
//
//  1. Under a standing crowd, the kernel's backlog is shortened, so that the kernel ignores the surplus (backlog.go).
//  2. A new connection waits at a gate before its handshake, while the processors, the link or the role have a queue.
//     That is backpressure (gate.go).
//  3. Connections and requests hold bounded memory and files, and the oldest is evicted (limits.go).
//
// It knows nothing of what a request is for. Package admission decides which of the requests that get this far are served.
package overload

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"hustings/internal/protocol/election"
)

// New returns a limiter for a public listener at which no member keeps a connection.
func New() *Limiter { return newLimiter(publicMemory, publicFiles) }

// NewSmall returns a limiter for a server that only a few people use.
func NewSmall() *Limiter { return newLimiter(handshakeMemory, publicFiles) }

// ForMembers returns a limiter for a role that serves members.
func ForMembers(role election.Role, log *slog.Logger) *Limiter {
	l := newMemberLimiter(log)
	if role == election.Issuer {
		l.window = issuerWindow
	}
	return l
}

// LimitPeers bounds the connections to a peer listener, before and after they prove a key. holder gives the key under which one is counted.
func LimitPeers(server *http.Server, holder func(*tls.ConnectionState) election.PublicKey) {
	newLimiter(handshakeMemory, handshakeFiles).limitHandshakes(server)
	limitParties(server, min(share(partyFiles), maxPartyConnections), holder)
}

// Listen opens a listener that is tuned for many short connections.
func Listen(address string, log *slog.Logger) (net.Listener, error) {
	// The server's own timeouts end a dead connection, so it needs no keep-alive probes.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // A multipath socket cannot delay its acknowledgements.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if listener, err = savePackets(listener.(*net.TCPListener)); err != nil {
		log.Warn("cannot delay acknowledgements, so each connection takes a few more packets", "error", err)
	}
	return listener, nil
}

// Gated returns a listener that accepts a connection only when there is a place for it at the limiter's gate.
func (l *Limiter) Gated(listener net.Listener) net.Listener {
	return &gatedListener{Listener: listener, gate: &l.gate}
}
