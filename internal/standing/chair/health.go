package chair

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

const (
	// askEvery is how often the replicas are asked about the servers. No step of a round waits for that.
	askEvery = time.Second
	// overdue is how long a round may take over its keys or its count before the chair is told what it waits for, and how late a countdown may be carried out.
	overdue = 3 * time.Second
)

// watchHealth keeps Lost, CanVote and Waiting up to date, from an hour before the meeting until ctx ends.
func (c *Chair) watchHealth(ctx context.Context) {
	wait.Sleep(ctx, time.Until(time.Unix(c.id.Election.Opens, 0).Add(-time.Hour)))
	for wait.Sleep(ctx, askEvery) {
		var asking sync.WaitGroup
		for _, r := range c.State.Load().Rounds {
			if !r.isFiled() && (r.Stage == Open || (r.Stage == Preparing || r.Stage == Counting) && time.Since(r.since) > overdue) {
				asking.Go(func() { c.askRound(ctx, r) })
			}
		}
		if status, err := officer.Status(ctx, c.id); ctx.Err() == nil {
			c.State.Update(func(s State) State {
				s.Lost = c.lost(status, err)
				return s
			})
		}
		asking.Wait()
	}
}

func (c *Chair) askRound(ctx context.Context, asked Round) {
	status, err := officer.Status(ctx, asked.id)
	c.updateRound(asked.Number, func(r *Round) {
		switch {
		case r.Stage != asked.Stage || err == nil && (status.Phase == election.Voting) != (r.Stage == Open): // One side has yet to hear of a step.
		case err != nil:
			r.CanVote, r.Waiting = false, "No replica answers."
		case status.CanVote:
			r.CanVote, r.Waiting = true, ""
		default:
			r.CanVote, r.Waiting = false, describeWait(r.id.Election, status)
		}
	})
}

func describeWait(e *election.Election, status *boardapi.Status) string {
	sentences := []string{status.Waiting}
	for _, owed := range status.WaitingFor {
		card, _ := e.Card(owed.Party)
		sentences = append(sentences, fmt.Sprintf("%s has yet to %s.", card.Name, owed.What))
	}
	return record.Printable(strings.Join(sentences, " "))
}

// lost names each group with a node that the replicas do not hear. Without their word, it names their own.
func (c *Chair) lost(status *boardapi.Status, err error) (names []string) {
	down := map[election.Party]bool{}
	if err == nil {
		for _, replica := range status.Replicas {
			down[replica.Party] = !replica.Up
		}
		for _, n := range slices.Concat(status.Issuers, status.Intakes) {
			down[n.Party] = !n.Up
		}
		for _, mixer := range status.Mixers {
			down[mixer.Party] = !mixer.Up
		}
	}
	for p, card := range c.id.Election.Parties() {
		if (down[p] || err != nil && p.Role == election.Board) && !slices.Contains(names, card.Name) {
			names = append(names, card.Name)
		}
	}
	return names
}
