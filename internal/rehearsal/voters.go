package rehearsal

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/server/site"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/parallel"
	"hustings/voter"
)

func (p *Plan) sharedClient() *http.Client { return loadgen.NewHTTPClient(p.tls, p.names()) }

// generator returns one that fetches the election's keys through shared, which its voters without a device use too.
func (p *Plan) generator(ctx context.Context, shared *http.Client) (c *loadgen.Generator, err error) {
	c = &loadgen.Generator{
		Election: p.election, Workload: p.workload,
		NewDevices: p.NewDevices, Hosts: site.NewHosts(p.election, p.network), Verifier: record.NewVerifier(p.election), TLS: p.tls,
		Names: p.names(), PageElsewhere: p.PageElsewhere,
		Replicas: p.network.URLs(p.election, election.Board), Issuers: p.network.URLs(p.election, election.Issuer),
	}
	if c.Registrars, err = p.registrarCodes(); err == nil {
		c.ClientOf, err = p.connectVoters(ctx, shared)
	}
	return c, err
}

// vote runs the machine's share of the voters. If each has connections of their own, it takes several processes.
func (p *runner) vote(ctx context.Context) (err error) {
	generators := p.Machines.Generators()
	share := loadgen.Share{Workload: p.workload, Shard: slices.Index(generators, p.Host), Shards: len(generators)}
	lines, err := history.Append[history.Voter](filepath.Join(p.Dir, historyFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lines.Close()) }()
	if p.FreshTLS {
		if err := p.saveKeys(ctx); err != nil {
			return err
		}
		crew := &loadgen.Crew{Share: share, History: lines, Work: p.runWorker}
		return crew.Run(ctx, p.getReady)
	}
	c, err := p.generator(ctx, p.sharedClient())
	if err != nil {
		return err
	}
	// A node may be down when a class's first voter comes.
	err = parallel.Ranges(len(p.election.Classes), 1, func(class, _ int) error {
		_, err := c.ClientOf(class)
		return err
	})
	if err != nil {
		return err
	}
	c.History = lines
	start, err := p.getReady(ctx)
	if err != nil {
		return err
	}
	return c.Run(ctx, share, start)
}

// getReady says that this machine is ready, and returns the start once all are.
func (p *runner) getReady(ctx context.Context) (time.Time, error) {
	if err := p.announce(ctx, eventReady+p.Host, nil); err != nil {
		return time.Time{}, err
	}
	return p.start(ctx)
}

// connectVoters makes each class's client when it is first asked for. A worker that starts in a rush has no time to make thousands.
func (p *Plan) connectVoters(ctx context.Context, shared *http.Client) (clientOf func(class int) (*voter.Client, error), err error) {
	e, err := voter.LoadElection(p.election.Bytes, true)
	if err != nil {
		return nil, err
	}
	config := voter.Config{Election: e, Network: p.network, HTTP: shared, Voters: p.workload.Voters()}
	first, err := hedge.Retry(ctx, func() (*voter.Client, error) { return voter.Connect(ctx, config) })
	clients := []func() (*voter.Client, error){func() (*voter.Client, error) { return first, nil }}
	for class := 1; class < len(p.election.Classes); class++ {
		clients = append(clients, sync.OnceValues(func() (*voter.Client, error) {
			return hedge.Retry(ctx, func() (*voter.Client, error) { return first.ForClass(ctx, class) })
		}))
	}
	return func(class int) (*voter.Client, error) { return clients[class]() }, err
}
