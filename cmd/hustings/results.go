package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

func newResultsCommand() *cobra.Command {
	var (
		options     audit.Options
		files       node.Files
		out, copyTo string
		leavers     int
	)
	cmd := &cobra.Command{
		Use:   "results DIR|URL",
		Short: "Verify a record, and write the result as a printable report, CSV, JSON and BLT",
		Long: "Make every check of 'hustings verify', and only if all pass, write the result's files.\n" +
			"The record must be that of the manifest in this folder, or of --election.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if copyTo != "" && !strings.Contains(args[0], "://") {
				return cli.Usagef("--export needs a URL: a folder that verifies is the record already")
			}
			options.AllowInsecure = files.AllowInsecure
			if options.Election == "" {
				e, err := files.Election()
				if errors.Is(err, fs.ErrNotExist) {
					return cli.Usagef("there is no %s to say which election this must be: give --election with its fingerprint", files.Manifest)
				} else if err != nil {
					return err
				}
				options.Election = e.ID.String()
			}
			var copied [][]byte
			if copyTo != "" {
				copied, err = copiedCheckpoint(copyTo)
				if err != nil {
					return err
				}
			}
			options.Seen = append(options.Seen, copied...)
			report, err := runChecker(cmd, args[0], options)
			if err != nil {
				return cli.WithHint(err, "nothing was written; to wait for a running election, give a replica's URL with --follow")
			}
			askNodes(cmd, args[0], report)
			if cmd.Flags().Changed("voted-then-left") {
				if leavers < 0 || leavers > report.Claims {
					return cli.Usagef("--voted-then-left is %d, but must be from 0 to the %d members who began to vote", leavers, report.Claims)
				}
				report.VotedThenLeft = &leavers
			}
			if err := writeResults(cmd, out, report); err != nil || copyTo == "" {
				return err
			}
			if err := exportVerified(cmd, report, copyTo, copied != nil); err != nil {
				return cli.WithHint(err, "the result is written, but keep the replicas running until an export has succeeded")
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "results", "the `folder` to write to")
	flags.StringVar(&copyTo, "export", "", "then save the record that was verified in this new `folder`")
	flags.IntVar(&leavers, "voted-then-left", 0, "the `number` of members who left after voting, as the registrars give it, to state beside each margin")
	electionFlag(cmd, &options)
	flags.StringVar(&files.Manifest, "manifest", "manifest.json", "the election's manifest `file`, in place of --election")
	// --follow writes the results as soon as there are any, and is off since it waits without end. Turn it on before the close. See journal/mix/trials/close-to-verified.md.
	flags.BoolVar(&options.Follow, "follow", false, "stay with a live election at a URL until it has a result")
	cli.InsecureFlag(cmd, &files.AllowInsecure)
	return cmd
}

// askNodes adds to a report what the record does not hold, if source is the URL of a replica: when the poll really closed, and
// any risk that the log lacks. It asks every replica, so that one cannot put a false time in the declaration.
func askNodes(cmd *cobra.Command, source string, report *audit.Report) {
	if !strings.Contains(source, "://") {
		recallRisks(source, report, warner(cmd))
		return
	}
	e, err := election.New(*report.Manifest)
	var network *voter.Network
	if err == nil {
		network, err = findNetwork(cmd.Context(), e, append([]string{source}, report.Servers...))
	}
	if err == nil {
		client := remote.Guard{Listed: network.Guard().Listed, Approved: []string{source}}.Direct()
		report.AddRisks(askRisks(cmd.Context(), client, e, network, warner(cmd)))
		report.Closing, err = results.AskClosing(cmd.Context(), remote.Servers(client, network.URLs(e, election.Board)...))
	}
	if err != nil {
		warner(cmd)(fmt.Errorf("the time at which the poll closed is left out, and so may be a risk that the log lacks, since only the nodes can give those: %w", err))
	} else if report.Closing.ClosedAt == 0 {
		warner(cmd)(errors.New("the time at which the poll closed is left out, since the record holds no times, and no replica that answered saw the close"))
	}
}

// findNetwork returns the address book of the first server that gives a good one.
func findNetwork(ctx context.Context, e *election.Election, urls []string) (*voter.Network, error) {
	var failures error
	for _, url := range urls {
		network, err := voter.FetchNetwork(ctx, url)
		if err == nil {
			err = network.Verify(e)
		}
		if err == nil {
			return network, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// writeResults prints a verified result, and writes its files into the folder dir.
func writeResults(cmd *cobra.Command, dir string, report *audit.Report) error {
	paths, err := results.Write(dir, report)
	if err != nil {
		return err
	}
	if err := report.WriteText(cmd.OutOrStdout(), false); err != nil {
		return err
	}
	for _, risk := range report.Risks {
		if risk.Cause != election.RiskStated {
			warner(cmd)(fmt.Errorf("%s %s, so ballots that have receipts may be missing", risk.Party, risk.Cause.Words()))
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "\nWrote %s\n", strings.Join(paths, ", "))
	return nil
}
