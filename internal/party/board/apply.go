package board

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/consensus"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/notary"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/util/wait"
)

// maxRun is the number of entries after which a run of batches is cut.
const maxRun = 1 << 13

// applied is how far the state machine has come: the log after a consensus batch.
type applied struct {
	tlog.Tree
	consensus.Position
}

// application is the replica as consensus sees it.
type application struct{ *replica }

// Apply implements consensus.Application.
func (a application) Apply(ctx context.Context, batches []consensus.Batch) error {
	started := time.Now()
	for len(batches) > 0 {
		run := a.nextRun(batches)
		if err := a.applyRun(ctx, run, batches); err != nil {
			return err
		}
		batches = batches[len(run):]
	}
	wait.Sleep(ctx, applyPace-time.Since(started)) // Meanwhile the next batches gather.
	return nil
}

// nextRun returns the tickets of the first batches, as many as are best
// checked together. A run ends after a batch with an entry that brings keys.
func (r *replica) nextRun(batches []consensus.Batch) [][]*ticket {
	var run [][]*ticket
	for size, last := 0, false; len(run) < len(batches) && size < maxRun && !last; {
		raws := splitBatch(batches[len(run)].Data)
		batch := make([]*ticket, 0, len(raws))
		for i, raw := range raws {
			entry, _ := r.e.Parse(raw) // The check refuses what does not parse.
			if election.Blobs(entry) != nil && (i == 0 || !certifies(r.e, raws[i-1], raw)) {
				continue // It gets no outcome, since an honest replica may yet propose it with a certificate.
			}
			batch = append(batch, r.tickets.committed(raw, entry))
			last = last || replay.BringsKeys(raw)
		}
		run, size = append(run, batch), size+len(batch)
	}
	return run
}

// splitBatch returns the entries of a consensus batch. A malformed one has none.
func splitBatch(data []byte) [][]byte {
	if len(data) == 0 || data[0] != batchVersion {
		return nil
	}
	entries, rest := record.SplitBundle(data[1:], math.MaxInt)
	if len(rest) != 0 {
		return nil
	}
	return entries
}

// applyRun checks the first batches, whose tickets are run, on all cores, then applies them in order.
func (r *replica) applyRun(ctx context.Context, run [][]*ticket, batches []consensus.Batch) error {
	var fresh []*ticket
	for b, batch := range run {
		run[b] = r.dropTaken(batch)
		fresh = append(fresh, run[b]...)
	}
	r.tickets.check(fresh, r.check)

	tree, applier := r.applied.Load().Tree, r.applier(r.state, trustNone)
	var steps []notary.Step
	for b, batch := range run {
		var accepted [][]byte
		for _, t := range batch {
			outcome, err := applier.Apply(ctx, t.checked)
			if err != nil {
				return err
			}
			if outcome.Refusal == nil {
				accepted = append(accepted, t.raw)
			}
			r.tickets.settle(t, outcome)
		}
		if len(accepted) > 0 {
			tree = r.store.Append(accepted)
			steps = append(steps, notary.Step{Tree: tree, Position: batches[b].Position})
		}
	}
	r.reach(applied{tree, batches[len(run)-1].Position}, steps...)
	return nil
}

// reach tells the notary and the other tasks how far the state machine has come.
func (r *replica) reach(now applied, steps ...notary.Step) {
	r.notary.Applied(r.fence(now), steps...)
	r.applied.Set(now)
	r.wakeNotary.Raise()
}

// runSyncer makes the applied entries durable. All that are applied during one
// sync share the next.
func (r *replica) runSyncer(ctx context.Context) error {
	within := r.saved
	for {
		now, changed := r.applied.Watch()
		if latest := r.checkpoint.Load(); latest != nil && latest.N <= now.N {
			within = latest
		}
		unchecked := r.unchecked.Load()
		commit := logstore.Commit{Tree: now.Tree, Mark: logstore.Mark{
			Index: now.Index, Term: now.Term, UncheckedFrom: unchecked.from, UncheckedTo: unchecked.to,
		}}
		if commit != r.store.Committed() {
			if err := r.store.Commit(commit); err != nil {
				return fmt.Errorf("store the log: %w", err)
			}
			r.consensus.Stored(consensus.Snapshot{Position: now.Position, Tree: now.Tree, Descriptor: descriptorOf(within)})
			r.durable.Set(now)
		}
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}
