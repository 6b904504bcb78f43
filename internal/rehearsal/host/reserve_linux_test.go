package host

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// nginx listens on every address, so any other socket with its port keeps it out.
func TestAPortIsReservedOnEveryAddress(t *testing.T) {
	port, reservation, err := Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	from, to := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: port}, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
	if _, err := net.DialTCP("tcp", from, to); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a connection from that port gets %v", err)
	}
}
