package hotstuff

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/wait"
)

// maxHolds is how many logs of one replica are held apart in one start. An honest replica names one, or a few if it had tasks in hand.
const maxHolds = 1 + core.MaxTasks

// finishPace bounds how often a liar can make a replica fetch the end of the log in vain.
const finishPace = 500 * time.Millisecond

// ErrWithdrawn is the cause with which the context of [Board.Hold] ends once its log is no longer named.
var ErrWithdrawn = errors.New("the log is no longer one that may be adopted")

// A Board is a replica's log and the state that it builds. An error from any method stops the replica.
type Board interface {
	core.Log
	// Err returns the first error that made Extends or Prove give no answer.
	Err() error
	// Stored returns the synced log, and Phase the phase of all that is applied.
	Stored() core.Point
	Phase() core.Phase

	// Foresee may begin to check the batches of a vote, so that Apply has less to do once they commit. It does not wait.
	Foresee(batches []*core.Batch)
	// Apply applies committed batches, and returns the log after each. It need not sync them.
	Apply(ctx context.Context, batches []*core.Batch) ([]tlog.Tree, error)
	// Install does what [core.Task] says. It need not sync the log either.
	Install(ctx context.Context, log core.Point, keep tlog.Tree) error
	// Sync makes a log durable that Apply or Install has reached. It may run beside the next Apply.
	Sync(core.Point) error

	// Hold fetches a log that may be adopted, and keeps it apart if it is valid. It does nothing with one that is not.
	Hold(ctx context.Context, log tlog.Tree) error
	// IsFinal fetches a log's last entry, and reports whether that is the result, or a meeting's adjournment.
	IsFinal(ctx context.Context, log tlog.Tree) (bool, error)
}

// done is a task that waits for its sync.
type done struct {
	rows  []core.Point
	phase core.Phase
}

// work does the core's tasks. One is applied while the one before it is synced.
func (m *Member) work(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	unsynced := make(chan done, core.MaxTasks)
	g.Go(func() error {
		for d := range unsynced {
			err := m.cfg.Board.Sync(d.rows[len(d.rows)-1])
			if err != nil {
				return fmt.Errorf("store the log: %w", err)
			}
			m.change(func() { m.node.Applied(d.rows, d.phase) })
		}
		return nil
	})
	g.Go(func() error {
		defer close(unsynced)
		for at := m.cfg.Board.Stored(); ; {
			select {
			case task := <-m.tasks:
				rows, err := m.do(ctx, task, at)
				if err != nil {
					return err
				}
				at = rows[len(rows)-1]
				unsynced <- done{rows, m.cfg.Board.Phase()}
			case <-ctx.Done():
				return nil
			}
		}
	})
	return g.Wait()
}

func (m *Member) do(ctx context.Context, task *core.Task, at core.Point) ([]core.Point, error) {
	err := m.bind()
	if err != nil {
		return nil, err
	}
	if len(task.Batches) == 0 {
		return []core.Point{task.Install}, m.cfg.Board.Install(ctx, task.Install, task.Keep)
	}
	trees, err := m.cfg.Board.Apply(ctx, task.Batches)
	rows := make([]core.Point, len(trees))
	for i, tree := range trees {
		rows[i] = core.Point{Epoch: at.Epoch, Count: at.Count + uint64(i) + 1, Tree: tree}
	}
	return rows, err
}

// holdCandidates fetches each log that may be adopted by itself, so that a liar's holds up no other.
func (m *Member) holdCandidates(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for i := range core.MaxOldReplicas + 1 {
		g.Go(func() error {
			var last tlog.Tree
			for held := 0; held < maxHolds || i == core.MaxOldReplicas; {
				logs, ok := m.candidates.Until(ctx, func(logs [core.MaxOldReplicas + 1]tlog.Tree) bool { return logs[i] != last })
				if !ok {
					return nil
				}
				last = logs[i]
				if last == (tlog.Tree{}) {
					continue
				}
				whole, err := m.hold(ctx, i, last)
				if err != nil {
					return err
				}
				if whole {
					held++
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// hold fetches a candidate for as long as it is one, and reports whether that was long enough.
func (m *Member) hold(ctx context.Context, i int, log tlog.Tree) (bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		m.candidates.Until(ctx, func(logs [core.MaxOldReplicas + 1]tlog.Tree) bool { return logs[i] != log })
		cancel(ErrWithdrawn)
	}()
	err := m.cfg.Board.Hold(ctx, log)
	if err != nil && ctx.Err() != nil {
		return false, nil
	}
	return true, err
}

// finish looks, whenever a peer says that the election is over, whether the longest standing checkpoint proves that.
func (m *Member) finish(ctx context.Context) error {
	var tried *core.Cert
	for wait.For(ctx, m.finishedPeers) && wait.Sleep(ctx, finishPace) {
		longest := m.state.Load().Longest
		if longest == tried || longest == nil {
			continue
		}
		tried = longest
		final, err := m.cfg.Board.IsFinal(ctx, longest.Tree())
		if err != nil {
			return err
		}
		if final {
			m.change(func() { m.node.Finish(longest) })
		}
	}
	return nil
}
