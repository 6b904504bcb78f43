package mixer_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/wait"
)

// hopWatcher stands between a mixer and its columns, through all its restarts.
type hopWatcher struct {
	mixer.Prover
	// out, if set, gives out a column in the mixer's place.
	out func(ctx context.Context, to shuffler.Columns, c int, rows []byte) error

	mu sync.Mutex
	// firsts holds the first column that each try gave out. It depends on the seed.
	firsts [][]byte
	// proved holds the first column of each output that was proved.
	proved [][]byte
}

func (w *hopWatcher) options() mixer.Options {
	return mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover {
		w.Prover = honest
		return w
	}}
}

type watchedColumns struct {
	shuffler.Columns
	out func(c int, rows []byte) error
}

func (w watchedColumns) Out(c int, rows []byte) error { return w.out(c, rows) }

const hopBallots = 9

func firstColumn(rows []byte) (column []byte) {
	for row := range slices.Chunk(rows, len(rows)/hopBallots) {
		column = append(column, row[:group.ElementSize]...)
	}
	return column
}

func (w *hopWatcher) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*chunk.Memory, error) {
	if to := t.Columns; to != nil {
		t.Columns = watchedColumns{to, func(c int, rows []byte) error {
			if w.mu.Lock(); c == 0 {
				w.firsts = append(w.firsts, firstColumn(rows))
			}
			if w.mu.Unlock(); w.out != nil {
				return w.out(ctx, to, c, rows)
			}
			return to.Out(c, rows)
		}}
	}
	return w.Prover.Shuffle(ctx, t, work)
}

func (w *hopWatcher) Prove(ctx context.Context, t shuffling.Task, output *chunk.Memory, work lists.Work) (*chunk.Memory, error) {
	w.mu.Lock()
	w.proved = append(w.proved, firstColumn(output.Data))
	w.mu.Unlock()
	return w.Prover.Prove(ctx, t, output, work)
}

// hopCluster stops a poll whose second mixer gives out its columns through out. That hears
// when the third mixer has shuffled a first column.
func hopCluster(t *testing.T, out func(ctx context.Context, to shuffler.Columns, c int, rows []byte) error) (c *mixtest.Cluster, second, third *hopWatcher, taken context.Context) {
	taken, took := context.WithCancel(t.Context())
	second = &hopWatcher{out: func(ctx context.Context, to shuffler.Columns, c int, rows []byte) error {
		if c > 0 && !wait.For(ctx, taken.Done()) {
			return ctx.Err()
		}
		return out(ctx, to, c, rows)
	}}
	third = &hopWatcher{out: func(context.Context, shuffler.Columns, int, []byte) error {
		took()
		return nil
	}}
	c = mixtest.New(t, mixtest.Config{Ballots: hopBallots, Options: map[int]mixer.Options{1: second.options(), 2: third.options()}})
	c.StopPoll()
	return c, second, third, taken
}

// finish checks that the mix ends with one attempt by each mixer, and that nobody is blamed.
func finish(t *testing.T, c *mixtest.Cluster) {
	t.Helper()
	report := c.Verify()
	wantOrder(t, report, "mixer:1", "mixer:2", "mixer:3")
	if attempts := c.Await(3, election.KindAttempt); len(attempts) != 3 || len(report.Rejected) > 0 {
		t.Errorf("there were %d attempts, and these were rejected: %v", len(attempts), report.Rejected)
	}
	c.Stop(1)
	c.Stop(2)
}

// burnt reports whether the seed of the mixer's first try served for nothing else. The same
// seed and the same input would give the same first column.
func (w *hopWatcher) burnt() bool {
	return !slices.ContainsFunc(slices.Concat(w.firsts[1:], w.proved), func(column []byte) bool { return bytes.Equal(column, w.firsts[0]) })
}

func TestAMixerShufflesOneColumnBeforeTheNextExists(t *testing.T) {
	t.Parallel()
	c, _, third, _ := hopCluster(t, func(_ context.Context, to shuffler.Columns, c int, rows []byte) error { return to.Out(c, rows) })
	if finish(t, c); len(third.firsts) != 1 || third.burnt() {
		t.Errorf("the third mixer tried %d times, and proved another output", len(third.firsts))
	}
}

func TestARestartBeforeTheSealMeansFreshSeedsAndNoBlame(t *testing.T) {
	t.Parallel()
	c, second, third, taken := hopCluster(t, func(ctx context.Context, to shuffler.Columns, c int, rows []byte) error {
		if c > 0 {
			<-ctx.Done()
			return ctx.Err()
		}
		return to.Out(c, rows)
	})
	wait.For(c.Ctx, taken.Done())
	c.Stop(1)
	second.out = nil
	c.Start(1, second.options())
	if finish(t, c); !second.burnt() || !third.burnt() {
		t.Error("a seed outlived its columns")
	} else if len(third.firsts) < 2 {
		t.Error("the third mixer did not take the new columns from their start")
	}
}

// With two second columns under one seed, the rows that did not change would link every row.
func TestASeedIsNotSealedToAListThatItsColumnsDidNotMake(t *testing.T) {
	t.Parallel()
	c, _, third, _ := hopCluster(t, func(_ context.Context, to shuffler.Columns, c int, rows []byte) error {
		if rows = bytes.Clone(rows); c == 1 {
			copy(rows[group.ElementSize:], rows[:group.ElementSize])
		}
		return to.Out(c, rows)
	})
	if finish(t, c); !third.burnt() {
		t.Error("one seed took two second columns")
	}
}

func TestAMixerThatIsDeniedAColumnTakesTheWholeListWithAFreshSeed(t *testing.T) {
	t.Parallel()
	c, _, third, _ := hopCluster(t, func(_ context.Context, to shuffler.Columns, c int, rows []byte) error {
		if c > 0 {
			return nil
		}
		return to.Out(c, rows)
	})
	if finish(t, c); !third.burnt() {
		t.Error("the seed took its first column twice")
	}
}
