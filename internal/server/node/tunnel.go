package node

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
	"hustings/internal/transport/remote"
)

// An issuer has no peer listener. So that it needs no new port or restart for its first front, a claim front
// upgrades a connection to the public listener, and the two then speak the peers' TLS inside it.

const (
	tunnelPath, tunnelProtocol = "/link", "hustings-link/1"
	// directProtocol, beside HTTP in a handshake, asks a balancer for the issuer itself and not for a front.
	directProtocol = "hustings-issuer"
)

// A tunnel is a connection that has been upgraded.
type tunnel struct{ net.Conn }

// Close sends no closing alert, which could block.
func (t tunnel) Close() error { return beneathTLS(t.Conn).Close() }

// tunnels is a listener whose connections come from the public one.
type tunnels struct {
	upgraded chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (t *tunnels) Accept() (net.Conn, error) {
	select {
	case conn := <-t.upgraded:
		return conn, nil
	case <-t.open.Done():
		return nil, net.ErrClosed
	}
}

func (t *tunnels) Close() error {
	t.close()
	return nil
}

func (t *tunnels) Addr() net.Addr { return new(net.TCPAddr) }

// AcceptLinks lets the party's own fronts reach the routes of Fronts through the public listener.
func (n *Node) AcceptLinks() {
	n.tunnels = &tunnels{upgraded: make(chan net.Conn)}
	n.tunnels.open, n.tunnels.close = context.WithCancel(context.Background())
	n.Public.HandleFunc("GET "+tunnelPath, n.Answer(n.tunnels.serve))
}

func (t *tunnels) serve(w http.ResponseWriter, r *http.Request) error {
	if r.Header.Get("Upgrade") != tunnelProtocol {
		return remote.Problemf(election.Malformed, "this path needs an upgrade to %s", tunnelProtocol)
	}
	conn, _, err := http.NewResponseController(w).Hijack() // The front sends no more until it has the answer.
	if err != nil {
		return err
	}
	// If this fails, so does the handshake, and the front tries again.
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", tunnelProtocol)
	select {
	case t.upgraded <- tunnel{conn}:
	case <-t.open.Done():
		_ = conn.Close() // The node is stopping.
	}
	return nil
}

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
	if err != nil || issuer.Host == "" || defaultPorts[issuer.Scheme] == "" {
		return nil, fmt.Errorf("%.80q is not the URL of an issuer, such as https://10.0.0.5:8443", address)
	}
	return issuer, nil
}

func (id *Identity) dialIssuer(ctx context.Context, issuer *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	connect := insistent(remote.NewDialer().DialContext)
	conn, err := connect(ctx, "tcp", net.JoinHostPort(issuer.Hostname(), cmp.Or(issuer.Port(), defaultPorts[issuer.Scheme])))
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
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, ServerName: issuer.Hostname(), NextProtos: []string{"http/1.1", nodeProtocol, directProtocol}})
	}
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", tunnelPath, issuer.Host, tunnelProtocol); err != nil {
		return nil, err
	}
	// The issuer sends nothing after its answer until the handshake begins, so the buffer loses nothing.
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHeaderSize)), nil) //nolint:bodyclose // The body is the connection.
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("something other than the issuer answers, with status %d: give the issuer's own address with --node", reply.StatusCode)
	}
	inner := tls.Client(tunnel{conn}, config)
	return inner, errors.Join(inner.Handshake(), conn.SetDeadline(time.Time{}))
}
