package node

import (
	"log/slog"
	"os"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
)

// OpenKeyless opens a public listener at a URL for a party whose key is elsewhere. The node can reach no other, and
// its health is its role's alone. dir is only for the certificates that ACME gives it.
func (f Front) OpenKeyless(e *election.Election, party election.Party, url, dir string) (*Node, error) {
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{party: {Public: url}}}
	n := New(&Identity{Election: e, Network: network, Self: party}, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	n.KeyDir = dir
	if err := n.OpenFront(f); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}
