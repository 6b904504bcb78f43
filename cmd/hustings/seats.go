package main

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup/join"
	"hustings/internal/transport/addressbook"
)

// This file shares out the flags of join and restore among a machine's roles.

// These stand for a front and a code page wherever a flag can name a role.
const (
	frontRole    election.Role = "front"
	codePageRole election.Role = "code-page"
)

func isSeatless(role election.Role) bool { return role == frontRole || role == codePageRole }

// startOrder puts first the node that members need most. That one gets port 443, and so answers a certificate authority for the others.
var startOrder = []election.Role{election.Intake, election.Issuer, election.Board, election.Mixer}

// The ports that --host gives, beside the first node's public one.
var (
	publicPorts = map[election.Role]string{election.Board: "8443", election.Issuer: "8444"}
	peerPorts   = map[election.Role]string{election.Board: "7443", election.Mixer: "7444"}
)

// byRole is a flag that is given as VALUE, or once for each role as ROLE=VALUE.
type byRole map[election.Role]string

func (b byRole) Set(text string) error {
	name, value, _ := strings.Cut(text, "=")
	role := election.Role(name)
	if isSeatless(role) || node.IsOnline(role) {
		b[role] = value
	} else {
		b[""] = text
	}
	return nil
}

func (b byRole) String() string { return b[""] }
func (byRole) Type() string     { return "string" }

func listensForMembers(role election.Role) bool {
	return isSeatless(role) || addressbook.ServesVoters(role)
}

// takenBy says, for each flag whose value differs between roles, which roles take it.
var takenBy = map[string]func(election.Role) bool{
	"public": addressbook.ServesVoters, "peer": node.HasData, "listen": listensForMembers, "peer-listen": node.HasData,
	"metrics-listen": func(role election.Role) bool { return isSeatless(role) || node.IsOnline(role) },
}

// machineFlags say where a machine's roles listen.
type machineFlags struct {
	cmd                         *cobra.Command
	shared                      node.Front
	own                         map[string]byRole
	host, ballotHost, mixerHost string
}

func (m *machineFlags) add(cmd *cobra.Command) {
	m.cmd = cmd
	addressFlags(cmd, new(addressbook.Address))
	cli.FrontFlags(cmd, &m.shared)
	cli.PeerListenFlag(cmd, new(string))
	m.own = map[string]byRole{}
	for name := range takenBy {
		m.own[name] = byRole{}
		cmd.Flag(name).Value = m.own[name]
		cmd.Flag(name).Usage += "; with several roles, put ROLE= before it"
	}
	cmd.Flags().StringVar(&m.host, "host", "", "this machine's `name`, from which each of its roles gets its addresses")
}

// assign gives each role its own value of each flag.
func (m *machineFlags) assign(roles []election.Role) error {
	for _, name := range slices.Sorted(maps.Keys(m.own)) {
		takers := slices.DeleteFunc(slices.Clone(roles), func(role election.Role) bool { return len(roles) > 1 && !takenBy[name](role) })
		for role, value := range maps.Clone(m.own[name]) {
			switch {
			case role == "" && len(takers) == 1:
				m.own[name][takers[0]] = value
			case len(takers) == 0:
				return cli.Usagef("no role here takes --%s", name)
			case !slices.Contains(takers, role):
				return cli.Usagef("say which of the roles %v each --%s is for, as in --%[2]s %s=%s", takers, name, takers[0], value)
			}
		}
	}
	return m.fillFromHosts(roles)
}

// fillFromHosts gives the roles the addresses that no flag of their own has given.
func (m *machineFlags) fillFromHosts(roles []election.Role) error {
	first := true
	for _, role := range startOrder {
		given := map[election.Role]string{election.Intake: m.ballotHost, election.Mixer: m.mixerHost}[role]
		if !slices.Contains(roles, role) {
			if given != "" {
				return cli.Usagef("the host %s is for the role %s, which you do not have", given, role)
			}
			continue
		}
		name := strings.ToLower(cmp.Or(given, m.host))
		host, err := url.Parse("//" + name)
		if err != nil || host.Host != name {
			return cli.Usagef("%.80q is not a host name: give one such as vote.example.org, without https://", name)
		}
		if name != "" && addressbook.ServesVoters(role) {
			m.own["public"][role] = cmp.Or(m.own["public"][role], m.publicURL(host, role, first))
		}
		if name != "" && node.HasData(role) {
			port := peerPorts[role]
			if given != "" {
				port = cmp.Or(host.Port(), port)
			}
			m.own["peer"][role] = cmp.Or(m.own["peer"][role], net.JoinHostPort(host.Hostname(), port))
		}
		first = false
	}
	return nil
}

func (m *machineFlags) publicURL(host *url.URL, role election.Role, first bool) string {
	scheme := "https://"
	if node.IsLoopback(host.Hostname()) && m.shared.TLSCert == "" {
		scheme = "http://"
	}
	if first {
		return scheme + host.Host
	}
	return scheme + net.JoinHostPort(host.Hostname(), publicPorts[role])
}

// seats returns one for each role that has a key of its own, in the order in which they start. In a group, each has a folder of its own.
func (m *machineFlags) seats(roles []election.Role, group bool) (seats []join.Seat, err error) {
	if group && m.shared.ACME && m.shared.ACMECache == "" {
		cobra.CheckErr(m.cmd.Flags().Set("acme-cache", join.ACMEFolder))
	}
	if err := m.assign(roles); err != nil {
		return nil, err
	}
	for _, role := range roles {
		seat := join.Seat{
			Role: role, Dir: ".", Elsewhere: role == election.Mixer && m.mixerHost != "" && len(roles) > 1,
			Address:   addressbook.Address{Public: m.own["public"][role], Peer: m.own["peer"][role]},
			Listeners: m.listeners(role), PeerListen: m.own["peer-listen"][role],
			Options: func(found election.Role) map[string]string { return m.options(role, cli.NodeCommand(found, "", nil)) },
		}
		if group {
			seat.Dir = join.FolderOf(role)
		}
		if !isSeatless(role) {
			seats = append(seats, seat)
		}
	}
	order := slices.Concat(startOrder, election.Roles)
	slices.SortFunc(seats, func(a, b join.Seat) int { return slices.Index(order, a.Role) - slices.Index(order, b.Role) })
	return seats, nil
}

func (m *machineFlags) listeners(role election.Role) node.Front {
	listeners := m.shared
	listeners.Listen = m.own["listen"][role]
	listeners.MetricsListen = m.own["metrics-listen"][role]
	return listeners
}

// options returns a role's flags, as far as its own command takes them too.
func (m *machineFlags) options(role election.Role, own *cobra.Command) map[string]string {
	options := map[string]string{}
	own.Flags().VisitAll(func(f *pflag.Flag) {
		values, differs := m.own[f.Name]
		if values[role] != "" {
			options[f.Name] = values[role]
		} else if !differs && m.cmd.Flags().Changed(f.Name) {
			options[f.Name] = m.cmd.Flag(f.Name).Value.String()
		}
	})
	return options
}

// checkBallotHost refuses now what the manifest would refuse once every card is in.
func checkBallotHost(seats []join.Seat) error {
	if seats[0].Role != election.Intake {
		return nil
	}
	ballots, err := election.HostOf(strings.TrimRight(seats[0].Address.Public, "/"))
	for _, seat := range seats[1:] {
		if host, err := election.HostOf(seat.Address.Public); err == nil && host == ballots {
			return fmt.Errorf("ballots need a host name that no other role uses, and %s is your %s's too: give --ballot-host with a second name for this machine", host, seat.Role)
		}
	}
	return err
}
