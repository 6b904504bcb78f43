//go:build !linux

package node

import "net"

func delayAcks(*net.TCPListener) error { return nil }
