package node

import (
	"errors"
	"net"
	"syscall"
)

// delayAcks makes a listener's connections put their first acknowledgements into their
// answers. Linux would otherwise send each in a packet of its own. A voter's connection
// carries one small request, so its cost depends largely on its number of packets.
func delayAcks(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
	})
	return errors.Join(controlErr, err)
}
