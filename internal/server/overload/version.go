package overload

import (
	"crypto/tls"
	"slices"

	"hustings/internal/transport/remote"
)

// PreferSerial gives members' devices HTTP/1.1 while serial reports that they make one request at a time. That costs a node a fifth
// less than HTTP/2, whose server passes each request among three goroutines. A device would need a second connection for a second request.
func (l *Limiter) PreferSerial(serial func() bool) { l.gate.serial = serial }

// A corkedSocket can hold written bytes back for a moment, so that they share packets.
type corkedSocket interface{ cork() }

// chooseVersion reports whether a client gets HTTP/1.1 whatever else it offers.
//
// Under HTTP/2 each frame is written apart, so a device's socket is then corked. Programs that
// share a connection have few packets to save, and many voters may wait for each.
func (g *gate) chooseVersion(hello *tls.ClientHelloInfo) (serial bool) {
	offers := func(protocol string) bool { return slices.Contains(hello.SupportedProtos, protocol) }
	switch {
	case !offers("h2") || !offers("http/1.1") || offers(NodeProtocol) || offers(remote.SharedProtocol):
		return false
	case g.serial != nil && g.serial():
		return true
	}
	if socket, ok := socketOf(hello.Conn).(corkedSocket); ok {
		socket.cork()
	}
	return false
}
