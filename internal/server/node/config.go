package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
	"hustings/internal/server/sizing"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// Config is how an operator starts a node.
type Config struct {
	Files
	Front
	DataDir string
	// Address, where it differs from the address book, is where the node has moved to.
	Address addressbook.Address
	// Restored says that this machine takes the place of another, even at the same addresses.
	Restored bool
	// ForService says that a service may run the node next, and will not be told of Address.
	ForService bool
	// PeerListen is the peer listener's address. By default it has the port of the
	// node's peer address in the address book.
	PeerListen string
	// PeerSocket, if set, is the path of a local socket that takes its place.
	PeerSocket string
}

// Open loads a node's files, locks its data folder and opens its listeners. It
// logs JSON lines to standard error.
func (c Config) Open(role election.Role) (*Node, error) {
	if err := overload.CheckFileLimit(); err != nil {
		return nil, err
	}
	id, err := c.Load(role)
	if err != nil {
		return nil, err
	}
	// Voters' devices get the address book from replicas, and refuse one that fails this check.
	if err := id.Network.Verify(id.Election); err != nil && role == election.Board {
		return nil, fmt.Errorf("%w\ndo not edit the address book: a party moves by starting its node with --public", err)
	}
	if err := errors.Join(id.StartAt(c.Address, c.Restored), durable.Settle(c.KeyDir)); err != nil {
		return nil, err
	}
	n := New(id, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	n.KeyDir = c.KeyDir
	n.DataDir = c.DataDir
	n.tasks = append(n.tasks, n.followMoves, n.StopIfSuperseded)
	if HasData(role) {
		if n.lock, err = durable.Lock(c.DataDir); err != nil {
			return nil, err
		}
		if c.PeerSocket != "" {
			n.PeerListener, err = listenLocally(c.PeerSocket)
		} else {
			n.PeerListener, err = net.Listen("tcp", cmp.Or(c.PeerListen, ListenAddress(id.Network.Nodes[id.Self].Peer)))
		}
	}
	if err == nil && role == election.Mixer {
		n.keyLock, err = durable.LockJob(c.KeyDir, MixerJob)
	}
	if err == nil {
		err = n.OpenFront(c.Front)
	}
	// A port that only root may have says nothing against the new addresses.
	if (c.Restored || c.ForService) && errors.Is(err, fs.ErrPermission) {
		err = errors.Join(err, id.StoreBook())
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// MixerJob names the lock that a mixer holds in its key folder, wherever its data is.
const MixerJob = "mixer"

// OpenAsFront is Open for a front, which has only a public listener.
func (c Config) OpenAsFront() (*Node, error) {
	if err := overload.CheckFileLimit(); err != nil {
		return nil, err
	}
	id, err := c.LoadFront()
	if err != nil {
		return nil, err
	}
	n := New(id, slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("front", id.FrontName))
	n.KeyDir = c.KeyDir
	if !id.IsClaimFront() {
		n.tasks = append(n.tasks, n.followMoves)
	}
	if err := n.OpenFront(c.Front); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// ErrRestart is returned by a role that has changed its data folder, and must start afresh.
var ErrRestart = errors.New("the node must start again")

// Run opens a node and gives it to its role, again and again while that asks for a restart.
func (c Config) Run(ctx context.Context, role election.Role, run func(context.Context, *Node) error) error {
	for {
		n, err := c.Open(role)
		if err != nil {
			return err
		}
		n.checkDisk()
		err = run(ctx, n)
		n.Close()
		if !errors.Is(err, ErrRestart) {
			return err
		}
		// Its successor may have come meanwhile, and must not be displaced in turn.
		c.Restored = false
	}
}

// checkDisk only warns, since the estimate is for a full roll on which everyone votes.
func (n *Node) checkDisk() {
	dir := n.KeyDir
	if HasData(n.Self.Role) {
		dir = n.DataDir
	}
	if err := sizing.CheckDisk(&n.Election.Manifest, dir, n.Self.Role); err != nil {
		n.Log.Warn("check the size of the disk", "error", err)
	}
}

// Close frees the listeners and the data folder of a node that is not being served.
func (n *Node) Close() {
	for _, held := range []io.Closer{n.PublicListener, n.PeerListener, n.MetricsListener, n.lock, n.keyLock} {
		if held != nil {
			_ = held.Close() // Serve may have closed it.
		}
	}
}

// HasData reports whether a role keeps a data folder and serves other parties.
func HasData(role election.Role) bool { return role == election.Board || role == election.Mixer }

// IsOnline reports whether a role runs a node.
func IsOnline(role election.Role) bool { return HasData(role) || addressbook.ServesVoters(role) }
