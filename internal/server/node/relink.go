package node

import (
	"context"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// FollowIssuer links a claim front to its issuer's public URL, and to each one that the issuer later moves to.
func (n *Node) FollowIssuer() error {
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		for wait.Sleep(ctx, swapEvery) {
			if n.Unlinked.Load() {
				n.relink(ctx)
			}
		}
		return nil
	})
	return n.LinkTo(n.Network.Nodes[n.Self].Public)
}

// relink takes a URL only once the issuer has proved its key there, since a replica may give one that the issuer has left.
func (n *Node) relink(ctx context.Context) {
	for _, address := range n.issuersURLs(ctx) {
		issuer, err := parseIssuer(address)
		if err != nil || *issuer == *n.issuer.Load() {
			continue
		}
		conn, err := n.dialIssuer(ctx, issuer)
		if err != nil {
			continue // The front goes on reporting that it is not linked.
		}
		_ = conn.Close() // It was only a trial.
		n.issuer.Store(issuer)
		n.Log.Info("its issuer has moved", "public", address)
		return
	}
}

// issuersURLs returns the URLs that the replicas give for a claim front's issuer, and that the issuer has signed.
func (n *Node) issuersURLs(ctx context.Context) (urls []string) {
	replicas := make([]election.Party, len(n.Election.Replicas))
	for i := range replicas {
		replicas[i] = election.Party{Role: election.Board, Index: i}
	}
	books, failures := parallel.Map(replicas, func(replica election.Party) (*addressbook.Network, error) {
		return askBook(ctx, n.PublicPeer(replica), bookPath, nil)
	})
	card, _ := n.Election.Card(n.Self)
	for i, book := range books {
		if failures[i] == nil && book.Nodes[n.Self].SignedBy(n.Self.Role, card.SigningKey) {
			urls = append(urls, book.Nodes[n.Self].Public)
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}
