package record

import (
	"net"
	"time"
)

// NewDialer returns a dialer for those who wait on long polls. A server that
// loses power closes no connection, so a poll would hang until it times out.
// A probe of the quiet connection draws a reset as soon as that server is back.
func NewDialer() *net.Dialer {
	return &net.Dialer{
		Timeout:         5 * time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 30},
	}
}
