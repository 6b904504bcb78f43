package identity

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Every node swaps the moves that it knows with every replica, so a move spreads from
// any one replica that the party which moved can reach.
const (
	MovesPath = "/moves"
	BookPath  = "/network"
	SwapEvery = 2 * time.Second
	// A replica that hears of a move ends the board's rest, so restingSwapEvery delays no news.
	restingSwapEvery = time.Minute
	swapTimeout      = 3 * time.Second
)

// addressBook is an Identity's address book as it changes.
type addressBook struct {
	// file, if set, is kept up to date, and keyDir is then the party's key folder.
	file, keyDir     string
	changes, storing sync.Mutex
	latest           atomic.Pointer[addressbook.Network]
	// superseded says that this party has since moved to another machine.
	superseded         wait.Value[bool]
	swapping, followed atomic.Bool
	suspected          rate.Sometimes
}

// Addresses returns the address book, with every move that this party has heard of.
func (id *Identity) Addresses() *addressbook.Network {
	if latest := id.book.latest.Load(); latest != nil {
		return latest
	}
	return id.Network
}

// StoreBook writes the address book to its file.
func (id *Identity) StoreBook() error {
	id.book.storing.Lock()
	defer id.book.storing.Unlock()
	if id.book.file == "" {
		return nil
	}
	book := id.Addresses().Bytes()
	if stored, err := durable.ReadFile(id.book.file, addressbook.MaxNetworkSize); err == nil && bytes.Equal(stored, book) {
		return nil // A node that has once moved must still start on a full disk.
	}
	return durable.WriteFile(id.book.file, book, 0o644)
}

// HearMoves takes in the good moves in a message. It fails only if it cannot store them.
func (id *Identity) HearMoves(moves *addressbook.Network) error {
	id.book.changes.Lock()
	defer id.book.changes.Unlock()
	before := id.Addresses()
	after := before.Follow(id.Election, moves)
	if after == before {
		return nil
	}
	// If this machine stored its successor's addresses, it would take them for its own at its next start.
	var unmarked error
	if own := before.Nodes[id.Self]; after.Nodes[id.Self] != own && id.FrontName == "" {
		unmarked = id.markSuperseded(after.Nodes[id.Self].Moved)
		after.Nodes[id.Self] = own
	}
	id.book.latest.Store(after)
	return errors.Join(unmarked, id.StoreBook())
}

// SwapMoves tells the replicas of the moves that this party knows, and learns of theirs.
// It passes over a replica that does not answer.
func (id *Identity) SwapMoves(ctx context.Context) error {
	_, err := id.swapMoves(ctx)
	return err
}

// swapMoves also reports whether it asked, and no replica answered.
func (id *Identity) swapMoves(ctx context.Context) (silence bool, err error) {
	if id.book.swapping.Swap(true) {
		return false, nil
	}
	defer id.book.swapping.Store(false)
	return id.hearFrom(ctx, id.Peers(election.Board), MovesPath, id.Addresses().Moves().Bytes())
}

func (id *Identity) hearFrom(ctx context.Context, replicas []remote.Peer, path string, body []byte) (silence bool, err error) {
	answered, errs := parallel.Map(replicas, func(replica remote.Peer) (bool, error) {
		if theirs, err := askBook(ctx, replica, path, body); err == nil {
			return true, id.HearMoves(theirs)
		}
		return false, nil
	})
	return !slices.Contains(answered, true), errors.Join(errs...)
}

// suspectMove lets a command, which does not follow moves as a node does, find a party that did not answer.
func (id *Identity) suspectMove() {
	if id.book.file != "" && !id.book.followed.Load() {
		id.book.suspected.Do(func() {
			go id.lookForMoves() //nolint:errcheck // The call that failed reports its own error, and the next failure looks again.
		})
	}
}

func (id *Identity) lookForMoves() error {
	unread := id.rereadBook()
	silence, err := id.swapMoves(context.Background())
	if silence && !id.Election.IsClub() {
		err = id.LearnMoves(context.Background())
	}
	return errors.Join(unread, err)
}

// findClub keeps a club's command up to date, since a club writes new ports to the address book's file at each start.
func (id *Identity) findClub() error {
	if id.book.file == "" || id.book.followed.Load() || !id.Election.IsClub() {
		return nil
	}
	return id.rereadBook()
}

func (id *Identity) rereadBook() error {
	id.book.changes.Lock()
	defer id.book.changes.Unlock()
	network, err := addressbook.ReadNetwork(id.book.file)
	if err != nil {
		return err
	}
	id.book.latest.Store(network.Follow(id.Election, id.Addresses().Moves()))
	return nil
}

func askBook(ctx context.Context, replica remote.Peer, path string, body []byte) (*addressbook.Network, error) {
	data, err := remote.Call(ctx, replica.Client, replica.URL+path, body, addressbook.MaxNetworkSize, swapTimeout)
	if err != nil {
		return nil, err
	}
	return addressbook.ParseNetwork(data)
}

// FollowMoves keeps a node's address book up to date.
func (id *Identity) FollowMoves(ctx context.Context, log *slog.Logger) error {
	id.book.followed.Store(true)
	// A move of its own is stored only now, when the node's listeners have opened at the new addresses.
	if id.Network.Nodes[id.Self].Moved > 0 {
		if err := id.StoreBook(); err != nil {
			return err
		}
	}
	every := SwapEvery
	if id.Network.Nodes[election.Party{Role: election.Board}].ServerName != "" { // A charter has fixed the addresses.
		every = restingSwapEvery
	}
	for last := id.Addresses(); ; {
		if err := id.SwapMoves(ctx); err != nil {
			log.Warn("cannot store the address book, and will learn of the moves again after a restart", "error", err)
		}
		now := id.Addresses()
		for p, address := range now.Nodes {
			if address != last.Nodes[p] {
				log.Info("a party has moved", "party", p.String(), "public", address.Public, "peer", address.Peer)
			}
		}
		last = now
		if !id.Rest.Sleep(ctx, every, restingSwapEvery) {
			return nil
		}
	}
}

func bookRequest(e *election.Election) []byte {
	return []byte("hustings/v3/address-book\x00" + e.ID.String())
}

func bookProof(e *election.Election, key *partykey.Key) []byte {
	signing := key.Card().SigningKey
	return append(signing[:], ed25519.Sign(key.Signing(), bookRequest(e))...)
}

// MayHaveBook reports whether the body of a request for the whole address book proves a party's key.
func (id *Identity) MayHaveBook(body io.Reader) bool {
	var key election.PublicKey
	proof := make([]byte, len(key)+ed25519.SignatureSize)
	_, err := io.ReadFull(body, proof)
	copy(key[:], proof)
	_, known := id.partyOf(key)
	return err == nil && known && ed25519.Verify(key[:], bookRequest(id.Election), proof[len(key):])
}

// LearnMoves is SwapMoves by way of the replicas' public URLs, for a party whose machine may reach no peer address.
// If every replica has moved while nothing ran in this folder, the issuers say where they are.
func (id *Identity) LearnMoves(ctx context.Context) error {
	client := OperatorClient(id.Guard())
	defer client.CloseIdleConnections()
	ask := func(urls []string) (silence bool, err error) {
		return id.hearFrom(ctx, remote.Servers(client, urls...), BookPath, bookProof(id.Election, id.Key))
	}
	known := id.Addresses().URLs(id.Election, election.Board)
	silence, err := ask(known)
	if silence {
		_, err = ask(slices.DeleteFunc(id.replicasByIssuers(ctx, client), func(url string) bool { return slices.Contains(known, url) }))
	}
	return err
}

// replicasByIssuers returns the replicas' signed URLs in the public address books of the issuers that answer.
// Those books date no move, so they only say whom to ask.
func (id *Identity) replicasByIssuers(ctx context.Context, client *http.Client) []string {
	e := id.Election
	lists, _ := parallel.Map(remote.Servers(client, id.Addresses().MembersURLs(e, election.Issuer)...), func(issuer remote.Peer) ([]string, error) {
		book, err := askBook(ctx, issuer, BookPath, nil)
		if err != nil || book.Verify(e) != nil {
			return nil, err
		}
		return book.URLs(e, election.Board), nil
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// FetchAddresses returns the address book, for a party that has only its key and one replica's public URL.
// Only a move signs a peer address, so that replica's word is checked against the others'.
func FetchAddresses(ctx context.Context, e *election.Election, key *partykey.Key, url string) (*addressbook.Network, error) {
	proof := bookProof(e, key)
	ask := func(replica remote.Peer) (*addressbook.Network, error) {
		network, err := askBook(ctx, replica, BookPath, proof)
		if err != nil {
			return nil, err
		}
		return network, network.Verify(e)
	}
	book, err := ask(remote.Servers(remote.Direct, url)[0])
	if err != nil {
		return nil, err
	}
	guard := remote.Guard{Listed: book.Guard().Listed, Approved: []string{url}}
	others, errs := parallel.Map(remote.Servers(guard.Direct(), book.URLs(e, election.Board)...), ask)
	for _, role := range election.Roles {
		for index := range e.Cards(role) {
			p, votes := election.Party{Role: role, Index: index}, map[addressbook.Address]int{}
			for i, other := range others {
				if errs[i] == nil {
					votes[other.Nodes[p]]++
					if votes[other.Nodes[p]] > votes[book.Nodes[p]] {
						book.Nodes[p] = other.Nodes[p]
					}
				}
			}
		}
	}
	for i, other := range others {
		if errs[i] == nil {
			book = book.Follow(e, other)
		}
	}
	return book, nil
}

// StartAt moves a node that is starting to an address, if that differs from the address book's. A node that is
// restored takes the place of another machine, even at the same addresses. It fails if the party has since moved away.
func (id *Identity) StartAt(address addressbook.Address, restored bool) (err error) {
	// This is stored before any listener can fail, since the next start may be by a service, which restores nothing.
	if restored {
		if id.Network, err = id.Network.TakeOver(id.Election, id.Self, id.Key.Signing(), addressbook.Address{}, time.Now()); err != nil {
			return err
		}
		if err := id.StoreBook(); err != nil {
			return err
		}
	}
	stored := id.Network.Nodes[id.Self].Moved
	if id.Network, err = id.Network.Move(id.Election, id.Self, id.Key.Signing(), address, time.Now()); err != nil {
		return err
	}
	return id.checkSuperseded(stored)
}
