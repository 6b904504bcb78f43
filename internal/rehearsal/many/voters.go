package many

import (
	"context"
	"crypto/tls"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/site"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/hedge"
	"hustings/voter"
)

// generator returns one for a call once that is announced, with what its voters' clients need.
// It derives the members' codes from the registrars' keys, so that no voter waits for the mail.
func (r *run) generator(ctx context.Context, office string) (g *loadgen.Generator, config voter.Config, err error) {
	var told announcement
	if _, err := r.await(ctx, eventCall+office, &told); err != nil {
		return nil, config, err
	}
	if config.Election, err = voter.LoadElection(told.Call.Manifest, true); err != nil {
		return nil, config, err
	}
	if config.Network, err = voter.LoadNetwork(told.Network); err != nil {
		return nil, config, err
	}
	e, err := election.Load(told.Call.Manifest, true)
	if err != nil {
		return nil, config, err
	}
	g = &loadgen.Generator{
		Election: e, NewDevices: r.NewDevices, PageElsewhere: r.PageElsewhere, Hosts: site.NewHosts(e, config.Network), Verifier: record.NewVerifier(e),
		Replicas: config.Network.URLs(e, election.Board), Issuers: config.Network.URLs(e, election.Issuer),
	}
	if r.FreshTLS {
		g.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	config.HTTP = loadgen.NewHTTPClient(g.TLS, nil)
	for i := range e.Registrars {
		codes, err := registrar.NewCodes(e, ledger.RoleKey(r.keys[election.Party{Role: election.Registrar, Index: i}], election.Registrar))
		if err != nil {
			return nil, config, err
		}
		g.Registrars = append(g.Registrars, codes)
	}
	return g, config, nil
}

// voteIn runs this machine's share of an election's voters.
func (r *run) voteIn(ctx context.Context, office string, drawn workload.Election) error {
	g, config, err := r.generator(ctx, office)
	if err != nil {
		return err
	}
	config.Voters = drawn.Voters
	client, err := hedge.Retry(ctx, func() (*voter.Client, error) { return voter.Connect(ctx, config) })
	if err == nil {
		err = r.announce(ctx, eventReady+office+"/"+r.Host, nil)
	}
	if err != nil {
		return err
	}
	var open time.Duration
	start, err := r.await(ctx, eventOpen+office, &open)
	if err != nil {
		return err
	}
	g.Workload, g.ClientOf = drawn.Workload(open), func(int) (*voter.Client, error) { return client, nil }
	share := loadgen.Share{Workload: g.Workload}
	share.Shard, share.Shards = r.shard()
	return r.recordVoters(ctx, office, func(lines *history.Writer[history.Voter]) error {
		g.History = lines
		return g.Run(ctx, share, start)
	})
}
