package many

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/site"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// generator returns one for a call once that is announced, with what its voters' clients need.
// It derives the members' codes from the registrars' keys, so that no voter waits for the mail.
func (r *run) generator(ctx context.Context, office string) (g *loadgen.Generator, config voter.Config, classes slotClasses, err error) {
	var told announcement
	if _, err := r.await(ctx, eventCall+office, &told); err != nil {
		return nil, config, nil, err
	}
	if config.Election, err = voter.LoadElection(told.Call.Manifest, true); err != nil {
		return nil, config, nil, err
	}
	if config.Network, err = voter.LoadNetwork(told.Network); err != nil {
		return nil, config, nil, err
	}
	e, err := election.Load(told.Call.Manifest, true)
	if err != nil {
		return nil, config, nil, err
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
			return nil, config, nil, err
		}
		g.Registrars = append(g.Registrars, codes)
	}
	return g, config, told.Classes, nil
}

// voteIn runs this machine's share of an election's voters.
func (r *run) voteIn(ctx context.Context, office string, drawn workload.Election) error {
	g, config, _, err := r.generator(ctx, office)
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

// An opening tells the machines with voters of a round.
type opening struct {
	Number int
	loadgen.Put
}

// lastAnswers is how long after a round's result its members may still wait for answers.
const lastAnswers = 15 * time.Second

// attend runs this machine's share of the members at a meeting.
func (r *run) attend(ctx context.Context) error {
	g, config, classes, err := r.generator(ctx, meetingOffice)
	if err != nil {
		return err
	}
	g.Workload = r.workload
	hall, share := &loadgen.Hall{Generator: g}, loadgen.Share{Workload: r.workload}
	share.Shard, share.Shards = r.shard()
	config.Voters = r.workload.Voters() / share.Shards
	if r.servesTLS() {
		g.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	for class := range g.Election.Classes {
		config.Class = class
		entered, err := voter.Enter(config)
		if err != nil {
			return err
		}
		hall.Meetings = append(hall.Meetings, entered)
		for slot := range classes {
			if classes.Class(slot) == class {
				hall.Slots = append(hall.Slots, slot)
			}
		}
	}
	if err := r.announce(ctx, eventReady+meetingOffice+"/"+r.Host, nil); err != nil {
		return err
	}
	start, err := r.await(ctx, eventStart, nil)
	if err != nil {
		return err
	}
	rounds, ctx := errgroup.WithContext(hall.Admit(ctx, share, start))
	for i := 1; ; i++ {
		var o opening
		if _, err := r.await(ctx, fmt.Sprint(eventPut, i), &o); err != nil {
			return cmp.Or(rounds.Wait(), err)
		}
		rounds.Go(func() error { return r.voteInRound(ctx, hall, o) })
	}
}

func (r *run) voteInRound(ctx context.Context, hall *loadgen.Hall, o opening) error {
	voting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		var isVoid bool
		if _, err := r.await(voting, eventEnded+roundName(o.Number), &isVoid); err == nil && !isVoid {
			wait.Sleep(voting, lastAnswers)
		}
	}()
	return r.recordVoters(ctx, roundName(o.Number), func(lines *history.Writer[history.Voter]) error { return hall.Vote(voting, o.Put, lines) })
}
