// Command hustings runs every part of a verifiable online election.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/web"
)

// commands holds a constructor for each top-level command.
var commands = []func() *cobra.Command{
	// Setting up.
	newInitCommand, newPreviewCommand, newOfficerCommand, newJoinCommand, newKeysCommand, newFingerprintCommand, newRollCommand, newClubCommand,
	// Running the nodes.
	newBoardCommand, newIssuerCommand, newIntakeCommand, newMixerCommand, newCustodianCommand, newServiceCommand, newRestoreCommand,
	newPageCommand, newSiteCommand, newStatusCommand, newChecklistCommand, newVersionCommand,
	// Voting.
	newVoteCommand, newReceiptCommand, newChallengeCommand,
	// Checking and counting.
	newVerifyCommand, newExportCommand, newResultsCommand, newCountCommand, newRecountCommand,
	// Testing and measuring.
	labCommand("rehearse", "Hold a whole election with generated voters and real faults"),
	labCommand("demo", "Run and verify a small whole election on this machine"),
	labCommand("bench", "Measure this machine"),
}

func main() {
	// 'go build' and 'go install' cannot bundle the pages, and cannot say so themselves.
	if _, err := web.VotingPage(); err != nil {
		fmt.Fprintln(os.Stderr, "warning:", err)
	}
	os.Exit(cli.Run(commands, os.Args[1:]))
}
