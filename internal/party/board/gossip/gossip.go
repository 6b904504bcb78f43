// Package gossip carries the replicas' endorsements, which are no part of the agreement. A replica sends its own
// only while it has joined, so they also tell who is up.
package gossip

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/stream"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const (
	heartbeat = 250 * time.Millisecond
	// silence is how long a replica may send no endorsement before it counts as down.
	silence = 2 * time.Second
	// present is how long a replica's word counts for this very moment.
	present = heartbeat * 3 / 2
)

// An Endorsement is what a replica last said of the entry that is due.
type Endorsement struct {
	// Due says whether any is, and Entry is its hash. The Signature may follow only later.
	Due       bool
	Entry     election.Hash               `json:",omitzero"`
	Signature [ed25519.SignatureSize]byte `json:",omitzero"`
	// Serving says that the board gives receipts, by what the replica sees for itself.
	Serving bool
	// Hung says that the replica's disk takes no writes, so that it is as good as down.
	Hung bool `json:",omitzero"`
	// Clock is the sender's time in milliseconds, which is set as each message leaves.
	Clock int64 `json:",omitzero"`
}

// A peerView is what was last heard from a replica.
type peerView struct {
	heard time.Time
	Endorsement
}

// Config connects a Mesh to its replica.
type Config struct {
	Node   *node.Node
	Rest   *wait.Rest
	Joined *wait.Value[bool]
	// Now is this replica's clock.
	Now func() time.Time
	// Endorsed is raised when an endorsement has come.
	Endorsed wait.Signal
	// Dial opens a stream that the other replica passes to its [Mesh.Accept].
	Dial func(ctx context.Context, replica int) (net.Conn, error)
}

// A Mesh is one replica's view of the others. It is safe for concurrent use.
type Mesh struct {
	Config
	self  int
	peers []wait.Value[peerView] // indexed by replica; this replica's own element holds only its endorsement
	pairs []*stream.Pair
	// taken is when each other replica last took an endorsement from this one.
	taken []wait.Value[time.Time]

	running context.Context // ends when Run does
	stop    context.CancelFunc
}

// New returns a mesh that sends nothing until Run is called.
func New(cfg Config) *Mesh {
	m := &Mesh{Config: cfg, self: cfg.Node.Self.Index, peers: make([]wait.Value[peerView], len(cfg.Node.Election.Replicas))}
	m.taken = make([]wait.Value[time.Time], len(m.peers))
	for range m.peers {
		m.pairs = append(m.pairs, stream.NewPair())
	}
	m.running, m.stop = context.WithCancel(context.Background())
	return m
}

// Endorse tells the others this replica's endorsement.
func (m *Mesh) Endorse(own Endorsement) {
	if own != m.Endorsement(m.self) {
		m.peers[m.self].Set(peerView{Endorsement: own})
	}
}

// Endorsement returns a replica's endorsement, which may be old unless the mesh hears that replica.
func (m *Mesh) Endorsement(replica int) Endorsement { return m.peers[replica].Load().Endorsement }

// Hears reports whether a replica has joined, can vote, and can be heard from here.
func (m *Mesh) Hears(replica int) bool {
	if m.Endorsement(replica).Hung {
		return false
	}
	if replica == m.self {
		return m.Joined.Load()
	}
	return time.Since(m.peers[replica].Load().heard) < silence
}

// Unheard lists the replicas that have not joined, or cannot be heard from here.
func (m *Mesh) Unheard() (replicas []int) {
	for replica := range m.peers {
		if !m.Hears(replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// OutOfTouch lists the replicas that are unheard, or that this one cannot call.
func (m *Mesh) OutOfTouch() (replicas []int) {
	for replica := range m.peers {
		if !m.Hears(replica) || replica != m.self && time.Since(m.taken[replica].Load()) >= silence {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// Serving counts the other replicas which say that the board gives receipts at this moment.
func (m *Mesh) Serving() (replicas int) {
	for replica := range m.peers {
		if view := m.peers[replica].Load(); view.Serving && time.Since(view.heard) < present {
			replicas++
		}
	}
	return replicas
}

// Agreed returns the time that the clocks of a majority of the replicas have reached, if so many are heard.
// For example, of five clocks that read 9, 9, 10, 60 and 60, it is 10.
func (m *Mesh) Agreed() (_ time.Time, known bool) {
	clocks := []time.Time{m.Now().Round(0)}
	for replica := range m.peers {
		if view := m.peers[replica].Load(); replica != m.self && m.Hears(replica) {
			clocks = append(clocks, time.UnixMilli(view.Clock).Add(time.Since(view.heard)))
		}
	}
	majority := election.Majority(len(m.peers))
	if len(clocks) < majority {
		return time.Time{}, false
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)-majority], true
}
