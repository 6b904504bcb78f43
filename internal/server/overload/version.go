package overload

import "net"

// A corkedSocket holds written bytes back for a moment, so that they share packets.
type corkedSocket interface{ uncork() }

// sendAtOnce ends that for a public connection which is no member's own: another party's, or one
// without TLS, which is a proxy's. Those have few packets to save, and many voters wait for each.
func sendAtOnce(conn net.Conn) {
	gated, ok := BeneathTLS(conn).(*gatedConn)
	if !ok {
		return
	}
	corked, ok := gated.socket.(corkedSocket)
	if ok {
		corked.uncork()
	}
}
