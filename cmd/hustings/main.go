// Command hustings runs every part of a verifiable online election.
package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/web"
)

// commands holds a constructor for each top-level command, by who uses it.
var commands = []cli.Group{
	cli.For("For a member", newVoteCommand, newReceiptCommand, newCheckCommand),
	cli.For("For anyone who checks a result", newVerifyCommand, newExportCommand, newRecountCommand, newCountCommand),
	cli.For("For a club, on one machine", newClubCommand, newJournalCommand),
	cli.For("For the officer of an election", newInitCommand, newPreviewCommand, newOfficerCommand, newCallCommand, newMeetingCommand, newChairCommand, newResultsCommand),
	cli.For("For a charter's secretary, and its groups", newCharterCommand, newDeskCommand, newGroupCommand),
	cli.For("For a registrar", newRollCommand, newPaperCommand, newCodePageCommand),
	cli.For("For a group that takes part in one election", newJoinCommand, newServiceCommand, newRestoreCommand, newCustodianCommand),
	cli.For("To see how an election stands", newStatusCommand, newChecklistCommand),
	cli.For("To set up and run each node by hand",
		newKeysCommand, newFingerprintCommand, newBoardCommand, newIssuerCommand, newIntakeCommand, newMixerCommand, newFrontCommand, newPageCommand, newSiteCommand),
	cli.For("To try it out and measure it",
		labCommand("demo", "Run and verify a small whole election on this machine"),
		labCommand("rehearse", "Hold a whole election with generated voters and real faults"),
		labCommand("bench", "Measure this machine"),
		newVersionCommand),
}

func main() {
	// 'go build' and 'go install' cannot bundle the pages, and cannot say so themselves.
	if _, err := web.VotingPage(); err != nil {
		fmt.Fprintln(os.Stderr, "warning:", err)
	}
	os.Exit(cli.Run(commands, os.Args[1:]))
}

// labCommand passes a command, with all its arguments, to the program hustings-lab.
func labCommand(name, short string) func() *cobra.Command {
	return func() *cobra.Command {
		run := func(_ *cobra.Command, args []string) error {
			lab, err := cli.Sibling("hustings-lab")
			if err != nil {
				return err
			}
			return become(lab, append([]string{name}, args...))
		}
		cmd := &cobra.Command{Use: name, Short: short, DisableFlagParsing: true, RunE: run}
		cmd.SetHelpFunc(func(cmd *cobra.Command, _ []string) { cobra.CheckErr(run(cmd, []string{"--help"})) })
		return cmd
	}
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Name this build, the arithmetic in use and the voting page",
		Long: "The arithmetic is avx512 or avx2 where the program was built with 'make' and the processor has those\n" +
			"instructions, and otherwise portable. All three give the same bytes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			page := "none: this program was built without it"
			if _, err := web.VotingPage(); err == nil {
				page = election.Hash(web.Hash()).String()
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "hustings       %s\nbuilt with     %s, for %s/%s\narithmetic     %s\nrecord format  %d\nvoting page    %s\n",
				node.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, group.Path(), election.Version, page)
			return err
		},
	}
}
