//go:build !linux

package node

import "net"

func savePackets(listener *net.TCPListener) (net.Listener, error) { return listener, nil }
