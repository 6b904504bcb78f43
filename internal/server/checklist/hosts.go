package checklist

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// The mean time between two looks at the page's hosts is shorter while someone may be mending one.
const goodHostsEvery, badHostsEvery = time.Minute, 10 * time.Second

// maxAddresses is how many of one replica's addresses are watched for good, beside its present one.
const maxAddresses = 8

// Host is what replicas found at one of the voting page's addresses.
type Host struct {
	site.Finding
	// Caught is when the page was found changed during the poll. That may have cost votes, so the finding stays.
	Caught int64 `json:"caught,omitempty"`
	// SeenBy holds the URLs of the replicas that say so. Only Fetch fills it.
	SeenBy []string `json:"seen_by,omitempty"`
}

// Hosts returns the latest finding at each of the page's addresses.
func (p *Prober) Hosts() []Host {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hosts
}

// WatchHosts looks at every host until the poll has closed, at moments that a host cannot foresee.
func (p *Prober) WatchHosts(ctx context.Context, id *node.Identity, phase func() election.Phase, log *slog.Logger) error {
	for again := id.Election.Page != (election.Hash{}); again && phase() < election.Mixing; {
		p.lookAtHosts(ctx, id, phase(), log)
		pause := goodHostsEvery
		if slices.ContainsFunc(p.Hosts(), func(h Host) bool { return h.State != site.Good }) {
			pause = badHostsEvery
		}
		again = wait.Sleep(ctx, pause/2+rand.N(pause))
	}
	return nil
}

func (p *Prober) lookAtHosts(ctx context.Context, id *node.Identity, phase election.Phase, log *slog.Logger) {
	before, network := p.Hosts(), id.Addresses()
	present, former := p.addresses(id.Election, network)
	hosts, _ := parallel.Map(slices.Concat(present, former), func(address string) (Host, error) {
		if i := slices.IndexFunc(before, func(h Host) bool { return h.Address == address && h.Caught != 0 }); i >= 0 {
			return before[i], nil
		}
		h := Host{Finding: site.Check(ctx, freshClient(nil), id.Election, network, address, phase >= election.Approved)}
		if h.State == site.Changed && phase >= election.Voting {
			log.Error("a host serves another voting page than the manifest names", "address", address, "problem", h.Problem)
			h.Caught = time.Now().Unix()
		}
		return h, nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hosts = slices.DeleteFunc(hosts, func(h Host) bool { return h.State != site.Changed && slices.Contains(former, h.Address) })
}

// addresses returns those that the manifest names or the replicas have signed, and those that
// replicas have left. Letters still lead to the latter, so a move must not end the watch on them.
func (p *Prober) addresses(e *election.Election, network *record.Network) (present, former []string) {
	present = slices.Clone(e.PageAddresses)
	for i, card := range e.Replicas {
		a := network.Nodes[election.Party{Role: election.Board, Index: i}]
		address := a.Public + "/"
		if a.Public == "" || !a.SignedBy(election.Board, card.SigningKey) || slices.Contains(present, address) {
			continue
		}
		if present = append(present, address); len(p.had[i]) < maxAddresses && !slices.Contains(p.had[i], address) {
			p.had[i] = append(p.had[i], address)
		}
	}
	for _, address := range slices.Concat(p.had[:]...) {
		if !slices.Contains(present, address) && !slices.Contains(former, address) {
			former = append(former, address)
		}
	}
	return present, former
}

var hostStates = []site.State{site.Good, site.Incomplete, site.Silent, site.Changed}

// addHosts keeps the worse of each finding so far and one replica's, since a host's own group will not report it.
func addHosts(hosts []Host, replica string, found []Host) []Host {
	for _, h := range found[:min(len(found), election.MaxPageAddresses+election.MaxParties)] {
		h.SeenBy = []string{replica}
		switch i := slices.IndexFunc(hosts, func(held Host) bool { return held.Address == h.Address }); {
		case i < 0:
			hosts = append(hosts, h)
		case slices.Index(hostStates, h.State) > slices.Index(hostStates, hosts[i].State):
			hosts[i] = h
		case h.State == hosts[i].State && !slices.Contains(hosts[i].SeenBy, replica):
			hosts[i].SeenBy, hosts[i].Caught = append(hosts[i].SeenBy, replica), cmp.Or(hosts[i].Caught, h.Caught)
		}
	}
	return hosts
}

var hostTexts = map[site.State]string{
	site.Good: "serves the right page", site.Incomplete: "lacks a file, or has an old one",
	site.Silent: "SERVES NO PAGE", site.Changed: "SERVED ANOTHER PAGE: stop it, and tell the officer",
}

func hostLines(hosts []Host) string {
	var text strings.Builder
	for _, h := range hosts {
		line := fmt.Sprintf("%.200s %s", h.Address, hostTexts[h.State])
		if h.Caught != 0 {
			h.Problem = time.Unix(h.Caught, 0).UTC().Format("at 2006-01-02 15:04 UTC, ") + h.Problem
		}
		if h.State != site.Good {
			line += fmt.Sprintf(" (seen by %s: %.400s)", strings.Join(h.SeenBy, ", "), h.Problem)
		}
		text.WriteString(oneLine(line) + "\n")
	}
	return text.String()
}
