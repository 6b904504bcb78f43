package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// post is the paper ballots of a rehearsal, and the parties who handle them.
type post struct {
	*coordinator
	officer    *node.Identity
	registrars []*node.Identity
	// senders has the voter of each of the envelopes.
	senders   []workload.Arrival
	envelopes []paper.Envelope
}

// countPapers does what the clerks, the registrars and the officer do with paper ballots after the close.
func (c *coordinator) countPapers(ctx context.Context) error {
	if !c.election.TakesPaper() {
		return nil
	}
	p, err := c.receivePost()
	if err != nil {
		return err
	}
	c.Logf("checking %d envelopes, and signing for their papers", len(p.envelopes))
	// The commands can be repeated, and their users would do that through a fault.
	for _, step := range []func(context.Context) error{p.mark, p.signFor} {
		for err := step(ctx); err != nil; err = step(ctx) {
			c.Logf("trying the paper ballots again: %v", err)
			if !wait.Sleep(ctx, time.Second) {
				return errors.Join(context.Cause(ctx), err)
			}
		}
	}
	return nil
}

func (c *coordinator) receivePost() (p *post, err error) {
	p = &post{coordinator: c}
	for i := range c.election.Registrars {
		id, err := c.identity(election.Party{Role: election.Registrar, Index: i})
		if err != nil {
			return nil, err
		}
		p.registrars = append(p.registrars, id)
	}
	for a := range c.workload.Schedule() {
		if !a.PostsPaper {
			continue
		}
		envelope := paper.Envelope{Number: strconv.Itoa(a.Number), Checks: make([]string, len(p.registrars))}
		for _, id := range p.registrars {
			envelope.Codes = append(envelope.Codes, paper.NewCode(id, a.Slot, 0, a.Class).Format(c.election))
		}
		p.senders = append(p.senders, a)
		p.envelopes = append(p.envelopes, envelope)
	}
	p.officer, err = c.identity(election.Party{Role: election.Officer})
	return p, err
}

// roll asks the board about each sender who also went online. A rehearsal's registrars keep no book, which would follow the whole log.
func (p *post) roll(ctx context.Context) (paper.Roll, error) {
	const atOnce = 16
	var claimed sync.Map
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(atOnce)
	for _, a := range p.senders {
		if a.Intent == workload.Paper {
			continue
		}
		lookups.Go(func() error {
			_, err := p.officer.Board.Claim(ctx, a.Slot)
			if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == remote.NotFound {
				return nil
			}
			claimed.Store(a.Slot, true)
			return err
		})
	}
	roll := func(slot int) paper.Slot {
		_, found := claimed.Load(slot)
		return paper.Slot{OnRoll: true, Claimed: found}
	}
	return roll, lookups.Wait()
}

func (p *post) mark(ctx context.Context) error {
	roll, err := p.roll(ctx)
	if err != nil {
		return err
	}
	for _, id := range p.registrars {
		marking, err := paper.NewMarking(ctx, id, roll, p.envelopes)
		if err != nil {
			return err
		}
		if err := marking.Post(ctx); err != nil {
			return err
		}
		p.envelopes = marking.Envelopes
	}
	return nil
}

// opened returns the papers of the envelopes that every registrar has accepted, by way of a bureau's file.
func (p *post) opened() (*paper.Batch, error) {
	e := p.election
	var papers []paper.Paper
	for i, envelope := range p.envelopes {
		if a := p.senders[i]; envelope.Action() == paper.Open {
			marks := loadgen.Spread(e, a.Class, p.workload.Choose(a, len(e.Issuers), len(e.Intakes)).PaperMarks)
			papers = append(papers, paper.Paper{Number: len(papers) + 1, Class: a.Class, Marks: marks})
		}
	}
	var file bytes.Buffer
	if err := paper.WritePapers(&file, e, papers); err != nil {
		return nil, err
	}
	batch := paper.NewBatch(e)
	return batch, batch.AddCSV(file.Bytes())
}

func (p *post) signFor(ctx context.Context) error {
	batch, err := p.opened()
	if err != nil {
		return err
	}
	papers, err := paper.NewReturn(ctx, p.officer, batch, nil)
	if err != nil {
		return err
	}
	for _, id := range p.registrars {
		attester := paper.Attester{Identity: id, Note: func(int) error { return nil }} // It only ever signs for these papers.
		if err := attester.Attest(ctx, papers); err != nil {
			return err
		}
	}
	return paper.Publish(ctx, p.officer, batch)
}
