package consensus

import (
	"context"
	"errors"
	"net"
)

// A Node is one running replica. Its methods may be called from any goroutine.
type Node struct{}

// Open reads the replica's write-ahead log. The caller must then call Run.
func Open(Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Run takes part in the cluster until ctx ends, when it hands over any
// leadership and returns nil, or until the replica cannot go on safely.
func (n *Node) Run(context.Context) error { return errors.ErrUnsupported }

// Propose sends a batch of 1 to MaxBatch bytes towards the leader, without blocking.
func (n *Node) Propose([]byte) error { return errors.ErrUnsupported }

// Stored records that the application's state is durable up to snapshot.
func (n *Node) Stored(Snapshot) {}

// Accept serves a stream that the replica peer dialled, until it ends, and closes it.
func (n *Node) Accept(peer int, conn net.Conn) {}

// Status returns the current status, and a channel that is closed when it changes.
func (n *Node) Status() (Status, <-chan struct{}) { return Status{}, nil }
