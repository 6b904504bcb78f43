// Package mixtest runs real mixers against a real board of one replica, inside a
// test. Package electiontest plays the other parties.
package mixtest

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/audit"
	"hustings/internal/board"
	"hustings/internal/chunk"
	"hustings/internal/count"
	"hustings/internal/custodian"
	"hustings/internal/election"
	"hustings/internal/electiontest"
	"hustings/internal/mixer"
	"hustings/internal/node"
	"hustings/internal/record"
)

// patience is how long a test may take on a busy machine.
const patience = 3 * time.Minute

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
	*electiontest.Poll
	// Ctx ends with the test, or when it has taken too long.
	Ctx context.Context
	// Officer is a party from which to reach the board.
	Officer *node.Identity

	t       *testing.T
	dir     string
	network *record.Network
	ports   map[string]*port
	stops   map[election.Party]func()
}

// Mixer names a mixer by its index.
func Mixer(index int) election.Party { return election.Party{Role: election.Mixer, Index: index} }

var replica = election.Party{Role: election.Board}

// New starts the nodes, sets the election up, and casts the ballots.
func New(t *testing.T, config Config) *Cluster {
	t.Helper()
	config.Replicas, config.Issuers, config.Registrars, config.Members = 1, 1, 1, config.Ballots+1
	config.Edit = func(m *election.Manifest) {
		m.Opens, m.Closes, m.GraceSeconds, m.ClosesByHand = 1, time.Now().Unix()+86400, 0, true
		m.MixerDeadlineSeconds = cmp.Or(config.DeadlineSeconds, 86400)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c := &Cluster{
		Poll: electiontest.New(t, config.Config), Ctx: ctx, t: t, dir: t.TempDir(),
		network: &record.Network{Version: record.NetworkVersion, Nodes: map[election.Party]record.Address{}},
		ports:   map[string]*port{}, stops: map[election.Party]func(){},
	}
	c.reserve(replica)
	for i := range c.Mixers {
		c.reserve(Mixer(i))
	}
	t.Cleanup(func() {
		for _, stop := range c.stops {
			stop()
		}
	})
	c.Officer = c.Identity(election.Party{Role: election.Officer})
	c.start(replica, func(ctx context.Context, n *node.Node) error { return board.Run(ctx, n, board.Options{}) })
	for i := range c.Mixers {
		c.Start(i, config.Options[i])
	}
	c.Open()
	c.setUp()
	c.cast(config.Ballots)
	return c
}

// Check fails the test on an error.
func (c *Cluster) Check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) reserve(p election.Party) {
	public, peer := newPort(c.t), newPort(c.t)
	c.ports[p.String()+" public"], c.ports[p.String()+" peer"] = public, peer
	c.network.Nodes[p] = record.Address{Public: "http://" + public.Addr().String(), Peer: peer.Addr().String()}
}

// Identity returns a party of the election.
func (c *Cluster) Identity(p election.Party) *node.Identity {
	id, err := node.NewIdentity(c.Election, c.network, c.Key(p.Role, p.Index), p.Role)
	c.Check(err)
	return id
}

// Folders returns a party's key folder and data folder.
func (c *Cluster) Folders(p election.Party) (keys, data string) {
	dir := filepath.Join(c.dir, string(p.Role), string(rune('a'+p.Index)))
	return filepath.Join(dir, "keys"), filepath.Join(dir, "data")
}

// Restore makes a party's key folder from its backup, unless it has one.
func (c *Cluster) Restore(p election.Party) {
	keys, _ := c.Folders(p)
	if err := c.Key(p.Role, p.Index).Save(keys); !errors.Is(err, fs.ErrExist) {
		c.Check(err)
	}
}

// Log returns a logger that writes to the test's output.
func (c *Cluster) Log() *slog.Logger { return slog.New(slog.NewTextHandler(c.t.Output(), nil)) }

func (c *Cluster) start(p election.Party, run func(context.Context, *node.Node) error) {
	c.Restore(p)
	n := node.New(c.Identity(p), c.Log())
	n.KeyDir, n.DataDir = c.Folders(p)
	c.Check(os.MkdirAll(n.DataDir, 0o700))
	n.PublicListener, n.PeerListener = c.ports[p.String()+" public"].listen(), c.ports[p.String()+" peer"].listen()
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := run(ctx, n); err != nil && !errors.Is(err, net.ErrClosed) {
			c.t.Errorf("%s: %v", p, err)
		}
	})
	c.stops[p] = func() {
		cancel()
		// As at a kill, no request is drained.
		_, _ = n.PublicListener.Close(), n.PeerListener.Close()
		wg.Wait()
	}
}

// Start runs a mixer.
func (c *Cluster) Start(index int, options mixer.Options) {
	c.start(Mixer(index), func(ctx context.Context, n *node.Node) error { return mixer.RunWith(ctx, n, options) })
}

// Stop ends a mixer.
func (c *Cluster) Stop(index int) { c.stops[Mixer(index)]() }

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
		case *election.Hold:
			if entry.Holder.Role == election.Custodian {
				c.Await(len(c.Mixers)*c.Width(), election.KindEscrow)
				c.Check(custodian.Confirm(c.Ctx, c.Identity(entry.Holder)))
			}
			continue
		case *election.Roll:
			registrar := c.Identity(election.Party{Role: election.Registrar})
			c.Check(chunk.Upload(c.Ctx, registrar.Peer(replica), c.Chunks, entry.Keys))
		}
		_, err := c.Officer.Board.Post(c.Ctx, c.Entries[n.Index])
		c.Check(err)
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

// Await waits until the board has at least need entries of a kind, and returns all that it has.
func (c *Cluster) Await(need int, kind election.Kind) (entries []election.Entry) {
	c.t.Helper()
	receipts, err := c.Officer.Board.Entries(c.Ctx, 0, need, kind)
	for err != nil && c.Ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
		receipts, err = c.Officer.Board.Entries(c.Ctx, 0, need, kind)
	}
	c.Check(err)
	for _, r := range receipts {
		entry, err := c.Parse(r.Entry)
		c.Check(err)
		entries = append(entries, entry)
	}
	return entries
}

// StopPoll closes the poll.
func (c *Cluster) StopPoll() {
	c.t.Helper()
	_, err := c.Officer.Board.Post(c.Ctx, c.Sign(&election.Stop{}))
	c.Check(err)
	c.Await(1, election.KindClose)
}

// Verify waits for the result, checks the record, and compares it with the votes cast.
func (c *Cluster) Verify() *audit.Report {
	c.t.Helper()
	c.Await(1, election.KindResult)
	report, err := audit.Verify(c.Ctx, c.network.Nodes[replica].Public, audit.Options{AllowInsecure: true})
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
