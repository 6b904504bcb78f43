package audit

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/util/hedge"
)

const (
	// startTimeout bounds the wait for the manifest, and for the address book.
	startTimeout = 30 * time.Second
	// chunkTimeout bounds the wait for one chunk, unless the election is followed live.
	chunkTimeout = 2 * time.Minute
)

// remote is a record on a replica or a mirror. If that server has the address
// book, every replica and mixer in it is used too.
type remote struct {
	url     string
	client  *http.Client
	follow  bool
	scratch *chunk.Store
	peers   []chunk.Peer
	*chunk.Swarm
}

func isURL(location string) bool {
	return strings.HasPrefix(location, "http://") || strings.HasPrefix(location, "https://")
}

// newClient speaks HTTP/1.1, so that lists never delay a checkpoint on a shared connection.
func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: record.NewDialer().DialContext,
		MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute, DisableCompression: true,
	}}
}

// get reads a file from the first server. A follower allows for its being restarted.
func (r *remote) get(ctx context.Context, path string, limit int64, patient bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for retry := 0; ; retry++ {
		data, err := record.Call(ctx, r.client, r.url+"/"+path, nil, limit, startTimeout)
		if err == nil || !patient || hedge.Pause(ctx, retry) != nil {
			return data, err
		}
	}
}

func (r *remote) manifest(ctx context.Context) ([]byte, error) {
	return r.get(ctx, record.ManifestFile, election.MaxManifestSize, r.follow)
}

func (r *remote) open(ctx context.Context, e *election.Election) (*record.Log, chunk.Source) {
	peers := []chunk.Peer{{URL: r.url, Client: r.client}}
	data, _ := r.get(ctx, "network", record.MaxNetworkSize, false) // A mirror has none.
	network, err := record.ParseNetwork(data)
	add := func(role election.Role) {
		if err != nil {
			return
		}
		for _, url := range network.URLs(e, role) {
			if url != "" && !slices.ContainsFunc(peers, func(p chunk.Peer) bool { return p.URL == url }) {
				peers = append(peers, chunk.Peer{URL: url, Client: r.client, Mixer: role == election.Mixer})
			}
		}
	}
	add(election.Board)
	log := record.NewLog(e, slices.Clone(peers))
	add(election.Mixer)
	r.peers, r.Swarm = peers, chunk.NewSwarm(r.scratch, peers)
	return log, r
}

// anticipate takes lists and entries straight from the mixers of a closed poll,
// ahead of the log, until ctx ends. Nothing that it gets counts until it is logged.
func (r *remote) anticipate(ctx context.Context, e *verifier.Verifier) {
	status, _ := e.Status()
	r.Prefetch(status.Input)
	var wg sync.WaitGroup
	for _, peer := range r.peers {
		if peer.Mixer {
			wg.Go(func() { record.WatchMixer(ctx, peer, func(m record.MixerReport) { e.Preview(m.Entry) }) })
		}
	}
	wg.Wait()
}

// Get implements chunk.Source.
func (r *remote) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	if r.follow {
		return r.Swarm.Get(ctx, h)
	}
	waiting, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	data, err := r.Swarm.Get(waiting, h)
	if err != nil && waiting.Err() != nil && ctx.Err() == nil {
		return nil, &chunkError{h, fmt.Errorf("no server has supplied chunk %s in %v", h, chunkTimeout)}
	}
	return data, err
}
