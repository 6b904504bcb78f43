package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

func newExtendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extend --until TIME",
		Short: "Move the closing time later",
		Long: "Move the closing time later, in public on the record. It cannot be moved back. It can be done\n" +
			"until the poll has closed, even in the grace period. Members' codes stay the same.\n" +
			"If newcomers are kept out near the new time, the replicas can again move it by up to max_delay.",
		Example: `  hustings officer extend --until "2030-05-04 18:00 Europe/London"`,
	}
	var closes time.Time
	cmd.Flags().Func("until", "the new closing `time`, with its zone", func(text string) (err error) {
		closes, err = officer.ParseTime(text)
		return err
	})
	cli.Require(cmd, "until")
	return changeCommand(cmd, election.Officer, func(ctx context.Context, id *node.Identity, _ []string) (officer.Change, error) {
		change, err := officer.Extension(ctx, id, closes, cmd.Flag("yes").Value.String() == "true")
		if errors.Is(err, officer.ErrLong) {
			err = cli.WithHint(err, "if you mean it, add --yes")
		}
		return change, err
	})
}

func newStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "End the poll now, if the election file set closes_by_hand",
		Long: "End the poll now. This cannot be undone. Members who have opened their ballot get the grace period to finish,\n" +
			"or in a poll of version 6 those who have claimed their credential. With a grace period of 0, it closes at once.\n" +
			"It asks first if so few have voted in a ballot box that the result may show their votes.",
	}
	confirm := yesFlag(cmd)
	return onBoard(cmd, election.Officer, time.Minute, func(ctx context.Context, p party) error {
		question, err := officer.StopQuestion(ctx, p.Identity)
		if err != nil {
			return err
		}
		if question != "" {
			if err := confirm(question); err != nil {
				return err
			}
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		if err := officer.Stop(ctx, p.Identity); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), officer.AfterStop(p.Election))
		return nil
	})
}

func newEndCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end",
		Short: "End a poll that an outage holds open past its closing time",
		Long: "A poll does not close while the replicas' test votes fail, as when too few issuers or intake nodes work.\n" +
			"If they will never return, this lets it close after one grace period without them, in public on the record.\n" +
			"Members who came in time and were not served lose their votes.",
	}
	return changeCommand(cmd, election.Officer, func(ctx context.Context, id *node.Identity, _ []string) (officer.Change, error) {
		return officer.Ending(ctx, id)
	})
}
