package mixer_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/wait"
)

// boxedClasses returns so many classes, each with a box of its own.
func boxedClasses(boxes int) (classes []election.ClassSpec) {
	for i := range boxes {
		name := fmt.Sprint("class-", i)
		classes = append(classes, election.ClassSpec{ID: name, Title: name, Weight: i + 1, OpenVotes: true})
	}
	return classes
}

// stepCounter stands between a mixer and its prover through its restarts. It fails the test if a step
// is stored twice. Once it has let proofsLeft proofs pass, it holds all others until the mixer is stopped.
type stepCounter struct {
	mixer.Prover
	t          *testing.T
	stored     sync.Map
	proofsLeft atomic.Int64
	holding    chan struct{}
}

func (c *stepCounter) options(proofs int64) mixer.Options {
	c.proofsLeft.Store(proofs)
	c.holding = make(chan struct{})
	return mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover {
		c.Prover = honest
		return c
	}}
}

func (c *stepCounter) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	work.Store = countedSteps{work.Store, c, t.Box}
	return c.Prover.Shuffle(ctx, t, work)
}

func (c *stepCounter) Prove(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	work.Store = countedSteps{work.Store, c, t.Box}
	proof, err := c.Prover.Prove(ctx, t, output, work)
	left := c.proofsLeft.Add(-1)
	if left >= 0 {
		return proof, err
	}
	if left == -1 {
		close(c.holding)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

type countedSteps struct {
	lists.Store
	counter *stepCounter
	box     int
}

func (s countedSteps) Put(name string, data []byte) {
	step := fmt.Sprint(name, " of box ", s.box)
	_, again := s.counter.stored.Swap(step, true)
	if again {
		s.counter.t.Errorf("the step %s was made twice", step)
	}
	s.Store.Put(name, data)
}

// A mixer is stopped twice while some of its boxes are finished, some proved, and some hardly begun.
func TestARestartAmongManyBoxesRepeatsNothing(t *testing.T) {
	t.Parallel()
	const boxes = 12
	counter := &stepCounter{t: t}
	c := mixtest.New(t, mixtest.Config{
		Config: electiontest.Config{Version: 6, Classes: boxedClasses(boxes)}, Ballots: 2 * boxes, Options: map[int]mixer.Options{watched: counter.options(3)},
	})
	c.StopPoll()
	for _, proofs := range []int64{3, boxes} {
		if !wait.For(c.Ctx, counter.holding) {
			t.Fatal("the mixer made too few proofs")
		}
		c.Stop(watched)
		c.Start(watched, counter.options(proofs))
	}
	c.Verify()
	if attempts := c.Await(0, election.KindAttempt); len(attempts) != boxes*len(c.Mixers) {
		t.Errorf("%d mixers made %d attempts in %d boxes", len(c.Mixers), len(attempts), boxes)
	}
}

func TestBoxesOfOneWidthShareOneChain(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Classes: boxedClasses(12)}, Ballots: 30})
	c.StopPoll()
	if chain := c.Verify().Chain; len(chain) != len(c.Mixers) {
		t.Errorf("%d mixers made %d links", len(c.Mixers), len(chain))
	}
}
