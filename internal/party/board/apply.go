package board

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/consensus"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/notary"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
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
	wait.Sleep(ctx, batchPace()-time.Since(started)) // Meanwhile the next batches gather.
	return nil
}

// nextRun returns the tickets of the first batches, as many as are best
// checked together. A run ends after a party's entry, since that may bring keys
// which the checks on later entries need.
func (r *replica) nextRun(batches []consensus.Batch) [][]*ticket {
	var run [][]*ticket
	for size, last := 0, false; len(run) < len(batches) && size < maxRun && !last; {
		raws := splitBatch(batches[len(run)].Data)
		batch := make([]*ticket, len(raws))
		for i, raw := range raws {
			entry, _ := r.e.Parse(raw) // The check refuses what does not parse.
			batch[i] = r.tickets.committed(raw, entry)
			last = last || entry != nil && entry.Kind().Author() != ""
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

	tree := r.applied.Load().Tree
	var steps []notary.Step
	for b, batch := range run {
		var accepted [][]byte
		for _, t := range batch {
			outcome, err := r.applyEntry(ctx, r.state, t.checked, true)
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

// reach announces how far the state machine has come.
func (r *replica) reach(now applied, steps ...notary.Step) {
	r.notary.Applied(r.fence(now), steps...)
	r.applied.Set(now)
	r.notarising.Raise()
}

// applyEntry applies one entry to a state. For a Roll it waits for the blob,
// whose keys it checks if checkKeys is set.
func (r *replica) applyEntry(ctx context.Context, state *election.State, c election.Checked, checkKeys bool) (election.Outcome, error) {
	roll, ok := c.Entry.(*election.Roll)
	if !ok || c.Refusal != nil || state.Peek(roll).Refusal != nil {
		return state.Apply(c), nil
	}
	err := r.blobs.hold(ctx, roll, checkKeys)
	if refusal, ok := errors.AsType[*election.Refusal](err); ok {
		return election.Outcome{Refusal: refusal}, nil
	} else if err != nil {
		return election.Outcome{}, err
	}
	outcome := state.Apply(c)
	if outcome.Refusal != nil {
		return outcome, nil
	}
	return outcome, chunk.Stream(ctx, r.blobs.swarm, roll.Keys, state.LoadRoll)
}

// runSyncer makes what is applied durable, with one sync for all that came
// during the last one.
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
			r.consensus.Stored(consensus.Snapshot{Position: now.Position, Descriptor: describe(now.Tree, within)})
			r.durable.Set(now)
		}
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}
