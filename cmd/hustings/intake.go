package main

import (
	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/intake"
	"hustings/internal/protocol/election"
)

func newIntakeCommand() *cobra.Command {
	return cli.NodeCommand(election.Intake, "Run a node that checks ballots and takes them to the board", intake.Run)
}
