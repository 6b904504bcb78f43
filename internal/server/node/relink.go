package node

import (
	"context"
	"net/http"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// FollowIssuer links a claim front to its issuer's public URL, and to each one that the issuer later moves to.
func (n *Node) FollowIssuer() error {
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		for book := n.Network; wait.Sleep(ctx, swapEvery); {
			if n.Unlinked.Load() {
				n.relink(ctx, book)
			} else {
				book = n.issuersBook(ctx, book)
			}
		}
		return nil
	})
	return n.LinkTo(n.Network.Nodes[n.Self].Public)
}

// issuersBook returns the public address book as the issuer knows it, or else the last one.
func (n *Node) issuersBook(ctx context.Context, last *addressbook.Network) *addressbook.Network {
	book, err := askBook(ctx, n.Link, bookPath, nil)
	if err != nil {
		n.Log.Debug("its issuer has not given the address book", "error", err)
		return last
	}
	if urls := book.URLs(n.Election, election.Board); !slices.Equal(urls, last.URLs(n.Election, election.Board)) {
		n.Log.Info("a replica has moved", "replicas", urls)
	}
	return book
}

func (n *Node) servePublicBook(w http.ResponseWriter, _ *http.Request) error {
	return Reply(w, JSONType, n.Addresses().Public().Bytes())
}

// relink takes a URL only once the issuer has proved its key there, since a replica may give one that the issuer has left.
func (n *Node) relink(ctx context.Context, book *addressbook.Network) {
	for _, address := range n.issuersURLs(ctx, book) {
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
func (n *Node) issuersURLs(ctx context.Context, known *addressbook.Network) (urls []string) {
	replicas := make([]election.Party, len(n.Election.Replicas))
	for i := range replicas {
		replicas[i] = election.Party{Role: election.Board, Index: i}
	}
	books, failures := parallel.Map(replicas, func(replica election.Party) (*addressbook.Network, error) {
		address, own := known.Nodes[replica].Public, n.Network.Nodes[replica]
		return askBook(ctx, n.publicPeerAt(replica, address, address != own.Public || own.Unapproved()), bookPath, nil)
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
