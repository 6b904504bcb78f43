// Package groupapi is the client of a group's server. Nothing proves who answers, so whatever a caller
// relies on carries a signature, which this package checks.
package groupapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

const (
	patience        = 10 * time.Second
	maxDecisionSize = 16 << 10
	maxListingSize  = 64 << 20
)

// A Listing is a group's own word on its calls, the latest first, and on the officers whom it has revoked.
type Listing struct {
	Calls   []Summary    `json:"calls"`
	Revoked []Revocation `json:"revoked"`
}

// A Revocation ends one group's acceptance of an officer's calls.
type Revocation struct {
	Key    election.PublicKey `json:"key"`
	Reason string             `json:"reason"`
	Time   int64              `json:"time"`
}

// A Summary describes one call.
type Summary struct {
	Name        string             `json:"name"`
	Charter     election.Hash      `json:"charter"`
	Office      string             `json:"office"`
	Serial      int                `json:"serial"`
	Officer     election.PublicKey `json:"officer"`
	Time        int64              `json:"time"`
	Title       string             `json:"title"`
	Fingerprint string             `json:"fingerprint"`
	Opens       int64              `json:"opens"`
	Closes      int64              `json:"closes"`
	Verdict     charter.Verdict    `json:"verdict"`
	Reason      string             `json:"reason,omitempty"`
	// Phase may lag behind the election's, and skips some.
	Phase election.Phase `json:"phase"`
}

// Accepted is a call with every group's acceptance.
type Accepted struct {
	Call        charter.Call       `json:"call"`
	Acceptances []charter.Decision `json:"acceptances"`
}

var clients sync.Map

// At returns the server at a URL. All that share an origin share connections.
func At(origin, url string) remote.Peer {
	client, found := clients.Load(origin)
	if !found {
		transport := remote.NewTransport()
		config := remote.AnyAuthority(origin)
		config.NextProtos = transport.TLSClientConfig.NextProtos
		transport.TLSClientConfig = config
		client, _ = clients.LoadOrStore(origin, &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect})
	}
	return remote.Peer{URL: url, Client: client.(*http.Client)}
}

// Replicas returns the public URLs of a call's replicas, at which their groups later serve its record.
func Replicas(c *charter.Called) (replicas []remote.Peer) {
	for _, i := range c.Charter.Holders(election.Board) {
		group := c.Charter.Groups[i]
		replicas = append(replicas, At(group.URL, group.Public(election.Board, c.Name)))
	}
	return replicas
}

// Charter returns the charter of the server at a URL: the one with an identity, or the present one for zero.
func Charter(ctx context.Context, url string, id election.Hash, allowInsecure bool) (*charter.Charter, error) {
	data, err := remote.Call(ctx, At(url, url).Client, url+"/charter?id="+id.String(), nil, charter.MaxSize, patience)
	if err != nil {
		return nil, err
	}
	c, err := charter.Load(data, allowInsecure)
	if err == nil && id != (election.Hash{}) && c.ID != id {
		return nil, errors.New("it has not joined this charter")
	}
	return c, err
}

// List asks the server at a URL for its calls.
func List(ctx context.Context, url string) (l Listing, err error) {
	return l, remote.CallJSON(ctx, At(url, url), "/calls", maxListingSize, patience, &l)
}

// Ask returns a group's decision on a call, and gives it the call if it has none.
func Ask(ctx context.Context, c *charter.Called, group int) (d charter.Decision, err error) {
	url := c.Charter.Groups[group].URL
	err = remote.CallJSON(ctx, At(url, url), "/calls/"+c.Name+"/decision?call="+c.ID.String(), maxDecisionSize, patience, &d)
	if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == remote.NotFound {
		body, _ := json.Marshal(c.Call) // Every field can be marshalled.
		if body, err = remote.Call(ctx, At(url, url).Client, url+"/calls", body, maxDecisionSize, time.Minute); err == nil {
			err = json.Unmarshal(body, &d)
		}
	}
	if err == nil {
		err = c.CheckDecision(group, d)
	}
	if err != nil {
		return charter.Decision{}, fmt.Errorf("%s: %w", c.Charter.Groups[group].Name, err)
	}
	return d, nil
}

// AskAll is Ask for every group at once. A group that gives no decision has a zero one, and an error.
// Given the outcome of an earlier call, it does not ask again those who had accepted.
func AskAll(ctx context.Context, c *charter.Called, earlier ...charter.Decision) ([]charter.Decision, []error) {
	groups := make([]int, len(c.Charter.Groups))
	for i := range groups {
		groups[i] = i
	}
	return parallel.Map(groups, func(i int) (charter.Decision, error) {
		if earlier != nil && earlier[i].Verdict == charter.Accepted {
			return earlier[i], nil
		}
		return Ask(ctx, c, i)
	})
}

// Refusal says who has refused a call, and why. A group that gives up a call for another's refusal repeats those words.
func Refusal(c *charter.Called, d charter.Decision) string {
	const words = " refuses the call: "
	name, _, _ := strings.Cut(d.Reason, words)
	if slices.ContainsFunc(c.Charter.Groups, func(g charter.Group) bool { return g.Name == name }) {
		return d.Reason
	}
	return c.Charter.Groups[d.Group].Name + words + d.Reason
}

// ServerName is that under which a group's peer port finds the node of a role in an election.
func ServerName(name string, role election.Role) string {
	return fmt.Sprintf("%s.%s.hustings.invalid", role, name)
}

// Network returns the address book that follows from every group's acceptance.
func Network(c *charter.Called, acceptances []charter.Decision) (*addressbook.Network, error) {
	if err := c.CheckAccepted(acceptances); err != nil {
		return nil, err
	}
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	for _, role := range charter.Roles[1:] {
		for index, i := range c.Charter.Holders(role) {
			group := c.Charter.Groups[i]
			a := addressbook.Address{Public: group.Public(role, c.Name)}
			if a.Public != "" {
				a.Signature = acceptances[i].Addresses[role]
			}
			if role == election.Board || role == election.Mixer {
				a.Peer, a.ServerName = group.Peer, ServerName(c.Name, role)
			}
			network.Nodes[election.Party{Role: role, Index: index}] = a
		}
	}
	return network, network.Verify(c.Election)
}
