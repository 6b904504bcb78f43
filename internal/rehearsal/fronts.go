package rehearsal

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// Listeners are the addresses of a front, of a balancer or of a party that has fronts.
type Listeners struct {
	Public  string `json:"public"`
	Metrics string `json:"metrics"`
}

// address returns the host and port at which any process takes voters.
func (p *Plan) address(who election.Party) string {
	if listeners, ok := p.Listeners[who.String()]; ok {
		return listeners.Public
	}
	_, address, _ := strings.Cut(p.network.Nodes[who].Public, "://")
	return address
}

func (p *Plan) url(who election.Party) string { return p.scheme(who) + p.address(who) }

// servers lists the processes that take a party's voters. An issuer that has fronts takes none itself, and an intake node is a front.
func (p *Plan) servers(party election.Party) []election.Party {
	fronts := p.Machines.Counts().FrontsOf(party)
	if len(fronts) == 0 || party.Role == election.Intake {
		return append(fronts, party)
	}
	return fronts
}

// names leads devices from a party's URL to its balancer, or else to all its servers.
func (p *Plan) names() loadgen.Names {
	names, counts := loadgen.Names{}, p.Machines.Counts()
	for i, party := range counts.Fronted() {
		reached := p.servers(party)
		if i < counts[workload.Balancer] {
			reached = []election.Party{{Role: workload.Balancer, Index: i}}
		}
		for _, who := range reached {
			names[p.address(party)] = append(names[p.address(party)], p.address(who))
		}
	}
	return names
}

// addFronts makes each front's folder in the plan, as its group's operator would.
func (p *Plan) addFronts() error {
	counts := p.Machines.Counts()
	for _, party := range counts.Fronted() {
		id, err := p.identity(party)
		if err != nil {
			return err
		}
		for _, who := range counts.FrontsOf(party) {
			dir := p.keyDir(who)
			files := node.Files{Manifest: filepath.Join(dir, record.ManifestFile), Network: filepath.Join(dir, networkFile), KeyDir: filepath.Join(dir, keysFolder)}
			if err := id.AddFront(FolderName(who), files); err != nil {
				return fmt.Errorf("%s: %w", who, err)
			}
		}
	}
	return nil
}

// frontFlags returns those that only a front takes. If it has a proxy, it reaches its issuer through that too.
func (p *runner) frontFlags(ctx context.Context, who election.Party, proxy *host.Proxy) ([]string, error) {
	if who.Role != workload.Front {
		return nil, nil
	}
	issuer, err := url.Parse(p.url(p.Machines.Counts().Owner(who)))
	if err != nil {
		return nil, err
	}
	if proxy != nil {
		issuer.Host, err = proxy.Forward(ctx, host.Outward, net.JoinHostPort(loopback, "0"), issuer.Host)
	}
	return []string{"--node", issuer.String()}, err
}

// awaitFronts returns once each of this machine's fronts and balancers says that it is well.
func (p *runner) awaitFronts(ctx context.Context) error {
	client := p.publicClient()
	defer client.CloseIdleConnections()
	for _, who := range p.fronts() {
		_, err := hedge.Retry(ctx, func() ([]byte, error) {
			return remote.Call(ctx, client, p.url(who)+"/healthz", nil, record.MaxCheckpointSize, statusTimeout)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", who, err)
		}
	}
	return nil
}
