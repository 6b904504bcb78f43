package identity

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
	"hustings/internal/transport/remote"
)

// An issuer has no peer listener. So that it needs no new port or restart for its first front, a claim front
// upgrades a connection to the public listener, and the two then speak the peers' TLS inside it.

const (
	// TunnelPath is where the upgrade is asked for.
	TunnelPath = "/link"
	// TunnelProtocol is what the connection is upgraded to.
	TunnelProtocol = "hustings-link/1"
	// directProtocol, beside HTTP in a handshake, asks a balancer for the issuer itself and not for a front.
	directProtocol = "hustings-issuer"
)

// A Tunnel is a connection that has been upgraded.
type Tunnel struct{ net.Conn }

// Close sends no closing alert, which could block.
func (t Tunnel) Close() error { return overload.BeneathTLS(t.Conn).Close() }

// LinkTo sets a claim front's Link, given the URL of its issuer's public listener.
func (id *Identity) LinkTo(address string) error {
	issuer, err := parseIssuer(address)
	if err != nil {
		return err
	}
	id.issuer.Store(issuer)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return id.dialIssuer(ctx, id.issuer.Load()) }
	id.Link = remote.Peer{Name: id.Self.String(), URL: "https://issuer", Client: &http.Client{
		CheckRedirect: remote.NoRedirect,
		Transport: &http.Transport{
			DialTLSContext: dial, DisableCompression: true, MaxConnsPerHost: 4,
			ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		},
	}}
	return nil
}

func parseIssuer(address string) (*url.URL, error) {
	issuer, err := url.Parse(address)
	if err != nil || issuer.Host == "" || DefaultPorts[issuer.Scheme] == "" {
		return nil, fmt.Errorf("%.80q is not the URL of an issuer, such as https://10.0.0.5:8443", address)
	}
	return issuer, nil
}

func (id *Identity) dialIssuer(ctx context.Context, issuer *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	connect := overload.Insistent(remote.NewDialer().DialContext)
	conn, err := connect(ctx, "tcp", net.JoinHostPort(issuer.Hostname(), cmp.Or(issuer.Port(), DefaultPorts[issuer.Scheme])))
	if err != nil {
		return nil, err
	}
	config := id.tlsConfig(func(p election.Party) bool { return p == id.Self })
	config.NextProtos = []string{"h2"}
	deadline, _ := ctx.Deadline()
	inner, err := openTunnel(conn, issuer, config, deadline)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return inner, nil
}

func openTunnel(conn net.Conn, issuer *url.URL, config *tls.Config, deadline time.Time) (net.Conn, error) {
	if err := conn.SetDeadline(deadline); err != nil {
		return nil, err
	}
	if issuer.Scheme == "https" {
		// The inner handshake proves who answers.
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, ServerName: issuer.Hostname(), NextProtos: []string{"http/1.1", overload.NodeProtocol, directProtocol}})
	}
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", TunnelPath, issuer.Host, TunnelProtocol); err != nil {
		return nil, err
	}
	// The issuer sends nothing after its answer until the handshake begins, so the buffer loses nothing.
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, MaxHeaderSize)), nil) //nolint:bodyclose // The body is the connection.
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("something other than the issuer answers, with status %d: give the issuer's own address with --node", reply.StatusCode)
	}
	inner := tls.Client(Tunnel{conn}, config)
	return inner, errors.Join(inner.Handshake(), conn.SetDeadline(time.Time{}))
}

// DefaultPorts gives the port of a URL that names none, by its scheme.
var DefaultPorts = map[string]string{"http": "80", "https": "443"}
