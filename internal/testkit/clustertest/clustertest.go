// Package clustertest runs real nodes inside a test's process, on loopback, under
// the keys of an election from package electiontest. Packages mixtest and
// votertest build on it.
package clustertest

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/board"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// patience is how long a test may take on a busy machine.
const patience = 3 * time.Minute

// Cluster has an address for each node of an election. Whatever runs there
// stops when the test ends.
type Cluster struct {
	// Poll holds every party's key. Its log is apart from the board's.
	*electiontest.Poll
	Network *addressbook.Network
	// Ctx ends with the test, or when it has taken too long.
	Ctx context.Context
	// Officer is a party from which to reach the board.
	Officer *node.Identity
	// AcceptRisk lets the replicas restart without the mixers and issuers.
	AcceptRisk bool

	t            testing.TB
	dir          string
	public, peer map[election.Party]*port
	stops        map[election.Party]func()
	started      sync.Map // holds each role of which a node has been started
}

// New makes an election whose poll opens once it is approved, and closes by
// hand. It starts no node.
func New(t testing.TB, config electiontest.Config) *Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c := &Cluster{
		Ctx: ctx, t: t, dir: t.TempDir(),
		Network: &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}},
		public:  map[election.Party]*port{}, peer: map[election.Party]*port{}, stops: map[election.Party]func(){},
	}
	edit := config.Edit
	config.Edit = func(m *election.Manifest) {
		m.Opens, m.Closes, m.ClosesByHand = time.Now().Unix()-1, time.Now().Add(time.Hour).Unix(), true
		if edit != nil {
			edit(m)
		}
		for p := range m.Parties() {
			if node.IsOnline(p.Role) {
				c.reserve(p)
			}
		}
		if m.Rules().IntakeAddresses && m.IntakeAddresses == nil {
			m.IntakeAddresses = c.Network.URLs(&election.Election{Manifest: *m}, election.Intake)
		}
	}
	c.Poll = electiontest.New(t, config)
	t.Cleanup(func() {
		for _, stop := range c.stops {
			stop()
		}
	})
	c.Officer = c.Identity(election.Party{Role: election.Officer})
	return c
}

func (c *Cluster) reserve(p election.Party) {
	c.public[p] = newPort(c.t)
	address := addressbook.Address{Public: "http://" + c.public[p].Addr().String()}
	if node.HasData(p.Role) {
		c.peer[p] = newPort(c.t)
		address.Peer = c.peer[p].Addr().String()
	}
	c.Network.Nodes[p] = address
}

// Check fails the test on an error.
func (c *Cluster) Check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Identity returns a party of the election.
func (c *Cluster) Identity(p election.Party) *node.Identity {
	id, err := identity.New(c.Election, c.Network, c.Key(p.Role, p.Index), p.Role)
	c.Check(err)
	return id
}

// Folders returns a party's key folder and data folder.
func (c *Cluster) Folders(p election.Party) (keys, data string) {
	dir := filepath.Join(c.dir, string(p.Role), strconv.Itoa(p.Index+1))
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

// StartNode runs a party's node, on whatever its folders hold.
func (c *Cluster) StartNode(p election.Party, run func(context.Context, *node.Node) error) {
	n := node.New(c.Identity(p), c.Log())
	n.PublicListener = c.public[p].listen()
	c.started.Store(p.Role, true)
	c.Restore(p)
	n.KeyDir, _ = c.Folders(p)
	if node.HasData(p.Role) {
		_, n.DataDir = c.Folders(p)
		c.Check(os.MkdirAll(n.DataDir, 0o700))
		n.PeerListener = c.peer[p].listen()
	}

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx, n); err != nil && !errors.Is(err, net.ErrClosed) {
			c.t.Errorf("%s: %v", p, err)
		}
	})
	c.stops[p] = func() {
		cancel()
		n.Close() // As at a kill, no request is drained.
		running.Wait()
	}
}

// StopNode ends a node that was started.
func (c *Cluster) StopNode(p election.Party) { c.stops[p]() }

// StartBoard has each party sign its address as it then is, and runs every replica.
func (c *Cluster) StartBoard() {
	for p, address := range c.Network.Nodes {
		if !address.SignedBy(p.Role, c.Key(p.Role, p.Index).Card().SigningKey) {
			c.Network.Sign(p, c.Key(p.Role, p.Index).Signing())
		}
	}
	for i := range c.Replicas {
		c.StartReplica(i)
	}
}

// StartReplica runs the replica at an index.
func (c *Cluster) StartReplica(i int) {
	acceptRisk := c.AcceptRisk
	c.StartNode(election.Party{Role: election.Board, Index: i}, func(ctx context.Context, n *node.Node) error {
		return board.Run(ctx, n, board.Options{AcceptRisk: acceptRisk, AskCondition: c.askCondition, Visit: c.visit})
	})
}

func (c *Cluster) askCondition(ctx context.Context, p election.Party) (condition identity.Condition, err error) {
	err = c.visit(ctx, p, func(itself remote.Peer) error {
		return remote.CallJSON(ctx, itself, identity.ConditionPath, 4<<10, patience, &condition)
	})
	return condition, err
}

// visit asks the node itself, since a test may put a liar at the public URL.
func (c *Cluster) visit(_ context.Context, p election.Party, use func(remote.Peer) error) error {
	if _, ok := c.started.Load(p.Role); !ok {
		return nil // The test does without this role, so the poll must not wait for it.
	}
	return use(remote.Peer{Client: http.DefaultClient, URL: "http://" + c.public[p].Addr().String()})
}

// Submit puts a signed entry on the board.
func (c *Cluster) Submit(raw []byte) {
	c.t.Helper()
	_, err := c.Officer.Board.Post(c.Ctx, raw)
	c.Check(err)
}

// Await waits until the board has at least need entries of a kind, and returns all that it has.
func (c *Cluster) Await(need int, kind election.Kind) (entries []election.Entry) {
	c.t.Helper()
	receipts, err := hedge.Retry(c.Ctx, func() ([]*record.Receipt, error) { return c.Officer.Board.Entries(c.Ctx, 0, need, kind) })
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
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindClose)
}
