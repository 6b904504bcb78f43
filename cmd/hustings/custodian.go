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
	"hustings/internal/server/node"
)

func newCustodianCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "custodian", Short: "Hold shares of the mixers' keys, and stand in for a lost mixer"}
	cmd.AddCommand(newCustodianConfirmCommand(), newStandInCommand())
	return cmd
}

func newCustodianConfirmCommand() *cobra.Command {
	var files node.Files
	cmd := &cobra.Command{Use: "confirm", Short: "Check this custodian's shares, so that the poll can open"}
	cli.PartyFlags(cmd, &files)
	return withBoard(cmd, time.Minute, func(ctx context.Context) error {
		id, err := files.Load(election.Custodian)
		if err != nil {
			return err
		}
		if err := custodian.Confirm(ctx, id); err != nil {
			return cli.WithHint(err, "'hustings status' says whom the election is waiting for; this command can be repeated")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds a good share of every mixer's key. Keep its key folder offline.\n", id.Self)
		return nil
	})
}

func newStandInCommand() *cobra.Command {
	var files node.Files
	var standIn custodian.StandIn
	var number int
	cmd := &cobra.Command{
		Use:   "stand-in --mixer N",
		Short: "Go on without a mixer that will not return",
		Long: "Votes to stand in for a mixer, verifies the poll, and waits until a majority of custodians\n" +
			"has voted. It then shuffles if the chain needs it, and decrypts the last list under this\n" +
			"custodian's shares. The vote cannot be taken back, so first ask the mixer's owner yourself.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if standIn.Identity, err = files.Load(election.Custodian); err != nil {
				return err
			}
			standIn.KeyDir, standIn.Mixer = files.KeyDir, number-1
			standIn.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if err := standIn.Run(cmd.Context()); err != nil {
				return cli.WithHint(err, "this command can be repeated")
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s has done its part for mixer:%d.\n", standIn.Self, number)
			return nil
		},
	}
	cli.PartyFlags(cmd, &files)
	cmd.Flags().IntVar(&number, "mixer", 0, "the `number` of the lost mixer, from 1")
	cmd.Flags().StringVar(&standIn.DataDir, "data", "data", "a `folder` for the lists, which can be deleted afterwards")
	cli.Require(cmd, "mixer")
	return cmd
}
