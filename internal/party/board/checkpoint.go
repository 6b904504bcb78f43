package board

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// saveGap is how often the latest checkpoint is written to the data folder.
const saveGap = time.Second

// runNotary signs what is durable, and publishes each checkpoint that gains a quorum.
func (r *replica) runNotary(ctx context.Context) error {
	for {
		durable, changed := r.durable.Watch()
		if r.joined.Load() {
			r.notary.signUpTo(durable.N)
			signed, err := r.notary.gather()
			if err != nil {
				return err
			}
			if signed != nil {
				c := record.NewCheckpoint(r.e, signed.Tree, signed.signatures)
				r.checkpoint.Set(&c)
			}
		}
		select {
		case <-changed:
		case <-r.notary.news:
		case <-ctx.Done():
			return nil
		}
	}
}

// covering waits for a checkpoint of at least size entries.
func (r *replica) covering(ctx context.Context, size int64) (*record.Checkpoint, bool) {
	return r.checkpoint.Until(ctx, func(c *record.Checkpoint) bool { return c != nil && c.N >= size })
}

// runSaver keeps in the data folder a recent checkpoint that the log file covers,
// so that the folder can be exported.
func (r *replica) runSaver(ctx context.Context) error {
	for size := int64(0); ; {
		latest, _ := r.covering(ctx, size)
		if latest != nil && latest.N >= size {
			if _, ok := r.durable.Until(ctx, func(d applied) bool { return d.N >= latest.N }); ok {
				if err := durable.WriteFile(r.path(record.CheckpointFile), latest.Note, 0o600); err != nil {
					return err
				}
				size = latest.N + 1
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		wait.Sleep(ctx, saveGap) // A stop cuts this short, and the loop saves once more.
	}
}

// savedCheckpoint returns the checkpoint in a data folder, if it is of the folder's log.
func savedCheckpoint(e *election.Election, dir string, store *logstore.Store) (*record.Checkpoint, error) {
	note, err := durable.ReadFile(filepath.Join(dir, record.CheckpointFile), record.MaxCheckpointSize)
	if err != nil {
		return nil, err
	}
	return openCheckpoint(e, store, note)
}

// openCheckpoint accepts a checkpoint of a prefix of the log in store.
func openCheckpoint(e *election.Election, store *logstore.Store, note []byte) (*record.Checkpoint, error) {
	c, err := record.OpenCheckpoint(e, note)
	if err != nil {
		return nil, err
	}
	prover, err := store.Prover(c.N)
	if err != nil {
		return nil, err
	}
	if prover.Tree() != c.Tree {
		return nil, errors.New("the checkpoint is of another log")
	}
	return &c, nil
}
