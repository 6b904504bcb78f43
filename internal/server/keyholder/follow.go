package keyholder

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/transport/hedge"
)

// follow reads the log until the result. Before the close it starts from the saved log, and adds to it.
func (v *View) follow(ctx context.Context) error {
	reader := &verifier.Reader{Log: v.log.Log, Verifier: v.Verifier, Checked: v.checked, OnRead: v.read.Set}
	if v.State.Summary().Phase >= election.Mixing {
		return reader.Follow(ctx)
	}
	began := time.Now()
	saved, err := v.openSavedLog(ctx, v.checked)
	if err != nil {
		return err
	}
	defer saved.Close()
	err = v.replaySaved(ctx, saved)
	if err != nil {
		return err
	}
	if saved.Checkpoint.N > 0 {
		v.logger.Info("has read its saved log", "entries", saved.Checkpoint.N, "seconds", time.Since(began).Seconds())
	}
	reader.Observe = func(_ int64, c election.Checked) { save(saved, c) }
	reader.OnRead = func(c record.Checkpoint) {
		saved.Seal(c)
		v.read.Set(c)
	}
	return reader.Follow(ctx)
}

// AwaitCaughtUp waits until this run has read the log as far as the first checkpoint that the board showed it.
func (v *View) AwaitCaughtUp(ctx context.Context) error {
	_, caughtUp := v.read.Until(ctx, func(c record.Checkpoint) bool { return c.N > 0 })
	if !caughtUp {
		return context.Cause(ctx)
	}
	return nil
}

// save adds an entry to the saved log, which ends before the close.
func save(saved *savedlog.Log, c election.Checked) {
	switch entry := c.Entry.(type) {
	case *election.Close:
		saved.Close()
	case *election.Ballot:
		saved.Add(c, entry.Ciphertext...)
	default:
		saved.Add(c)
	}
}

func (v *View) replaySaved(ctx context.Context, saved *savedlog.Log) error {
	addNotice := func(index int64, c election.Checked) error { return v.Verifier.Add(index, c.Entry) }
	return saved.Replay(ctx, replay.Applier{State: v.State, Chunks: v.Swarm, Applied: addNotice}, v.addSavedBallots)
}

// addSavedBallots makes the first lists again from the ballots among some saved uses, and so mends any chunk of them that was lost.
func (v *View) addSavedBallots(uses []election.Use, ciphertexts []byte) error {
	for i := range uses {
		if uses[i].Kind != election.KindBallot {
			continue
		}
		class := v.Election.Classes[uses[i].Class]
		size := class.CiphertextSize()
		if len(ciphertexts) < size {
			return errors.New("some ballots lack their ciphertexts")
		}
		err := v.Verifier.AddBallot(class, ciphertexts[:size])
		if err != nil {
			return err
		}
		ciphertexts = ciphertexts[size:]
	}
	return nil
}

// openSavedLog keeps at most limit entries, and only if they are shown to begin the log that the
// party's note names. So that note alone decides which log the party follows, and which proofs it skips.
func (v *View) openSavedLog(ctx context.Context, limit int64) (*savedlog.Log, error) {
	saved := savedlog.Open(v.Store.Beside(SavedLogFile), v.Identity, limit, func(err error) {
		v.logger.Warn("cannot save what it reads, so its next start will be slow", "error", err)
	})
	if saved.Checkpoint.N == 0 {
		return saved, nil
	}
	var fork *record.Fork
	v.log.Patient = true
	_, err := v.log.Latest(ctx)
	if err == nil {
		fork, err = hedge.Retry(ctx, func() (fork *record.Fork, _ error) {
			if err := v.log.Include(ctx, saved.Checkpoint); !errors.As(err, &fork) {
				return nil, err
			}
			return fork, nil
		})
	}
	if err == nil && fork == nil {
		return saved, nil
	}
	saved.Close()
	if err != nil {
		return nil, err
	}
	v.logger.Error("the saved log is of another branch, so the log is read again", "error", fork)
	return v.openSavedLog(ctx, 0)
}
