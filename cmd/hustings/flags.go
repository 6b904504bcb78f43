package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/record"
)

// waitFlag adds --wait, and returns a function that starts its clock.
func waitFlag(cmd *cobra.Command, usual time.Duration) func() (context.Context, context.CancelFunc) {
	wait := cmd.Flags().Duration("wait", usual, "how long to wait for the board")
	return func() (context.Context, context.CancelFunc) { return context.WithTimeout(cmd.Context(), *wait) }
}

// withBoard makes cmd do run, and give up on the board after --wait.
func withBoard(cmd *cobra.Command, usual time.Duration, run func(context.Context) error) *cobra.Command {
	wait := waitFlag(cmd, usual)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error {
		ctx, cancel := wait()
		defer cancel()
		return run(ctx)
	}
	return cmd
}

// addressFlags adds the flags for the addresses on a party's card.
func addressFlags(cmd *cobra.Command, a *record.Address) {
	cmd.Flags().StringVar(&a.Public, "public", "", "the `URL` at which voters reach a board, issuer or intake node")
	cmd.Flags().StringVar(&a.Peer, "peer", "", "the `host:port` at which other parties reach a board or mixer")
}
