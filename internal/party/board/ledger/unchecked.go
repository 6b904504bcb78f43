package ledger

import (
	"cmp"
	"context"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/parallel"
)

// markEvery is after how many checked entries that is noted.
const markEvery = 8 * replayStep

// A Range is the entries in [From, To).
type Range struct{ From, To int64 }

// Size returns the number of entries.
func (r Range) Size() int64 { return r.To - r.From }

// Unchecked returns the installed entries whose proofs this replica has not checked yet. It must not endorse a result until there are none.
func (l *Ledger) Unchecked() Range {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unchecked
}

// markChecked says that all the entries before an index have been checked.
func (l *Ledger) markChecked(to int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unchecked.From = min(max(l.unchecked.From, to), l.unchecked.To)
}

// with returns a range that covers another too, which lies no earlier than its end or replaces that.
func (r Range) with(other Range) Range {
	if r.From < r.To {
		other.From = min(other.From, r.From)
	}
	return other
}

// CheckInstalled checks entries until none is unchecked. It replays the log into a state of its own, because the replica's has moved on.
func (l *Ledger) CheckInstalled(ctx context.Context) error {
	state := election.NewState(l.e)
	g := &governor{cores: 1, hurry: func() bool { return l.Phase() >= core.Counting || ctx.Err() != nil }}
	applier := l.applier(state, nil)
	check := applier.Check
	applier.Check = func(raws [][]byte) []election.Checked { return g.check(raws, check) }
	applier.FetchRoll = func(ctx context.Context, roll *election.Roll) error {
		if g.hurry() {
			return l.cfg.FetchBlobs(ctx, roll, parallel.Cores())
		}
		return l.cfg.FetchBlobs(ctx, roll, (parallel.Cores()+2)/3) // Voters leave a third spare even at the peak.
	}
	for unchecked := l.Unchecked(); unchecked.Size() > 0; unchecked = l.Unchecked() {
		err := l.replay(ctx, state, l.cfg.Store, unchecked.From, trustAll)
		if err != nil {
			return err
		}
		next := min(unchecked.From+markEvery, unchecked.To)
		err = runApplier(ctx, applier, stored(l.cfg.Store, unchecked.From, next))
		if err != nil || g.err != nil {
			return cmp.Or(err, g.err)
		}
		l.markChecked(next)
	}
	return nil
}
