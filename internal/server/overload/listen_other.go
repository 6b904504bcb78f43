//go:build !linux

package overload

import "net"

func savePackets(listener *net.TCPListener) (net.Listener, error) { return listener, nil }
