package audit

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// bookGap is how often a follower asks whether a party has moved.
const bookGap = 5 * time.Second

// moves keeps a follower with the replicas and mixers as they change their addresses.
type moves struct {
	e *election.Election
	// first is the address book from which the peers have their URLs.
	first  *addressbook.Network
	latest atomic.Pointer[detours]
}

// detours gives the present URL for each first one that is out of date, and the client that may dial those.
type detours struct {
	to     map[string]string
	client *http.Client
}

// A detour is the transport for the peer that had some first URL.
type detour struct {
	moves *moves
	peer  remote.Peer
}

// following returns a peer whose requests go to its latest address.
func (m *moves) following(peer remote.Peer) remote.Peer {
	client := *peer.Client
	client.Transport = detour{m, peer}
	peer.Client = &client
	return peer
}

func (d detour) RoundTrip(req *http.Request) (*http.Response, error) {
	client := d.peer.Client
	if latest := d.moves.latest.Load(); latest != nil && latest.to[d.peer.URL] != "" {
		if path, isOwn := strings.CutPrefix(req.URL.String(), d.peer.URL+"/"); isOwn {
			target, err := url.Parse(latest.to[d.peer.URL] + "/" + path)
			if err != nil {
				return nil, err
			}
			req = req.Clone(req.Context())
			req.URL = target
			req.Host = target.Host
			client = latest.client
		}
	}
	return cmp.Or(client.Transport, http.DefaultTransport).RoundTrip(req)
}

// watchMoves asks every copy of the log for its address book, until ctx ends.
func (r *online) watchMoves(ctx context.Context) {
	for book := r.moves.first; wait.Sleep(ctx, bookGap); {
		heard, errs := parallel.Map(r.peers[:r.logCopies], func(peer remote.Peer) (*addressbook.Network, error) {
			data, err := remote.Call(ctx, peer.Client, peer.URL+"/network", nil, addressbook.MaxNetworkSize, bookWait)
			if err != nil {
				return nil, err
			}
			return addressbook.ParseNetwork(data)
		})
		var answers []*addressbook.Network
		for i, other := range heard {
			if errs[i] == nil { // A server that is down, or is a mirror, tells of no move.
				answers = append(answers, other)
			}
		}
		if next := mostGiven(r.moves.e, book, answers); !maps.Equal(next.Nodes, book.Nodes) {
			book = next
			r.moves.latest.Store(r.detoursIn(book))
		}
	}
}

// mostGiven returns a book in which each party has the signed URL that most answers give, or its present one if that ties.
// A public address book does not say which of a party's URLs is the later.
func mostGiven(e *election.Election, book *addressbook.Network, answers []*addressbook.Network) *addressbook.Network {
	next := &addressbook.Network{Version: book.Version, Nodes: maps.Clone(book.Nodes)}
	for p := range book.Nodes {
		card, isParty := e.Card(p)
		votes := map[addressbook.Address]int{}
		for _, answer := range answers {
			votes[answer.Nodes[p]]++
		}
		for _, answer := range answers {
			if given := answer.Nodes[p]; isParty && votes[given] > votes[next.Nodes[p]] && given.Public != "" && given.SignedBy(p.Role, card.SigningKey) {
				next.Nodes[p] = given
			}
		}
	}
	return next
}

func (r *online) detoursIn(book *addressbook.Network) *detours {
	d := &detours{to: map[string]string{}, client: r.clientFor(r.moves.e, book)}
	for _, role := range []election.Role{election.Board, election.Mixer} {
		now := signedURLs(r.moves.e, book, role)
		for i, first := range signedURLs(r.moves.e, r.moves.first, role) {
			if now[i] != first && r.mayAsk(now[i]) {
				d.to[first] = now[i]
			}
		}
	}
	return d
}
