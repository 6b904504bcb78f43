package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"hustings/internal/durable"
	"hustings/internal/election"
	"hustings/internal/party"
	"hustings/internal/record"
)

// Files names what any party needs, online or not.
type Files struct {
	Manifest, Network, KeyDir string
	// AllowInsecure accepts a manifest with the test-small suite.
	AllowInsecure bool
}

// Load reads the files of a party, which must have role.
func (f Files) Load(role election.Role) (*Identity, error) {
	key, err := party.Load(f.KeyDir)
	if err != nil {
		return nil, err
	}
	return f.LoadWith(key, role)
}

// Election reads the manifest.
func (f Files) Election() (*election.Election, error) {
	data, err := record.ReadFile(f.Manifest, election.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	return election.Load(data, f.AllowInsecure)
}

// LoadWith is Load with a key from elsewhere than the key folder.
func (f Files) LoadWith(key *party.Key, role election.Role) (*Identity, error) {
	e, err := f.Election()
	if err != nil {
		return nil, err
	}
	data, err := record.ReadFile(f.Network, record.MaxNetworkSize)
	if err != nil {
		return nil, err
	}
	network, err := record.ParseNetwork(data)
	if err != nil {
		return nil, err
	}
	return NewIdentity(e, network, key, role)
}

// Config is how an operator starts a node.
type Config struct {
	Files
	DataDir string
	// Listen is the public listener's address, and PeerListen the peer listener's.
	Listen, PeerListen string
	// TLSCert and TLSKey are PEM files for the public listener.
	TLSCert, TLSKey string
	// PlainHTTP allows a public listener without TLS off loopback, as behind a proxy.
	PlainHTTP bool
}

// Open loads a node's files and opens its listeners. It logs JSON lines to
// standard error.
func (c Config) Open(role election.Role) (*Node, error) {
	id, err := c.Load(role)
	if err != nil {
		return nil, err
	}
	n := New(id, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	n.KeyDir, n.DataDir = c.KeyDir, c.DataDir
	if c.TLSCert != "" || c.TLSKey != "" {
		certificate, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return nil, fmt.Errorf("the TLS certificate: %w", err)
		}
		n.PublicTLS = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, err
	}
	if n.PublicTLS == nil && !c.PlainHTTP && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("%s would serve voters in plain text: give --tls-cert and --tls-key, or --plain-http behind a proxy that adds TLS", c.Listen)
	}
	if HasData(role) {
		if c.DataDir == "" || c.PeerListen == "" {
			return nil, errors.New("a replica or mixer needs a data folder and a peer address to listen on")
		}
		if err := durable.MkdirAll(c.DataDir, 0o700); err != nil {
			return nil, err
		}
		if n.PeerListener, err = net.Listen("tcp", c.PeerListen); err != nil {
			return nil, err
		}
	}
	if n.PublicListener, err = net.ListenTCP("tcp", address); err != nil {
		if n.PeerListener != nil {
			err = errors.Join(err, n.PeerListener.Close())
		}
		return nil, err
	}
	return n, nil
}

// HasData reports whether a role keeps a data folder and serves other parties.
func HasData(role election.Role) bool { return role == election.Board || role == election.Mixer }
