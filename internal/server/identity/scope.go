package identity

import (
	"net"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// PublicDialer returns the dialer for a party's public URL. Nobody approves a move, so a URL that has moved must
// not lead into this node's own machine or network, unless the election is held there.
func (id *Identity) PublicDialer(to election.Party, moved bool) *net.Dialer {
	if !moved || id.inOwnGroup(to) {
		return remote.NewDialer()
	}
	urls, _ := id.Addresses().Others(to)
	return remote.NewDialerAmong(urls)
}

// peerDialer is PublicDialer for a peer address, which it also returns. An IP address was judged when the move was taken.
func (id *Identity) peerDialer(to election.Party) (*net.Dialer, string) {
	book := id.Addresses()
	listed := book.Nodes[to]
	if !listed.PeerRenamed || id.inOwnGroup(to) {
		return remote.NewDialer(), listed.Peer
	}
	_, peers := book.Others(to)
	return remote.NewDialerAmong(peers), listed.Peer
}

// Guard is PublicDialer for a client that asks many parties.
func (id *Identity) Guard() remote.Guard {
	book := id.Addresses()
	guard := book.Guard()
	for p, a := range book.Nodes {
		if a.Public != "" && id.inOwnGroup(p) {
			guard.Approved = append(guard.Approved, a.Public)
		}
	}
	return guard
}

// inOwnGroup reports whether the same group runs a party. Its own names often lead into its own network.
func (id *Identity) inOwnGroup(p election.Party) bool {
	own, _ := id.Election.Card(id.Self)
	theirs, _ := id.Election.Card(p)
	return own.Name == theirs.Name
}
