package rehearsal

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

const loopback = "127.0.0.1"

// Machine is one host, and the parts that it plays.
type Machine struct {
	Host  string           `json:"host"`
	Nodes []election.Party `json:"nodes,omitempty"`
	// Fronts names its claim fronts, ballot fronts and balancers.
	Fronts []string `json:"fronts,omitempty"`

	// The next three keep the rehearsal's own work off the nodes' machines. Each is off so that a machine plays only the parts that it is given.
	// Turn each on for a machine that runs no node. See journal/testing/rehearsal.md.

	// Voters gives it a share of the voters. The first such machine also coordinates.
	Voters bool `json:"voters,omitempty"`
	// Checker gives it the checker, and the readers of the history.
	Checker bool `json:"checker,omitempty"`
	// Downloads gives it a share of those who download the record.
	Downloads bool `json:"downloads,omitempty"`
	// Nginx makes it one of the hosts of the voting page, which it serves with nginx.
	// Turning it on takes the page's load off the replicas, for a rehearsal of static hosts. It is off since it needs nginx. See journal/voting/new-devices.md.
	Nginx bool `json:"nginx,omitempty"`
}

// fronts leaves out a name that cannot be read, which Validate refuses.
func (m Machine) fronts() (fronts []election.Party) {
	for _, name := range m.Fronts {
		if who, err := workload.ParseNode(name); err == nil {
			fronts = append(fronts, who)
		}
	}
	return fronts
}

func (m Machine) processes() []election.Party { return slices.Concat(m.Nodes, m.fronts()) }

// Machines is everything that a rehearsal runs on.
type Machines []Machine

// ParseHosts reads a list of machines. Each line has a host and its parts:
// board, issuer, intake, mixer, front, ballot-front, balancer, voters, checker, downloads or nginx. Nodes are numbered
// in order, and # starts a comment.
func ParseHosts(text string) (Machines, error) {
	var machines Machines
	counts := workload.Counts{}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if _, listed := machines.Find(words[0]); listed || len(words) == 1 {
			return nil, fmt.Errorf("line %d: give each host one line, with at least one part", i+1)
		}
		m := Machine{Host: words[0]}
		for _, word := range words[1:] {
			switch role := election.Role(word); {
			case workload.Standard[role] > 0:
				m.Nodes = append(m.Nodes, election.Party{Role: role, Index: counts[role]})
				counts[role]++
			case role == workload.Front || role == workload.BallotFront || role == workload.Balancer:
				m.Fronts = append(m.Fronts, election.Party{Role: role, Index: counts[role]}.String())
				counts[role]++
			case word == "voters":
				m.Voters = true
			case word == "checker":
				m.Checker = true
			case word == "downloads":
				m.Downloads = true
			case word == "nginx":
				m.Nginx = true
			default:
				return nil, fmt.Errorf("line %d: %.40q is not board, issuer, intake, mixer, front, ballot-front, balancer, voters, checker, downloads or nginx", i+1, word)
			}
		}
		machines = append(machines, m)
	}
	return machines, machines.Validate()
}

// OneMachine gives every part to this machine.
func OneMachine(counts workload.Counts) Machines {
	here := Machine{Host: loopback, Nodes: counts.Nodes(), Voters: true, Checker: true}
	for _, who := range counts.Fronts() {
		here.Fronts = append(here.Fronts, who.String())
	}
	return Machines{here}
}

// Validate checks that no part is missing.
func (ms Machines) Validate() error {
	if hosts := ms.with(func(m Machine) bool { return len(m.fronts()) < len(m.Fronts) }); hosts != nil {
		return fmt.Errorf("%s has a front whose name cannot be read", hosts[0])
	}
	if len(ms.Generators()) == 0 {
		return errors.New("no host has the part voters")
	}
	if len(ms.with(func(m Machine) bool { return m.Checker })) != 1 {
		return errors.New("exactly one host must have the part checker")
	}
	return nil
}

// Find returns the machine with a host name.
func (ms Machines) Find(host string) (Machine, bool) {
	if i := slices.IndexFunc(ms, func(m Machine) bool { return m.Host == host }); i >= 0 {
		return ms[i], true
	}
	return Machine{}, false
}

// with returns the hosts of the machines that match.
func (ms Machines) with(match func(Machine) bool) []string {
	var hosts []string
	for _, m := range ms {
		if match(m) {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}

// Hosts lists them all.
func (ms Machines) Hosts() []string { return ms.with(func(Machine) bool { return true }) }

// Generators lists the hosts with voters.
func (ms Machines) Generators() []string { return ms.with(func(m Machine) bool { return m.Voters }) }

// downloaders falls back on the checker's machine.
func (ms Machines) downloaders() []string {
	if hosts := ms.with(func(m Machine) bool { return m.Downloads }); len(hosts) > 0 {
		return hosts
	}
	return ms.with(func(m Machine) bool { return m.Checker })
}

// Counts adds up their processes.
func (ms Machines) Counts() workload.Counts {
	counts := workload.Counts{}
	for _, m := range ms {
		for _, p := range m.processes() {
			counts[p.Role]++
		}
	}
	return counts
}
