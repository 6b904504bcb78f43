package overload

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/http"

	"hustings/internal/protocol/election"
)

// These are for the tests that need a whole node or a party's identity, and so lie outside the package.

var ErrOverloaded = errOverloaded

// Shut closes the gate for good, since nothing serves its lines.
func (l *Limiter) Shut() {
	l.gate.serving = true
	l.gate.room = func(int) int { return 0 }
}

func (l *Limiter) NoteRefusal() { l.gate.noteRefusal() }

func LimitPeersTo(server *http.Server, most int) {
	newLimiter(handshakeMemory, 1).limitHandshakes(server)
	limitParties(server, most, func(state *tls.ConnectionState) election.PublicKey {
		return election.PublicKey(state.PeerCertificates[0].PublicKey.(ed25519.PublicKey))
	})
}

func IsServed(conn net.Conn) bool { return visitor{conn}.isServed() }
