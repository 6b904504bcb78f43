package board

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/party/board/pending"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/replay"
	"hustings/internal/util/wait"
)

const (
	// replayStep is how many entries are read at once where the log is replayed.
	replayStep = 1 << 15
	// gentleStep is how many entries are checked at once during the poll. That is few
	// enough to use at most two cores.
	gentleStep = 128
)

var errInvalidLog = errors.New("this replica was given a log that breaks the election's rules")

// A trust says which kinds of entry a replay takes without their signatures and proofs.
type trust func(election.Kind) bool

func trustAll(election.Kind) bool         { return true }
func trustNone(election.Kind) bool        { return false }
func trustVoters(kind election.Kind) bool { return kind.Author() == "" }

// applier applies entries to a state of this replica. A Roll waits for its blob.
func (r *replica) applier(state *election.State, trusted trust) *replay.Applier {
	return &replay.Applier{
		State: state, Chunks: r.blobs.Swarm,
		Trusts: func(_ int64, kind election.Kind) bool { return trusted(kind) },
		Check:  func(raws [][]byte) []election.Checked { return r.checkIn(state, raws) },
		FetchRoll: func(ctx context.Context, roll *election.Roll) error {
			return r.blobs.Fetch(ctx, roll, !trusted(election.KindClaim)) // Checking the roll's keys costs as much as checking the claims, so both are skipped together.
		},
	}
}

// replay brings a state forward through the stored log, until it has size
// entries. It must accept every one.
func (r *replica) replay(ctx context.Context, state *election.State, size int64, trusted trust) error {
	from := state.Summary().Size
	err := r.applier(state, trusted).Run(ctx, func(ctx context.Context, add func([][]byte) error) error {
		for ; from < size; from += replayStep {
			raws, err := r.store.Entries(from, min(from+replayStep, size))
			if err == nil {
				err = add(raws)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.As(err, new(*replay.InvalidError)) {
		return fmt.Errorf("%w: %w", errInvalidLog, err)
	}
	return err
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
		// Until the close, voters come first. So take small steps, and rest as long as each one took.
		began, gentle, step := time.Now(), r.state.Summary().Phase < election.Mixing, int64(pending.MaxRun)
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

func (r *replica) checkIn(state *election.State, raws [][]byte) []election.Checked {
	checked, parsed := state.Check(raws), 0
	for _, c := range checked {
		if c.Entry != nil {
			parsed++
		}
	}
	r.metrics.checked.Add(float64(parsed))
	return checked
}

func (r *replica) uncheckedSize() int64 { return r.unchecked.Load().size() }
