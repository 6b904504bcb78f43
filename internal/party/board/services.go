package board

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

const (
	// healthPoll is how often a replica asks each issuer, intake node and mixer for its
	// health. A good answer counts for healthLife from when it was asked for.
	healthPoll    = 400 * time.Millisecond
	healthLife    = 1200 * time.Millisecond
	healthTimeout = 3 * time.Second
)

// A service is the nodes of one role that voters need beside the board.
type service struct {
	// need is how many must be working for a voter to finish.
	need  int
	nodes []*serviceNode
}

type serviceNode struct {
	party election.Party
	// listed is false for a node without a public URL, which no voter can use.
	listed bool
	health wait.Value[healthAnswer]
}

type healthAnswer struct {
	asked time.Time
	err   error
}

// newService returns the service of a role, which never needs more nodes than the address
// book lists. In version 1 the officer cannot end a poll, so the operators stop it waiting
// for nodes that are gone by removing their URLs.
func (r *replica) newService(role election.Role, need int) *service {
	s, listed := new(service), 0
	for i, url := range r.node.Network.URLs(r.e, role) {
		n := &serviceNode{party: election.Party{Role: role, Index: i}, listed: url != "" || role == election.Mixer}
		if s.nodes = append(s.nodes, n); n.listed {
			listed++
		}
	}
	s.need = min(need, listed)
	return s
}

// healthWatches returns the tasks that ask each issuer, intake node and mixer for its health, until the close.
func (r *replica) healthWatches() []func(context.Context) error {
	var tasks []func(context.Context) error
	for _, n := range slices.Concat(r.issuers.nodes, r.intakes.nodes, r.witnesses.nodes) {
		tasks = append(tasks, func(ctx context.Context) error {
			for asked := time.Now(); n.listed && r.state.Summary().Phase < election.Mixing; asked = time.Now() {
				asking, cancel := context.WithTimeout(ctx, healthTimeout)
				n.health.Set(healthAnswer{asked, r.probe(asking, n.party)})
				if cancel(); !wait.Sleep(ctx, healthPoll-time.Since(asked)) {
					break
				}
			}
			return nil
		})
	}
	return tasks
}

// probe says why a node cannot do its part for voters. A mixer's part is to answer as a witness.
func (r *replica) probe(ctx context.Context, p election.Party) (err error) {
	switch {
	case p.Role != election.Mixer:
		return r.askHealth(ctx, p)
	case r.quorum.Witnesses > 0:
		_, err = record.AskHead(ctx, r.e, r.node.Peer(p))
	default:
		_, err = record.AskMixer(ctx, r.node.Peer(p), healthTimeout)
	}
	if err != nil {
		return errMixerSilent // The error would name the peer address, which is not for the public.
	}
	return nil
}

var errMixerSilent = errors.New("its peer address does not answer")

// probedSince reports whether every issuer and intake node that counts as working has answered since a time.
func (r *replica) probedSince(since time.Time) bool {
	return !slices.ContainsFunc(slices.Concat(r.issuers.nodes, r.intakes.nodes), func(n *serviceNode) bool {
		return n.problem() == "" && n.health.Load().asked.Before(since)
	})
}

// problem says why voters cannot count on the node, or is empty.
func (n *serviceNode) problem() string {
	switch answer := n.health.Load(); {
	case !n.listed:
		return "the address book has no public URL for it"
	case answer.err != nil:
		return fmt.Sprintf("%.200s", record.Printable(answer.err.Error()))
	case time.Since(answer.asked) > healthLife:
		return "it does not answer in time"
	}
	return ""
}

// lacking returns the nodes that are not working, if the rest are too few.
func (s *service) lacking() (owed []election.Owed) {
	for _, n := range s.nodes {
		if n.problem() != "" {
			owed = append(owed, election.Owed{Party: n.party, What: "serve voters"})
		}
	}
	if len(s.nodes)-len(owed) >= s.need {
		return nil
	}
	return owed
}

func (s *service) status(e *election.Election) []record.NodeStatus {
	statuses := make([]record.NodeStatus, len(s.nodes))
	for i, n := range s.nodes {
		card, _ := e.Card(n.party)
		problem := n.problem()
		statuses[i] = record.NodeStatus{Party: n.party, Name: card.Name, Up: problem == "", Problem: problem}
	}
	return statuses
}
