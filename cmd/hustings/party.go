package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
)

// A party is the one under whose key a command runs.
type party struct {
	*node.Identity
	files node.Files
}

// asParty adds the flags that name a party's files, and makes cmd load them and run.
func asParty(cmd *cobra.Command, role election.Role, run func(party) error) *cobra.Command {
	var p party
	cli.PartyFlags(cmd, &p.files)
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(*cobra.Command, []string) (err error) {
		p.files = filesOfRole(p.files, role)
		if p.Identity, err = p.files.Load(role); err != nil {
			return err
		}
		return run(p)
	}
	return cmd
}

// filesOfRole finds, in a group's folder, the files of a role that runs no node. Files that flags have named come first.
func filesOfRole(given node.Files, role election.Role) node.Files {
	own := setup.FilesIn(join.FolderOf(role))
	if _, err := os.Stat(own.KeyDir); err != nil || given != setup.Files || node.IsOnline(role) {
		return given
	}
	return own
}

const statusHint = "'hustings status' says whom the election is waiting for; this command can be repeated"

// onBoard is asParty for a command that gives up on the board after --wait.
func onBoard(cmd *cobra.Command, role election.Role, usual time.Duration, run func(context.Context, party) error) *cobra.Command {
	waitFlag(cmd, usual)
	return asParty(cmd, role, func(p party) error {
		ctx, cancel := startWait(cmd)
		defer cancel()
		err := run(ctx, p)
		if cli.Hint(err) == "" && (errors.Is(err, context.DeadlineExceeded) || errors.As(err, new(*officer.NotReady))) {
			return cli.WithHint(err, statusHint)
		}
		return err
	})
}

func waitFlag(cmd *cobra.Command, usual time.Duration) {
	cmd.Flags().Duration("wait", usual, "how long to wait for the board")
}

// startWait starts the clock of --wait. A command starts it again after a question at the terminal.
func startWait(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return waitWithin(cmd.Context(), cmd)
}

func waitWithin(ctx context.Context, cmd *cobra.Command) (context.Context, context.CancelFunc) {
	wait, err := cmd.Flags().GetDuration("wait")
	cobra.CheckErr(err)
	return context.WithTimeout(ctx, wait)
}
