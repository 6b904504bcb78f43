package board

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// replayStep is how many entries are read at once where the log is replayed.
	replayStep = 1 << 15
	// gentleStep is so few entries that checking them takes two cores at most.
	gentleStep = 128
)

var errInvalidLog = errors.New("this replica was given a log that breaks the election's rules")

// A trust says which kinds of entry a replay takes without their signatures and proofs.
type trust func(election.Kind) bool

func trustAll(election.Kind) bool         { return true }
func trustNone(election.Kind) bool        { return false }
func trustVoters(kind election.Kind) bool { return kind.Author() == "" }

// replay brings a state forward through the stored log, until it has size
// entries. It must accept every one. Reading and parsing run ahead of it.
func (r *replica) replay(ctx context.Context, state *election.State, size int64, trusted trust) error {
	g, ctx := errgroup.WithContext(ctx)
	steps, from := make(chan []election.Checked), state.Summary().Size
	g.Go(func() error {
		defer close(steps)
		for ; from < size; from += replayStep {
			raws, err := r.store.Entries(from, min(from+replayStep, size))
			if err != nil {
				return err
			}
			select {
			case steps <- r.vouch(raws):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	g.Go(func() error {
		for step := range steps {
			// Until the opening, an entry may bring keys that later checks need.
			width := len(step)
			if state.Summary().Phase < election.Voting {
				width = gentleStep
			}
			for part := range slices.Chunk(step, width) {
				if err := r.replayPart(ctx, state, part, trusted); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return g.Wait()
}

func (r *replica) vouch(raws [][]byte) []election.Checked {
	vouched := make([]election.Checked, len(raws))
	parallel.Do(len(raws), 2048, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			vouched[i] = r.e.Vouch(raws[i])
		}
	})
	return vouched
}

// replayPart checks the vouched entries that are not trusted, and applies them all.
func (r *replica) replayPart(ctx context.Context, state *election.State, part []election.Checked, trusted trust) error {
	var places []int
	var raws [][]byte
	for i, c := range part {
		if c.Entry != nil && !trusted(c.Entry.Kind()) {
			places, raws = append(places, i), append(raws, c.Raw)
		}
	}
	for i, c := range r.checkIn(state, raws) {
		part[places[i]] = c
	}
	checkKeys := !trusted(election.KindClaim) // The roll's keys are as many as the claims.
	for _, c := range part {
		outcome, err := r.applyEntry(ctx, state, c, checkKeys)
		if err != nil {
			return err
		}
		if outcome.Refusal != nil {
			return fmt.Errorf("%w: entry %d: %w", errInvalidLog, state.Summary().Size, outcome.Refusal)
		}
	}
	return ctx.Err()
}

// runChecker checks the entries that Restore left unchecked.
func (r *replica) runChecker(ctx context.Context) error {
	for {
		if _, ok := r.unchecked.Until(ctx, func(u entryRange) bool { return u.size() > 0 }); !ok {
			return nil
		}
		if err := r.checkRestored(ctx); err != nil {
			return err
		}
		r.log.Info("checked the entries that came from other replicas")
	}
}

// checkRestored replays the log into a state of its own, because the replica's has moved on.
func (r *replica) checkRestored(ctx context.Context) error {
	state := election.NewState(r.e)
	for unchecked := r.unchecked.Load(); unchecked.size() > 0; unchecked = r.unchecked.Load() {
		if err := r.replay(ctx, state, unchecked.from, trustAll); err != nil {
			return err
		}
		// Until the close voters come first, and this works half of the time.
		began, gentle, step := time.Now(), r.state.Summary().Phase < election.Mixing, int64(maxRun)
		if gentle {
			step = gentleStep
		}
		next := min(unchecked.from+step, unchecked.to)
		if err := r.replay(ctx, state, next, trustNone); err != nil {
			return err
		}
		r.unchecked.Update(func(u entryRange) entryRange { return entryRange{next, u.to} })
		if gentle {
			wait.Sleep(ctx, time.Since(began))
		}
	}
	return nil
}
