package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/overload"
)

// Front configures a node's public listener and its metrics listener.
type Front struct {
	// Listen is the public listener's address. By default it has the port of the
	// node's public URL in the address book, and a mixer without one has none.
	Listen string
	// Socket, if set, is the path of a local socket that takes its place, behind a group's server.
	Socket string
	// TLSCert and TLSKey are PEM files for the public listener.
	TLSCert, TLSKey string
	// ACME gets the certificate for the public URL's host from ACMEDirectory instead.
	ACME                     bool
	ACMEDirectory, ACMEEmail string
	// ACMECache, if set, takes the place of a folder among the node's keys. Of the nodes
	// that share one, that on port 443 answers the authority for all.
	ACMECache string
	// PlainHTTP allows a public listener without TLS off loopback, as behind a proxy.
	PlainHTTP bool
	// MetricsListen, if set, is the metrics listener's address.
	MetricsListen string
}

// OpenFront opens the node's public and metrics listeners.
func (n *Node) OpenFront(f Front) (err error) {
	if f.MetricsListen != "" {
		if n.MetricsListener, err = net.Listen("tcp", f.MetricsListen); err != nil {
			return err
		}
	}
	public, err := url.Parse(n.Network.Nodes[n.Self].Public)
	switch {
	case err != nil:
		return err
	case f.Socket != "":
		n.PublicListener, err = listenLocally(f.Socket)
		return err
	case f.Listen == "" && public.Host == "" && n.Self.Role == election.Mixer:
		return nil
	case f.Listen == "" && public.Host == "":
		return fmt.Errorf("the address book has no public URL for %s: add one, or give --listen", n.Self)
	case f.ACME:
		err = n.useACME(f, public.Hostname())
	case f.TLSCert != "" || f.TLSKey != "":
		err = n.useCertificateFiles(f.TLSCert, f.TLSKey)
	case f.Listen == "" && public.Scheme == "https":
		err = needsCertificate(public.String())
	}
	if err != nil {
		return err
	}
	listen := f.ListenAddress(public.String())
	address, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil {
		return err
	}
	if n.PublicTLS == nil && !f.PlainHTTP && !address.IP.IsLoopback() {
		return fmt.Errorf("%s would serve voters in plain text: give --tls-cert and --tls-key, or --acme, or --plain-http behind a proxy that adds TLS", listen)
	}
	n.PublicListener, err = overload.Listen(address.String(), n.Log)
	return err
}

// listenLocally takes a socket's path over. It leaves the file at its close, since a successor may have made another by then.
func listenLocally(path string) (net.Listener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	return listener, nil
}

// ListenAddress returns that of the public listener for a node's URL, or nothing if there is neither.
func (f Front) ListenAddress(publicURL string) string {
	public, err := url.Parse(publicURL)
	if err != nil || public.Host == "" {
		return f.Listen
	}
	return cmp.Or(f.Listen, ListenAddress(net.JoinHostPort(public.Hostname(), cmp.Or(public.Port(), identity.DefaultPorts[public.Scheme]))))
}

// CheckCertificate returns an error if these settings give no certificate for a public
// URL that needs one. It can be called before the node is opened.
func (f Front) CheckCertificate(public string) error {
	switch {
	case f.ACME:
	case f.TLSCert != "" || f.TLSKey != "":
		if _, err := readCertificate(f.TLSCert, f.TLSKey); err != nil {
			return fmt.Errorf("the TLS certificate: %w", err)
		}
	case f.Listen == "" && strings.HasPrefix(public, "https:"):
		return needsCertificate(public)
	}
	return nil
}

func needsCertificate(url string) error {
	return errors.New(url + " needs a certificate: give --tls-cert and --tls-key, or --acme, or --listen behind a proxy that adds TLS")
}

// IsLoopback reports whether a host's name or address is that of this machine alone.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// ListenAddress turns an address at which others reach this machine into one to listen on.
func ListenAddress(address string) string {
	if host, port, _ := net.SplitHostPort(address); !IsLoopback(host) {
		return ":" + port
	}
	return address
}
