package savedlog

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/replay"
)

// errUnfit marks a block that this party saved, and that its state machine now refuses. Only a fault in its memory can cause one.
var errUnfit = errors.New("it does not fit the election's rules, and has been emptied")

// Replay brings an empty state to Checkpoint. It must come before any Add, and after a failure the state must not be used.
//
// The applier's Applied sees only the notices. The function voters, if set, sees each run of uses with their
// extra bytes joined, once the state has applied them. It must keep neither.
func (l *Log) Replay(ctx context.Context, applier replay.Applier, voters func(uses []election.Use, extras []byte) error) error {
	if l.Checkpoint.N == 0 {
		return nil
	}
	err := l.replay(ctx, &replayer{Applier: applier, voters: voters})
	if errors.Is(err, errUnfit) {
		err = errors.Join(err, l.file.Truncate(0))
	}
	if err != nil {
		return fmt.Errorf("read the saved log %s, which can safely be deleted: %w", l.file.Name(), err)
	}
	return nil
}

func (l *Log) replay(ctx context.Context, r *replayer) error {
	for b, err := range l.blocks() {
		switch {
		case err != nil:
		case ctx.Err() != nil:
			err = ctx.Err()
		case b.end == l.end && b.sum == l.sum:
			return nil
		case b.kind == noticeKind:
			err = r.applyNotice(ctx, b.body)
		case b.kind == votersKind:
			err = r.applyVoters(b.body)
		}
		if err != nil {
			return err
		}
	}
	return errors.New("it has changed since it was opened")
}

// A replayer is one call of Replay.
type replayer struct {
	replay.Applier
	voters func([]election.Use, []byte) error
	uses   []election.Use
}

func (r *replayer) applyNotice(ctx context.Context, raw []byte) error {
	checked := r.State.Election().Vouch(raw)
	outcome, err := r.Apply(ctx, checked)
	if outcome.Refusal != nil {
		return fmt.Errorf("%w: %w", errUnfit, outcome.Refusal)
	}
	if err != nil || r.Applied == nil {
		return err
	}
	return r.Applied(outcome.Index, checked)
}

func (r *replayer) applyVoters(body []byte) error {
	uses, extras, err := parseVoters(body, r.uses[:0])
	if err != nil {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	r.uses = uses
	err = r.State.ApplyUses(uses)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	if r.voters == nil {
		return nil
	}
	return r.voters(uses, extras)
}
