package rehearsal

import (
	"context"
	"crypto/tls"
	"errors"
	"path/filepath"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/crowd"
	"hustings/internal/rehearsal/history"
	"hustings/internal/util/hedge"
	"hustings/voter"
)

// vote runs the machine's share of the voters.
func (p *player) vote(ctx context.Context) (err error) {
	generators := p.Machines.generators()
	c := &crowd.Crowd{
		Workload: p.workload, Shard: slices.Index(generators, p.Host), Shards: len(generators),
		NewDevices: p.NewDevices, Replicas: p.network.URLs(p.election, election.Board), Verifier: record.NewVerifier(p.election),
	}
	if c.Registrars, err = p.registrarCodes(); err != nil {
		return err
	}
	if c.Client, err = p.connectVoters(ctx); err != nil {
		return err
	}
	if c.History, err = history.Append[history.Voter](filepath.Join(p.Dir, historyFile)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.History.Close()) }()
	if err := p.give(ctx, cueReady+p.Host, nil); err != nil {
		return err
	}
	start, err := p.start(ctx)
	if err != nil {
		return err
	}
	return c.Run(ctx, start)
}

func (p *player) connectVoters(ctx context.Context) (client *voter.Client, err error) {
	var fresh *tls.Config
	if p.FreshTLS {
		if fresh, err = trustCertificate(p.path(certificateFile)); err != nil {
			return nil, err
		}
	}
	config := voter.Config{Election: p.election, Network: p.network, HTTP: crowd.NewHTTPClient(fresh), Voters: p.workload.Voters()}
	return hedge.Retry(ctx, func() (*voter.Client, error) { return voter.Connect(ctx, config) })
}
