package identity

import (
	"context"
	"log/slog"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// KeepLinked leads a claim front's Link to each public URL that its issuer moves to, until ctx ends.
func (id *Identity) KeepLinked(ctx context.Context, log *slog.Logger, unlinked func() bool) error {
	for book := id.Network; wait.Sleep(ctx, SwapEvery); {
		if unlinked() {
			id.relink(ctx, log, book)
		} else {
			book = id.issuersBook(ctx, log, book)
		}
	}
	return nil
}

// issuersBook returns the public address book as the issuer knows it, or else the last one.
func (id *Identity) issuersBook(ctx context.Context, log *slog.Logger, last *addressbook.Network) *addressbook.Network {
	book, err := askBook(ctx, id.Link, BookPath, nil)
	if err != nil {
		log.Debug("its issuer has not given the address book", "error", err)
		return last
	}
	if urls := book.URLs(id.Election, election.Board); !slices.Equal(urls, last.URLs(id.Election, election.Board)) {
		log.Info("a replica has moved", "replicas", urls)
	}
	return book
}

// relink takes a URL only once the issuer has proved its key there, since a replica may give one that the issuer has left.
func (id *Identity) relink(ctx context.Context, log *slog.Logger, book *addressbook.Network) {
	for _, address := range id.issuersURLs(ctx, book) {
		issuer, err := parseIssuer(address)
		if err != nil || *issuer == *id.issuer.Load() {
			continue
		}
		conn, err := id.dialIssuer(ctx, issuer)
		if err != nil {
			continue // The front goes on reporting that it is not linked.
		}
		_ = conn.Close() // It was only a trial.
		id.issuer.Store(issuer)
		log.Info("its issuer has moved", "public", address)
		return
	}
}

// issuersURLs returns the URLs that the replicas give for a claim front's issuer, and that the issuer has signed.
func (id *Identity) issuersURLs(ctx context.Context, known *addressbook.Network) (urls []string) {
	replicas := make([]election.Party, len(id.Election.Replicas))
	for i := range replicas {
		replicas[i] = election.Party{Role: election.Board, Index: i}
	}
	books, failures := parallel.Map(replicas, func(replica election.Party) (*addressbook.Network, error) {
		address, own := known.Nodes[replica].Public, id.Network.Nodes[replica]
		return askBook(ctx, id.publicPeerAt(replica, address, address != own.Public || own.Unapproved()), BookPath, nil)
	})
	card, _ := id.Election.Card(id.Self)
	for i, book := range books {
		if failures[i] == nil && book.Nodes[id.Self].SignedBy(id.Self.Role, card.SigningKey) {
			urls = append(urls, book.Nodes[id.Self].Public)
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}
