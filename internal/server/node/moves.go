package node

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

func (n *Node) followMoves(ctx context.Context) error { return n.FollowMoves(ctx, n.Log) }

// FollowIssuer links a claim front to its issuer's public URL, and to each one that the issuer later moves to.
func (n *Node) FollowIssuer() error {
	n.tasks = append(n.tasks, func(ctx context.Context) error { return n.KeepLinked(ctx, n.Log, n.Unlinked.Load) })
	return n.LinkTo(n.Network.Nodes[n.Self].Public)
}

func (n *Node) serveMoves(w http.ResponseWriter, r *http.Request) error {
	data, unread := io.ReadAll(http.MaxBytesReader(w, r.Body, addressbook.MaxNetworkSize))
	moves, err := addressbook.ParseNetwork(data)
	if err = cmp.Or(unread, err); err != nil {
		return remote.Problemf(election.Malformed, "%v", err)
	}
	if err := n.HearMoves(moves); err != nil {
		return err
	}
	return Reply(w, JSONType, n.Addresses().Moves().Bytes())
}

// serveBook gives the whole address book to a party that has only its key and a replica's public URL.
func (n *Node) serveBook(w http.ResponseWriter, r *http.Request) error {
	if !n.MayHaveBook(r.Body) {
		return remote.Problemf(election.Forged, "only a party of this election may have the peer addresses")
	}
	return Reply(w, JSONType, n.Addresses().Bytes())
}

func (n *Node) servePublicBook(w http.ResponseWriter, _ *http.Request) error {
	return Reply(w, JSONType, n.Addresses().Public().Bytes())
}
