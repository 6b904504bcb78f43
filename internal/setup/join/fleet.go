package join

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"hustings/internal/server/identity"
	"hustings/internal/util/wait"
)

// A fleet is the nodes that one command runs. While they start, a failure stops them all, since the operator is there to mend it.
// Later each outlasts the others, as it would in a process of its own.
type fleet struct {
	*errgroup.Group
	warn    func(error)
	left    atomic.Int64
	isSetUp atomic.Bool
}

func (c *Config) newFleet(ctx context.Context, size int) (*fleet, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	f := &fleet{Group: group, warn: c.Warn}
	f.left.Store(int64(size))
	return f, ctx
}

// outlast takes the end of one node, and returns its error only if the others are to stop too.
func (f *fleet) outlast(ctx context.Context, err error) error {
	left := f.left.Add(-1)
	switch {
	case err == nil || left == 0 || ctx.Err() != nil:
		return err
	case errors.Is(err, identity.ErrSuperseded):
		f.warn(fmt.Errorf("%w\nThat node has stopped, and the other nodes go on", err))
	case f.isSetUp.Load():
		f.warn(fmt.Errorf("%w\nThat node has stopped, and the other nodes go on. Put that right, and give the same command again in another terminal", err))
	default:
		return err
	}
	return nil
}

// start starts each node once the one before it is listening.
func (f *fleet) start(ctx context.Context, nodes []task) (started []*stages) {
	for _, run := range nodes {
		s := &stages{listening: make(chan struct{}), setUp: make(chan error, 1)}
		started = append(started, s)
		f.Go(func() error { return f.outlast(ctx, run(ctx, s)) })
		if !wait.For(ctx, s.listening) {
			break
		}
	}
	return started
}

func awaitSetUp(ctx context.Context, started []*stages) error {
	for _, s := range started {
		select {
		case err := <-s.setUp:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
