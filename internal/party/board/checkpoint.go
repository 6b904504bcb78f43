package board

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// saveGap is how often the latest checkpoint is written to the data folder.
const saveGap = time.Second

// ErrLost stops a lone replica whose log was once longer. With other replicas, it would wait for one that holds the rest.
var ErrLost = errors.New("the log was once longer than it is now, and no other replica has the missing entries, " +
	"so going on could lose saved ballots and let members vote twice; " +
	"restore a copy of the data folder that holds them, or else hold the election again")

// runPublisher serves each checkpoint that comes to stand within the log, while the member says that it may.
func (r *replica) runPublisher(ctx context.Context) error {
	defer r.joined.Set(false)
	var served *core.Cert
	for compared := 0; ; {
		state, changed := r.member.State()
		known, heeded := r.known.Watch()
		err := r.checkReach(state)
		for ; err == nil && state.Serving && compared < len(known) && known[compared].N <= state.Standing.Tree().N; compared++ {
			err = r.checkExtends(known[compared].Tree)
		}
		if err == nil && state.IssuersAnswered && compared == len(known) {
			r.vouched.Store(true)
		}
		if err == nil && state.Serving && state.Standing != served {
			served = state.Standing
			err = r.publish(ctx, hotstuff.Checkpoint(r.e, served))
		}
		if err == nil && state.Serving != r.joined.Load() {
			err = r.setJoined(state.Serving)
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-heeded:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkReach fails if a lone replica knows of a checkpoint that its log does not extend, or would serve less than it once wrote.
// A crash can tear the last commit, but the votes then still hold its batches.
func (r *replica) checkReach(state core.State) error {
	if len(r.e.Replicas) == 1 && state.Serving && r.store.Committed().N < r.lastWritten {
		return fmt.Errorf("%d entries were written, and the log has %d: %w", r.lastWritten, r.store.Committed().N, ErrLost)
	}
	if len(r.e.Replicas) > 1 || state.Longest == state.Standing {
		return nil
	}
	longest, size := state.Longest.Tree(), r.store.Committed().N
	if longest.N > size {
		return fmt.Errorf("a checkpoint of %d entries was signed, and the log has %d: %w", longest.N, size, ErrLost)
	}
	return r.checkExtends(longest)
}

// checkExtends fails if a standing checkpoint that is no longer than the log is of another branch.
func (r *replica) checkExtends(standing tlog.Tree) error {
	if r.ledger.Extends(r.store.Committed().Tree, standing) {
		return nil
	}
	return cmp.Or(r.ledger.Err(), ledger.ErrFork)
}

// A Journal keeps a lone replica's log on other storage.
type Journal interface {
	// Store returns nil once the journal covers a checkpoint of the log. Its error stops the replica.
	Store(ctx context.Context, checkpoint tlog.Tree, log *logstore.Store, chunks chunk.Source) error
	// Trouble says why Store would have to wait now.
	Trouble() error
}

func (r *replica) unstored() bool {
	return r.options.Journal != nil && r.options.Journal.Trouble() != nil
}

func (r *replica) publish(ctx context.Context, checkpoint record.Checkpoint) error {
	if r.spare != nil {
		err := copyCommit(r.spare, r.store)
		if err != nil {
			return fmt.Errorf("store the spare copy of the log: %w", err)
		}
	}
	if r.options.Journal != nil {
		err := r.options.Journal.Store(ctx, checkpoint.Tree, r.store, r.blobs.Swarm)
		if err != nil {
			return err
		}
	}
	r.checkpoint.Set(&checkpoint)
	return nil
}

func (r *replica) setJoined(joined bool) error {
	r.joined.Set(joined)
	if !joined {
		return nil
	}
	r.log.Info("joined the board", "entries", r.signedSize())
	return removeIfThere(r.path(damagedLogFile))
}

// covering waits for a checkpoint of at least size entries.
func (r *replica) covering(ctx context.Context, size int64) (*record.Checkpoint, bool) {
	return r.checkpoint.Until(ctx, func(c *record.Checkpoint) bool { return c != nil && c.N >= size })
}

// runCheckpointSaver keeps in the data folder a recent checkpoint that the log file covers,
// so that the folder can be exported.
func (r *replica) runCheckpointSaver(ctx context.Context) error {
	for size := int64(0); ; {
		latest, _ := r.covering(ctx, size)
		if latest != nil && latest.N >= size {
			err := durable.WriteFile(r.path(record.CheckpointFile), latest.Note, 0o600)
			if err != nil {
				return err
			}
			size = latest.N + 1
		}
		if ctx.Err() != nil {
			return nil
		}
		wait.Sleep(ctx, saveGap) // A stop cuts this short, and the loop saves once more.
	}
}

func (r *replica) signedSize() int64 {
	if c := r.checkpoint.Load(); c != nil {
		return c.N
	}
	return 0
}
