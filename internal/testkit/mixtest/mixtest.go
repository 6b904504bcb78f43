// Package mixtest runs real mixers against a real board of one replica, inside a
// test. Package electiontest plays the other parties.
package mixtest

import (
	"cmp"
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"hustings/audit"
	"hustings/internal/party/custodian"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/relay"
)

// Config shapes a cluster.
type Config struct {
	electiontest.Config
	Ballots int
	// DeadlineSeconds is the manifest's deadline for a mixer; by default it never comes.
	DeadlineSeconds int64
	// Options gives each mixer's first options, by its index.
	Options map[int]mixer.Options
}

// Cluster is an election whose poll is open and holds its ballots.
type Cluster struct {
	*clustertest.Cluster
	t *testing.T
}

// Mixer names a mixer by its index.
func Mixer(index int) election.Party { return election.Party{Role: election.Mixer, Index: index} }

var replica = election.Party{Role: election.Board}

// New starts the nodes, sets the election up, and casts the ballots.
func New(t *testing.T, config Config) *Cluster {
	t.Helper()
	config.Replicas = 1
	config.Issuers = 1
	config.Registrars = 1
	config.Members = config.Ballots + 1
	edit := config.Edit
	config.Edit = func(m *election.Manifest) {
		m.GraceSeconds = 0
		m.MixerDeadlineSeconds = cmp.Or(config.DeadlineSeconds, 86400)
		if edit != nil {
			edit(m)
		}
	}
	c := &Cluster{clustertest.New(t, config.Config), t}
	c.StartBoard()
	for i := range c.Mixers {
		c.Start(i, config.Options[i])
	}
	c.Open()
	c.setUp()
	c.cast(config.Ballots)
	return c
}

// Start runs a mixer.
func (c *Cluster) Start(index int, options mixer.Options) {
	c.StartNode(Mixer(index), func(ctx context.Context, n *node.Node) error { return mixer.RunWith(ctx, n, options) })
}

// Stop ends a mixer.
func (c *Cluster) Stop(index int) { c.StopNode(Mixer(index)) }

// setUp takes from the poll in memory what the real parties do not post themselves.
func (c *Cluster) setUp() {
	c.t.Helper()
	for _, n := range c.State.Notices(0) {
		switch entry := n.Entry.(type) {
		case *election.MixerKey, *election.Escrow, *election.Open:
			continue
		case *election.Backup:
			c.Check(mixer.ShowBackup(c.Ctx, c.Identity(Mixer(entry.Mixer))))
			continue
		case *election.EscrowConfirm:
			if entry.Holder.Role == election.Custodian {
				c.Await(len(c.Mixers)*c.Width(), election.KindEscrow)
				c.Check(custodian.Confirm(c.Ctx, c.Identity(entry.Holder)))
			}
			continue
		case *election.Roll:
			registrar := c.Identity(election.Party{Role: election.Registrar})
			c.Check(relay.Upload(c.Ctx, registrar.Peer(replica), c.Chunks, entry.Keys))
		}
		c.Submit(c.Entries[n.Index])
	}
	c.Await(1, election.KindOpen)
}

func (c *Cluster) cast(ballots int) {
	c.t.Helper()
	first := len(c.Entries)
	for i := range ballots {
		c.Vote(count.Marks{{1 + i%4, 1 + (i+1)%4}, {1 + i%3}, {count.For}})
	}
	for _, kind := range []election.Kind{election.KindClaim, election.KindBallot} {
		var g errgroup.Group
		g.SetLimit(256)
		for _, raw := range c.Entries[first:] {
			if election.Kind(raw[0]) == kind {
				g.Go(func() error {
					_, err := c.Officer.Board.Post(c.Ctx, raw)
					return err
				})
			}
		}
		c.Check(g.Wait())
	}
}

// Verify waits for the result, checks the record, and compares it with the votes cast.
func (c *Cluster) Verify() *audit.Report { return c.verify(false) }

// VerifyEveryLink is Verify, and also demands that each link pass alone.
func (c *Cluster) VerifyEveryLink() *audit.Report {
	report := c.verify(true)
	if *report.LinksChecked != len(report.Chain) {
		c.t.Errorf("%d links of %d pass alone", *report.LinksChecked, len(report.Chain))
	}
	return report
}

func (c *Cluster) verify(everyLink bool) *audit.Report {
	c.t.Helper()
	c.Await(1, election.KindResult)
	report, err := audit.Verify(c.Ctx, c.Network.Nodes[replica].Public, audit.Options{AllowInsecure: true, EveryLink: everyLink})
	c.Check(err)
	if report.Result.Digest() != c.Expected().Digest() {
		c.t.Fatal("the verified result is not the count of the votes")
	}
	return report
}

// Order returns the authors of a report's chain, as text.
func Order(report *audit.Report) (order []string) {
	for _, link := range report.Chain {
		order = append(order, link.Party.String())
	}
	return order
}
