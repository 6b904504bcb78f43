// Package addressbook says where each party is: the book of signed addresses, and the moves that change it.
package addressbook

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
)

// NetworkVersion is the version of the address book's format. A book that holds a move is stored as movedVersion,
// or as keptVersion if a move has kept its public URL, or as renamedVersion if one has given a peer address a new name.
// One with a server name is stored as routedVersion.
const NetworkVersion, movedVersion, keptVersion, renamedVersion, routedVersion = 1, 2, 3, 4, 5

// MaxNetworkSize is far above the size of any address book.
const MaxNetworkSize = 1 << 20

// Network is the address book. It is no part of the record, so a machine can move
// during an election. The manifest pins every key, so a false one forges nothing. A
// voter who gets one from a server must still Verify it.
type Network struct {
	Version int                        `json:"version"`
	Nodes   map[election.Party]Address `json:"nodes"`
}

// Address says where a node listens.
type Address struct {
	// Public is the URL for voters and checkers.
	Public string `json:"public,omitempty"`
	// Peer is the host and port for other parties. Replicas and mixers have one.
	Peer string `json:"peer,omitempty"`
	// ServerName, if set, is the name in a TLS handshake by which a shared peer port finds this node.
	ServerName string `json:"server_name,omitempty"`
	// Signature is the party's on Public, in hexadecimal.
	Signature string `json:"signature,omitempty"`
	// Moved numbers the party's last move, if it has moved, and MoveSignature is the party's on that move.
	Moved         int64  `json:"moved,omitempty"`
	MoveSignature string `json:"move_signature,omitempty"`
	// Kept says that the party's moves have left Public as it was. No signature covers it, so each node works it out.
	Kept bool `json:"kept,omitempty"`
	// PeerRenamed says that a move has changed Peer, which has a host name. Each node works that out too.
	PeerRenamed bool `json:"peer_renamed,omitempty"`
}

// Unapproved reports whether the party alone has chosen its public URL, by a move.
func (a Address) Unapproved() bool { return a.Moved > 0 && !a.Kept }

// Check checks the form of each address that is set.
func (a Address) Check() error {
	if u, err := url.Parse(a.Public); a.Public != "" && (err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http") {
		return errors.New("public must be a URL such as https://vote.example.org")
	}
	if _, _, err := net.SplitHostPort(a.Peer); a.Peer != "" && err != nil {
		return errors.New("peer must be a host and port such as vote.example.org:7443")
	}
	return nil
}

// ReadNetwork reads the address book in a file.
func ReadNetwork(path string) (*Network, error) {
	data, err := record.ReadFile(path, MaxNetworkSize)
	if err != nil {
		return nil, err
	}
	return ParseNetwork(data)
}

// ParseNetwork reads an address book.
func ParseNetwork(data []byte) (*Network, error) {
	if len(data) > MaxNetworkSize {
		return nil, fmt.Errorf("address book: longer than %d bytes", MaxNetworkSize)
	}
	n := new(Network)
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(n); errors.Is(err, io.EOF) {
		return nil, errors.New("address book: it is empty")
	} else if err != nil {
		return nil, fmt.Errorf("address book: %w", cmp.Or(election.RefuseLater(data, routedVersion), err))
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, errors.New("address book: there is more text after it")
	}
	if n.Version < NetworkVersion || n.Version > routedVersion {
		return nil, fmt.Errorf("address book: version %d is not known: this release reads up to version %d", n.Version, routedVersion)
	}
	n.Version = NetworkVersion
	for p, a := range n.Nodes {
		if err := a.Check(); err != nil {
			return nil, fmt.Errorf("address book: %s: %w", p, err)
		}
		a.Public = strings.TrimRight(a.Public, "/")
		n.Nodes[p] = a
	}
	return n, nil
}

// Bytes returns the address book as it is stored.
func (n *Network) Bytes() []byte {
	stored := *n
	for _, a := range n.Nodes {
		switch {
		case a.ServerName != "":
			stored.Version = routedVersion
		case a.PeerRenamed:
			stored.Version = max(stored.Version, renamedVersion)
		case a.Kept:
			stored.Version = max(stored.Version, keptVersion)
		case a.Moved != 0:
			stored.Version = max(stored.Version, movedVersion)
		}
	}
	data, _ := json.MarshalIndent(stored, "", " ") // Every field can be marshalled.
	return append(data, '\n')
}

// Public returns the address book without its peer addresses.
func (n *Network) Public() *Network {
	public := &Network{NetworkVersion, map[election.Party]Address{}}
	for p, a := range n.Nodes {
		if a.Public != "" {
			public.Nodes[p] = Address{Public: a.Public, Signature: a.Signature}
		}
	}
	return public
}

// URLs returns the public URL of each party of a role, in the manifest's order.
// It is empty for a party that has none.
func (n *Network) URLs(e *election.Election, role election.Role) []string {
	urls := make([]string, len(e.Cards(role)))
	for i := range urls {
		urls[i] = n.Nodes[election.Party{Role: role, Index: i}].Public
	}
	return urls
}

// MembersURLs is URLs, with an empty one for each replica or issuer that serves no member.
func (n *Network) MembersURLs(e *election.Election, role election.Role) []string {
	urls := n.URLs(e, role)
	for i := range urls {
		if role != election.Intake && !e.ServesMembers(election.Party{Role: role, Index: i}) {
			urls[i] = ""
		}
	}
	return urls
}

// Others returns the addresses of every party but one.
func (n *Network) Others(but election.Party) (urls, peers []string) {
	for p, a := range n.Nodes {
		if p != but && a.Public != "" {
			urls = append(urls, a.Public)
		}
		if p != but && a.Peer != "" {
			peers = append(peers, a.Peer)
		}
	}
	return urls, peers
}

// Guard returns the guard for the public URLs of a party's own book. The public book does not show what was approved.
func (n *Network) Guard() (g remote.Guard) {
	for _, a := range n.Nodes {
		if a.Public != "" {
			g.Listed = append(g.Listed, a.Public)
		}
		if a.Public != "" && !a.Unapproved() {
			g.Approved = append(g.Approved, a.Public)
		}
	}
	return g
}
