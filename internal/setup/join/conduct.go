package join

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/sizing"
	"hustings/internal/setup"
)

// A part is what a seat does under a confirmed manifest. That of a node reports its stages, and runs until ctx ends.
type part func(j *joining, ctx context.Context, id *node.Identity, stages *stages) error

type stages struct {
	// listening closes when the node has its listeners, and has tried to get its certificate.
	listening chan struct{}
	// setUp takes the outcome of the node's last step.
	setUp chan error
}

// A task is one seat's part.
type task func(context.Context, *stages) error

// conduct starts the nodes, and then takes the steps of the other seats, which need the board.
func (c *Config) conduct(ctx context.Context, seats []*joining, take part) error {
	var nodes, steps []task
	for i, j := range seats {
		id, err := j.files().Load(j.Role)
		if err != nil {
			return err
		}
		if i == 0 {
			c.checkDisk(id.Election, seats)
		}
		c.Say("You are %s in the election %s.", id.Self, id.Election.Fingerprint())
		// The folder is free as soon as the part is over, for a service or for the role's other commands.
		own := func(ctx context.Context, s *stages) error {
			return errors.Join(take(j, ctx, id, s), j.progress.Close())
		}
		if node.IsOnline(j.Role) {
			nodes = append(nodes, own)
		} else {
			steps = append(steps, own)
		}
	}
	if c.Install != nil {
		if err := c.install(ctx, nodes); err != nil {
			return err
		}
	} else if nodes != nil || c.Front != nil {
		return c.serve(ctx, nodes, steps)
	}
	return takeSteps(ctx, steps)
}

// checkDisk adds up the seats' needs, since they share the working folder.
func (c *Config) checkDisk(e *election.Election, seats []*joining) {
	var roles []election.Role
	for _, j := range seats {
		roles = append(roles, j.Role)
	}
	if err := sizing.CheckDisk(&e.Manifest, ".", roles...); err != nil {
		c.Warn(err)
	}
}

func takeSteps(ctx context.Context, steps []task) (err error) {
	for _, step := range steps {
		err = errors.Join(err, step(ctx, nil))
	}
	return err
}

// install runs the nodes until they are set up, and then hands them over.
func (c *Config) install(ctx context.Context, nodes []task) error {
	forNow, stop := context.WithCancel(ctx)
	defer stop()
	running, forNow := c.newFleet(forNow, len(nodes))
	unfinished := awaitSetUp(forNow, running.start(forNow, nodes))
	stop()
	if err := running.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	if unfinished != nil {
		return unfinished
	}
	return c.Install(ctx)
}

// serve runs the nodes until ctx ends. They outlast a step that fails, since the other groups need them.
func (c *Config) serve(ctx context.Context, nodes, steps []task) error {
	size := len(nodes)
	if c.Front != nil {
		size++
	}
	running, ctx := c.newFleet(ctx, size)
	node.TuneServer(ctx)
	started := running.start(ctx, nodes)
	if c.Front != nil {
		running.Go(func() error { return running.outlast(ctx, c.Front.Run(ctx, setup.FilesIn(FrontFolder))) })
	}
	// The other steps wait, so that no node's message buries one of their questions.
	switch err := awaitSetUp(ctx, started); {
	case ctx.Err() != nil:
		return running.Wait()
	case err != nil:
		c.Warn(err)
	case len(nodes) > 1:
		c.Say("These nodes are set up. Leave them running, or stop them and run 'sudo hustings service' here.")
	default:
		c.Say("This node is set up. Leave it running, or stop it and run 'sudo hustings service' here.")
	}
	running.isSetUp.Store(true)
	failed := takeSteps(ctx, steps)
	if failed != nil && ctx.Err() == nil {
		c.Warn(fmt.Errorf("%w\nThe nodes go on. Put that right, and give the same command again in another terminal", failed))
	}
	if err := running.Wait(); err != nil {
		return err
	}
	return failed
}
