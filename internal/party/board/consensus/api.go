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
)

// An Application is the state that the batches build. Its methods are called
// one at a time from a goroutine of their own, so they may block, and may call
// the Node. Their context ends when the replica stops.
type Application interface {
	// Apply takes the next committed batches. It may return before they are
	// durable, and calls [Node.Stored] once they are. An error stops the replica.
	Apply(ctx context.Context, batches []core.Batch) error

	// Restore brings the state forward to snapshot, by fetching what it lacks from
	// other replicas. It must fail unless the snapshot's tree extends its own. The
	// position may be any, since the state may have come from batches that were dropped.
	// Replica from holds all of it, and must serve it whether or not it has
	// joined. The state and the snapshot's position are durable on return.
	//
	// Restore may take minutes, but must fail once it makes no progress. After
	// a failure the state must be as it was before the call, since either
	// method may be called next, with any snapshot.
	Restore(ctx context.Context, snapshot core.Snapshot, from int) error
}

// Config describes one replica. Open supplies its Rand.
type Config struct {
	core.Config
	App Application
	// Dir is a folder for the write-ahead log alone. Open creates it.
	Dir string
	// Dial opens an authenticated stream that the other replica passes to its
	// [Node.Accept]. The context limits the dialling, not the stream's life.
	Dial func(ctx context.Context, replica int) (net.Conn, error)
	// Hear takes what another replica has given to [Node.Tell]. An error ends the stream.
	Hear func(replica int, news []byte) error
	// Logger receives changes of phase and leader, and damage found.
	Logger *slog.Logger
}
