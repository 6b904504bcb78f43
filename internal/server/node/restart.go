package node

import (
	"context"
	"errors"

	"hustings/internal/protocol/election"
)

// ErrRestart is returned by a role that has changed its data folder, and must start afresh.
var ErrRestart = errors.New("the node must start again")

// Run opens a node and gives it to its role, again and again while that asks for a restart.
func (c Config) Run(ctx context.Context, role election.Role, run func(context.Context, *Node) error) error {
	for {
		n, err := c.Open(role)
		if err != nil {
			return err
		}
		err = run(ctx, n)
		if n.Close(); !errors.Is(err, ErrRestart) {
			return err
		}
	}
}
