package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/custodian"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

func newCustodianCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "custodian", Short: "Hold shares of the mixers' keys, and stand in for a lost mixer"}
	cmd.AddCommand(newCustodianConfirmCommand(), newStandInCommand())
	return cmd
}

func newCustodianConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "confirm", Short: "Check this custodian's shares, so that the poll can open"}
	return onBoard(cmd, election.Custodian, time.Minute, func(ctx context.Context, p party) error {
		if err := custodian.Confirm(ctx, p.Identity); err != nil {
			return cli.WithHint(err, statusHint)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds a good share of every mixer's key. Keep its key folder offline.\n", p.Self)
		return nil
	})
}

func newStandInCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stand-in --mixer N",
		Short: "Go on without a mixer that will not return",
		Long: "Verifies the poll, shows its ballots and checkpoint, and asks. It then votes to stand in for a mixer, and\n" +
			"waits until a majority of custodians has voted. It shuffles if the chain needs it, and decrypts the last list\n" +
			"under this custodian's shares. The vote cannot be taken back, so first ask the mixer's owner yourself.",
	}
	numbers := cmd.Flags().IntSlice("mixer", nil, "the `number` of the lost mixer, from 1; can be repeated")
	data := cmd.Flags().String("data", "data", "a `folder` for the lists, which can be deleted afterwards")
	confirm := yesFlag(cmd)
	// --poll-confirmed keeps a dishonest mixer from blocking the count, and is off since an honest one gives the same answer on a forked board.
	// Turn it on once other operators have confirmed the ballots. See journal/mix/bugs/custodians-decrypted-a-fork.md.
	confirmed := cmd.Flags().Bool("poll-confirmed", false, "go on although the lost mixer says that it has not seen the close; first compare the ballots with other mixers' operators")
	cli.Require(cmd, "mixer")
	return asParty(cmd, election.Custodian, func(p party) error {
		log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		standIn := custodian.StandIn{Identity: p.Identity, KeyDir: p.files.KeyDir, DataDir: *data, PollConfirmed: *confirmed, Log: log}
		var lost []election.Party
		for _, number := range *numbers {
			standIn.Mixers = append(standIn.Mixers, number-1)
			lost = append(lost, election.Party{Role: election.Mixer, Index: number - 1})
		}
		standIn.Approve = func(poll custodian.Poll) error {
			fmt.Fprintf(cmd.ErrOrStderr(), "The replicas show this closed poll:\n  ballots     %d\n  digest      %s\n  checkpoint  %d entries, %s\n"+
				"Ask the mixers' operators, and above all that of %s, for the line \"poll closed and verified\" in their logs.\n"+
				"If its ballots or its digest differ, this poll is a fork, and to decrypt it could expose a member's vote.\n",
				poll.Ballots, poll.Digest, poll.Checkpoint.N, poll.Checkpoint.Hash, verifier.JoinParties(lost))
			return confirm("Is this the real poll?")
		}
		if err := standIn.Run(cmd.Context()); err != nil {
			return cli.WithHint(err, "this command can be stopped and repeated; for two lost mixers, run one command with --mixer twice")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s has done its part for %s.\n", p.Self, verifier.JoinParties(lost))
		return nil
	})
}
