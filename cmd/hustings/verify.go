package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/standing/groupapi"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

func newVerifyCommand() *cobra.Command {
	var (
		options audit.Options
		asJSON  *bool
		stages  bool
	)
	cmd := &cobra.Command{
		Use:   "verify DIR|URL...",
		Short: "Check an election's record and print the result",
		Long: "Check every claim, ballot, shuffle and decryption in a record, count the votes, and compare\n" +
			"the count with the signed result. Give --election, or the record may be of another election.\n" +
			"What one URL does not supply is asked of the others, and of the replicas that they name.\n" +
			"In a folder from 'hustings charter export', it checks every election and its call, and --election names the charter.\n\n" +
			"Lists are kept in the temporary folder (TMPDIR): 64 bytes a ballot for a folder, and about\n" +
			"550 for a URL with seven mixers, or more for wide ballots.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			// Removing gigabytes of lists takes a while, so it waits until the result is out.
			if options.Scratch, err = os.MkdirTemp("", "hustings-verify-"); err != nil {
				return err
			}
			defer os.RemoveAll(options.Scratch)

			options.Mirrors = args[1:]
			if groupapi.IsArchive(args[0]) {
				return verifyArchive(cmd, args[0], options, *asJSON, stages)
			}
			report, err := runChecker(cmd, args[0], options)
			if errors.Is(err, audit.ErrUnavailable) {
				err = cli.WithHint(err, "try again, or add the URLs of other replicas or mirrors")
			} else if report.Phase != election.Final && report.Checkpoint != "" && !options.Follow {
				err = cli.WithHint(err, "if the election is still running, give a replica's URL with --follow to wait for the result")
			}
			if *asJSON {
				return errors.Join(err, cli.PrintJSON(cmd, report))
			}
			return errors.Join(err, report.WriteText(cmd.OutOrStdout(), stages))
		},
	}
	flags := cmd.Flags()
	// --follow checks each step as it is published, so little is left at the end, and is off since it waits without end. Turn it on before the
	// close. See journal/mix/trials/close-to-verified.md.
	flags.BoolVar(&options.Follow, "follow", false, "stay with a live election at a URL until it has a result")
	flags.Bool("every-link", true, "changes nothing: each mixer's proof is always checked alone, against its own two lists")
	electionFlag(cmd, &options)
	flags.Func("seen", "a receipt or checkpoint `file` that the record must agree with; may be repeated", func(path string) error {
		seen, err := record.ReadFile(path, record.MaxReceiptSize)
		options.Seen = append(options.Seen, seen)
		return err
	})
	flags.Func("fork", "check this `file`'s proof that the board signed two conflicting logs", func(path string) (err error) {
		options.Fork, err = record.ReadFile(path, record.MaxReceiptSize)
		return err
	})
	// --stages lets a reader follow the transfers, and is off since a large contest has many stages. Turn it on to check a count by hand.
	flags.BoolVar(&stages, "stages", false, "show every stage of each STV count")
	asJSON = cli.JSONFlag(cmd, "the report")
	cli.InsecureFlag(cmd, &options.AllowInsecure)
	return cmd
}

// electionFlag refuses an empty value, which a script gives if its variable is not set, and which would pass any election.
func electionFlag(cmd *cobra.Command, options *audit.Options) {
	cmd.Flags().Func("election", "the `identity` or fingerprint that the election must have", func(typed string) error {
		options.Election = typed
		if typed == "" {
			return errors.New("it is empty")
		}
		return nil
	})
}

// runChecker is audit.Verify of every link, in little memory, with progress on standard error.
func runChecker(cmd *cobra.Command, location string, options audit.Options) (*audit.Report, error) {
	parallel.StayResponsive()
	go node.TuneCollector(cmd.Context())
	options.EveryLink = true
	var latest wait.Value[string]
	options.Progress = func(step string, fraction float64) {
		latest.Set(fmt.Sprintf("checking %s: %.0f%%", step, 100*fraction))
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	checking, stop := context.WithCancel(cmd.Context())
	defer stop()
	printer.Go(func() {
		for printed := ""; wait.Sleep(checking, 2*time.Second); {
			if line := latest.Load(); line != printed {
				printed = line
				fmt.Fprintln(cmd.ErrOrStderr(), line)
			}
		}
	})
	return audit.Verify(cmd.Context(), location, options)
}
