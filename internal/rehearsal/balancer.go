package rehearsal

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/host"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// startBalancer starts HAProxy before a party's fronts, and gives it to the injector.
func (p *runner) startBalancer(spec host.Spec, who election.Party) error {
	dir := p.nodeDir(who)
	path := filepath.Join(dir, "haproxy.cfg")
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(path, []byte(p.balancerConfig(who)), 0o600); err != nil {
		return err
	}
	spec.Command = []string{"haproxy", "-db", "-f", path}
	return p.launch(who, spec, fault.Target{})
}

// balancerConfig gives the plan's settings this balancer's addresses, as its operator would. HAProxy then
// runs as the rehearsal's user, and takes as many connections as its files allow.
func (p *Plan) balancerConfig(who election.Party) string {
	party := p.Machines.Counts().Owner(who)
	var config strings.Builder
	addServer := func(server election.Party, options ...string) {
		_, port, _ := net.SplitHostPort(p.Listeners[server.String()].Metrics) // HAProxy refuses a line without one.
		fmt.Fprintln(&config, "server", FolderName(server), p.address(server), "port", port, strings.Join(options, " "))
	}
	fronts := p.Machines.Counts().FrontsOf(party)
	for line := range strings.Lines(p.Balancer) {
		keyword, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		isNode := keyword == "server" && strings.HasPrefix(rest, "node ")
		switch {
		case keyword == "user", keyword == "group", keyword == "maxconn":
		case keyword == "bind":
			fmt.Fprintln(&config, "bind", node.ListenAddress(p.address(who)))
		case isNode && strings.HasSuffix(rest, " backup") && party.Role == election.Issuer:
			addServer(party, "backup")
		case isNode:
			addServer(party)
		case keyword == "server":
			for _, front := range fronts {
				addServer(front)
			}
			fronts = nil
		default:
			config.WriteString(line)
		}
	}
	return config.String()
}
