// Package consensus puts the board's batches in one order on every replica.
//
// An application proposes opaque batches on any replica, and every replica's
// application is handed the committed ones in the same order. A proposal may
// be lost, or committed twice if it is made twice. Package core states the
// protocol and its invariants; this package connects it to a clock, a
// write-ahead log (package wal) and the other replicas (package transport).
//
// Replicas count from 0, and from 1 only in text for people.
package consensus

import (
	"context"
	"log/slog"
	"net"

	"hustings/internal/party/board/consensus/core"
	"hustings/internal/party/board/consensus/wire"
)

// The types that the application shares with the protocol.
type (
	// A Position names an entry of the replicated log; see [core.Position].
	Position = core.Position
	// A Batch is a committed proposal; see [core.Batch].
	Batch = core.Batch
	// A Snapshot describes the application's state; see [core.Snapshot].
	Snapshot = core.Snapshot
	// Status is a replica's view of the cluster; see [core.Status].
	Status = core.Status
	// Witnessed holds the settings of a board that has witnesses; see [core.Witnessed].
	Witnessed = core.Witnessed
	// A LosingBranchError asks for the log to be set aside; see [core.LosingBranchError].
	LosingBranchError = core.LosingBranchError
)

// The values of Status.Phase. The application may sign and answer only while Joined.
const (
	Waiting    = core.Waiting
	CatchingUp = core.CatchingUp
	Joined     = core.Joined
)

// TickInterval is the period of the protocol's clock.
const TickInterval = core.TickInterval

// Nobody is Status.Leader while no leader is known.
const Nobody = core.Nobody

// Epoch returns the epoch of a term; see [core.Epoch].
func Epoch(term uint64) uint64 { return core.Epoch(term) }

// ErrLost stops a replica that knows of entries which no replica has.
var ErrLost = core.ErrLost

// MaxBatch is the size in bytes of the largest proposal.
const MaxBatch = wire.MaxBatch

// Temporary errors of [Node.Propose]. After either, propose again later.
var (
	ErrNoLeader = core.ErrNoLeader
	ErrBusy     = core.ErrBusy
)

// An Application is the state that the batches build. Its methods are called
// one at a time from a goroutine of their own, so they may block, and may call
// the Node. Their context ends when the replica stops.
type Application interface {
	// Apply takes the next committed batches. It may return before they are
	// durable, and calls [Node.Stored] once they are. An error stops the replica.
	Apply(ctx context.Context, batches []Batch) error

	// Restore brings the state forward to snapshot, by fetching what it lacks from
	// other replicas. It must fail unless the snapshot's tree extends its own. The
	// position may be any, since the state may have come from batches that were dropped.
	// Replica from holds all of it, and must serve it whether or not it has
	// joined. The state and the snapshot's position are durable on return.
	//
	// Restore may take minutes, but must fail once it makes no progress. After
	// a failure the state must be as it was before the call, since either
	// method may be called next, with any snapshot.
	Restore(ctx context.Context, snapshot Snapshot, from int) error
}

// Config describes one replica.
type Config struct {
	// Self is this replica's index.
	Self     int
	Replicas int
	// Dir is a folder for the write-ahead log alone. Open creates it.
	Dir string
	// Dial opens an authenticated stream that the other replica passes to its
	// [Node.Accept]. The context limits the dialling, not the stream's life.
	Dial func(ctx context.Context, replica int) (net.Conn, error)

	App Application
	// Stored is the state that App starts with; it is handed the batches after
	// that. App must therefore store each position atomically with its state.
	// An application that finds its files damaged starts from an earlier
	// snapshot, or the zero one, and is repaired from the log or from its peers.
	Stored Snapshot
	// KnownCommit is the highest index that App has any sign of having applied. The
	// replica stops with ErrLost rather than go on from a shorter log.
	KnownCommit uint64

	// Witnessed is nil on a board that has no witnesses.
	Witnessed *Witnessed

	// Without names replicas that an operator has declared gone for good, so
	// that a cluster which has lost its quorum restarts without their reports.
	// This is unsafe: see [WithoutRisk]. Every surviving replica needs the same list.
	Without []int

	// Retain is how many bytes of batches that App has stored are kept, in memory
	// and on disk, so that a lagging replica needs no Restore. Zero means 64 MiB.
	Retain uint64

	// Logger receives changes of phase and leader, and damage found. It may be nil.
	Logger *slog.Logger
}

// WithoutRisk is what to tell an operator who asks for Config.Without.
const WithoutRisk = "going on without a replica gives up whatever it alone still holds: " +
	"if other replicas have also lost or rolled back their data, ballots that have receipts may be lost, " +
	"and the board may sign a log that contradicts an earlier one"
