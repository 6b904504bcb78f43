package remote

import (
	"net"
	"net/http"
	"time"
)

// NewTransport returns a transport for web servers and public URLs.
//
// HTTP/2 sends every request on one connection, and keeps it when a request times out. So that connection is
// pinged when it is silent. Otherwise one that a firewall has forgotten would swallow every request for a quarter of an hour.
func NewTransport() *http.Transport {
	const connectTime = 30 * time.Second
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: connectTime}).DialContext,
		TLSHandshakeTimeout: connectTime, IdleConnTimeout: time.Minute,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second},
	}
}
