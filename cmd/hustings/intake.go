package main

import (
	"github.com/spf13/cobra"

	"hustings/internal/election"
	"hustings/internal/intake"
)

func init() { register(newIntakeCommand) }

func newIntakeCommand() *cobra.Command {
	return nodeCommand(election.Intake, "Run a node that checks ballots and takes them to the board", intake.Run)
}
