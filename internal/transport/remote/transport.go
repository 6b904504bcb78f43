package remote

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// SharedProtocol is offered beside HTTP by a program that makes many requests at once. Every public listener then gives it HTTP/2.
const SharedProtocol = "hustings-shared"

// NewTransport returns a transport for web servers and public URLs.
//
// HTTP/2 sends every request on one connection, and keeps it when a request times out. So that connection is
// pinged when it is silent. Otherwise one that a firewall has forgotten would swallow every request for a quarter of an hour.
func NewTransport() *http.Transport {
	const connectTime = 30 * time.Second
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: connectTime}).DialContext,
		TLSClientConfig:     &tls.Config{NextProtos: []string{"h2", "http/1.1", SharedProtocol}},
		TLSHandshakeTimeout: connectTime, IdleConnTimeout: time.Minute,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second},
	}
}
