package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/checker"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
)

const (
	// retries is how often every server is asked again after a download failed, over
	// about 3 s. A follower waits about 30 s for the manifest, and for all else without end.
	retries, followerRetries = 9, 60
	// bookRetries is lower because a mirror has no address book.
	bookRetries = 4
	// bookWait bounds the wait for the address book, which the check can do without.
	bookWait = 10 * time.Second
	// hedgeDelay is how long a server may be silent before the next is asked too.
	hedgeDelay = time.Second
	// standstill is how long no chunk may move, unless the election is followed live.
	standstill = 2 * time.Minute
)

// online is a record on replicas or mirrors. If one of those servers has the address
// book, every replica and mixer that has signed its address is used too.
type online struct {
	servers []remote.Peer
	// client is the caller's own, or nil.
	client  *http.Client
	follow  bool
	scratch *chunk.Store
	// peers is every server that may have chunks, of which the first logCopies have the log.
	peers     []remote.Peer
	logCopies int
	moves     *moves
	*relay.Swarm
}

var _ checker.Servers = (*online)(nil)

func isURL(location string) bool {
	return strings.HasPrefix(location, "http://") || strings.HasPrefix(location, "https://")
}

// newClient speaks HTTP/1.1, so that lists never delay a checkpoint on a shared connection.
func newClient(guard remote.Guard) *http.Client {
	return &http.Client{CheckRedirect: remote.MirrorRedirect, Transport: remote.Polite(&http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: guard.DialContext,
		MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute, DisableCompression: true,
	})}
}

// download returns what parse makes of a file, from the first server whose copy it accepts.
func download[T any](ctx context.Context, servers []remote.Peer, path string, limit int64, retries int, parse func([]byte) (T, error)) (T, error) {
	pool := hedge.NewPool(len(servers), hedgeDelay, hedgeDelay)
	return remote.RetryDownload(ctx, retries, func() (T, error) {
		value, _, err := hedge.Insist(ctx, pool, 0, func(i int) (none T, _ error) {
			data, err := remote.Download(ctx, servers[i], path, limit)
			if err != nil {
				return none, err
			}
			return parse(data)
		})
		return value, err
	})
}

func (r *online) Manifest(ctx context.Context, parse checker.ManifestParser) (*election.Election, error) {
	if r.follow {
		return download(ctx, r.servers, record.ManifestFile, election.MaxManifestSize, followerRetries, parse)
	}
	return download(ctx, r.servers, record.ManifestFile, election.MaxManifestSize, retries, parse)
}

func (r *online) Open(ctx context.Context, e *election.Election) (*record.Log, chunk.Source) {
	asking, stop := context.WithTimeout(ctx, bookWait)
	defer stop()
	tries := bookRetries
	if e.IsRound() && !r.follow { // Only a live round has a book.
		tries = 0
	}
	network, err := download(asking, r.servers, "network", addressbook.MaxNetworkSize, tries, addressbook.ParseNetwork)
	if err != nil {
		network = new(addressbook.Network) // A mirror has none.
	}
	client := r.clientFor(e, network)
	r.moves = &moves{e: e, first: network}
	var peers []remote.Peer
	for _, named := range r.servers {
		peers = append(peers, r.moves.following(named))
	}
	add := func(role election.Role) {
		for _, url := range signedURLs(e, network, role) {
			if r.mayAsk(url) && !slices.ContainsFunc(peers, func(p remote.Peer) bool { return p.URL == url }) {
				peers = append(peers, r.moves.following(remote.Peer{URL: url, Client: client, Mixer: role == election.Mixer}))
			}
		}
	}
	add(election.Board)
	log := remote.NewLog(e, slices.Clone(peers))
	log.Retries = retries
	r.logCopies = len(peers)
	add(election.Mixer)
	r.peers, r.Swarm = peers, relay.NewSwarm(r.scratch, peers)
	return log.Log, r
}

// clientFor returns the client for the parties in an address book.
func (r *online) clientFor(e *election.Election, network *addressbook.Network) *http.Client {
	guard := remote.Guard{Listed: signedURLs(e, network, election.Board)}
	guard.Listed = append(guard.Listed, slices.DeleteFunc(signedURLs(e, network, election.Mixer), func(url string) bool { return url == "" })...)
	for _, named := range r.servers {
		guard.Approved = append(guard.Approved, named.URL)
	}
	return cmp.Or(r.client, newClient(guard))
}

func (r *online) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if r.follow {
		watching.Go(func() { r.watchMoves(ctx) })
	}
	return r.Swarm.Run(ctx)
}

// signedURLs returns the public URL of each party of a role, or an empty one if the party has not signed it.
func signedURLs(e *election.Election, network *addressbook.Network, role election.Role) []string {
	urls := network.URLs(e, role)
	for i := range urls {
		if e.Rules().SignedAddresses && !network.IsSigned(e, election.Party{Role: role, Index: i}) {
			urls[i] = ""
		}
	}
	return urls
}

func (r *online) Round(number int, scratch *chunk.Store) (checker.Copy, error) {
	round := &online{client: r.client, scratch: scratch}
	for _, server := range r.servers {
		server.URL += election.RoundPath(number)
		round.servers = append(round.servers, server)
	}
	for _, replica := range r.peers[len(r.servers):r.logCopies] {
		round.servers = append(round.servers, remote.Peer{URL: replica.URL + election.RoundPath(number), Client: replica.Client})
	}
	return round, nil
}

func (r *online) Follows() bool { return r.follow }

func (r *online) URLs() (urls []string) {
	for _, peer := range r.peers[:r.logCopies] {
		urls = append(urls, peer.URL)
	}
	if moved := r.moves.latest.Load(); moved != nil {
		for _, first := range urls {
			if now := moved.to[first]; now != "" {
				urls = append(urls, now)
			}
		}
	}
	return urls
}

func (r *online) Obtain(ctx context.Context, list election.Blob) error {
	err := r.Limit(standstill).Fetch(ctx, list) // Even a follower gives up on this list in the end.
	if errors.Is(err, relay.ErrUnsupplied) {
		return fmt.Errorf("%w: %w", chunk.ErrMissing, err)
	}
	return err
}

// mayAsk allows plain HTTP only to a reader who began with it, since no certificate keeps such a request out of their own network.
func (r *online) mayAsk(url string) bool {
	return isURL(url) && (strings.HasPrefix(url, "https://") || strings.HasPrefix(r.servers[0].URL, "http://"))
}

// Anticipate fetches lists and entries directly from the mixers after the close, before
// they are in the log, until ctx ends. This only lets the checks start early. Nothing
// counts until the log holds it.
func (r *online) Anticipate(ctx context.Context, e *verifier.Verifier) {
	status, _ := e.Status()
	r.Prefetch(status.Inputs()...)
	var wg sync.WaitGroup
	for _, peer := range r.peers {
		if peer.Mixer {
			wg.Go(func() { mixerapi.Watch(ctx, peer, func(m mixerapi.Report) { e.Preview(m.Entry) }) })
		}
	}
	wg.Wait()
}

// Get implements chunk.Source.
func (r *online) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	if r.follow {
		return r.Swarm.Get(ctx, h)
	}
	data, err := r.Limit(standstill).Get(ctx, h)
	if errors.Is(err, relay.ErrUnsupplied) {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return data, err
}
