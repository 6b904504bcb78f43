package board

import (
	"context"
	"errors"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// This file keeps the saved log, whose attachments are the index of the log's file. With those two, a
// start reads only the end of that file before the replica serves, and the rest afterwards.

// saveStep is how many entries are read at once, to be saved.
const saveStep = 1 << 14

func (r *replica) openSaved(limit int64) {
	r.saved = savedlog.Open(r.path(savedlog.FileName), r.node.Identity, limit, func(err error) {
		r.log.Warn("cannot save its state, so its next start will be slow", "error", err)
	})
}

// openIndexedLog opens the saved log, and then the log with its help.
func (r *replica) openIndexedLog() (*logstore.Store, error) {
	r.openSaved(StoredLog(r.node.DataDir, r.e).N)
	index := r.saved.Attached
	r.saved.Attached = nil
	if len(r.e.Replicas) == 1 {
		index = nil // A lone replica must know of damage before it compares the log with its spare.
	}
	return logstore.OpenIndexed(r.path(logFile), r.e.ID, index)
}

// loadLog brings the state to the end of the log.
func (r *replica) loadLog(ctx context.Context) error {
	began := time.Now()
	err := r.replaySaved(ctx)
	if err != nil {
		return err
	}
	err = r.ledger.Load(ctx)
	if err != nil {
		return err
	}
	r.log.Info("replayed the log", "entries", r.appliedSize(), "saved", r.saved.Checkpoint.N, "seconds", time.Since(began).Seconds())
	return nil
}

// replaySaved brings the state to the end of the saved log, or empties that if it is not of the replica's log.
func (r *replica) replaySaved(ctx context.Context) error {
	if r.saved.Checkpoint.N == 0 {
		return nil
	}
	_, err := r.store.OpenCheckpoint(r.e, r.saved.Checkpoint.Note)
	if err != nil {
		r.log.Warn("the saved log does not match the log, and will be written again", "error", err)
		r.saved.Close()
		r.openSaved(0)
		return nil
	}
	return r.saved.Replay(ctx, replay.Applier{State: r.state, Chunks: r.blobs.Swarm}, nil)
}

// runSaver saves what each standing checkpoint adds. It reads that from the stored log, so no voter waits for it.
func (r *replica) runSaver(ctx context.Context) error {
	for size := r.saved.Checkpoint.N; ; wait.Sleep(ctx, saveGap) {
		latest, ok := r.covering(ctx, size+1)
		if !ok {
			return nil
		}
		err := r.save(ctx, size, latest.N)
		if err != nil {
			return err
		}
		r.saved.Seal(*latest)
		size = latest.N
	}
}

func (r *replica) save(ctx context.Context, from, to int64) error {
	for ; from < to && ctx.Err() == nil; from += saveStep {
		end := min(from+saveStep, to)
		entries, err := r.store.Entries(from, end)
		if err != nil {
			return err
		}
		for _, raw := range entries {
			r.saved.Add(r.e.Vouch(raw))
		}
		r.saved.Attach(r.store.Index(from, end))
	}
	return ctx.Err()
}

// lacksScrub says why the replica cannot yet be counted on as a whole copy of the log.
func (r *replica) lacksScrub() error {
	if r.store.Unread() > 0 {
		return remote.Problemf(remote.Busy, "this replica is still looking through its log for damage")
	}
	return nil
}

// afterDamage makes the next start read the whole log, and so set it aside. If this start had
// not read it all yet, it returns node.ErrRestart, since the operator has already started the replica.
func (r *replica) afterDamage(cause error) error {
	err := removeIfThere(r.path(savedlog.FileName))
	if err != nil || r.store.Unread() == 0 {
		return errors.Join(cause, err)
	}
	r.log.Warn("starting again, without the saved log", "error", cause)
	return node.ErrRestart
}
