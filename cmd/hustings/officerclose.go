package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/server/node"
)

func newExtendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extend --until TIME",
		Short: "Move the closing time later",
		Long: "Move the closing time later, in public on the record. It cannot be moved back. It can be done\n" +
			"until the poll has closed, even in the grace period. Members' codes stay the same.",
		Example: `  hustings officer extend --until "2030-05-04 18:00 Europe/London"`,
	}
	var closes time.Time
	cmd.Flags().Func("until", "the new closing `time`, with its zone", func(text string) (err error) {
		closes, err = officer.ParseTime(text)
		return err
	})
	cli.Require(cmd, "until")
	confirm := yesFlag(cmd)
	return asOfficer(cmd, time.Minute, func(ctx context.Context, id *node.Identity) error {
		current, err := officer.Timetable(ctx, id)
		if err != nil {
			return err
		}
		if text, long := officer.DescribeExtension(current, closes); long && cmd.Flag("yes").Value.String() != "true" {
			return cli.WithHint(errors.New("that is more than a month, so the date may be a slip. "+text), "if you mean it, add --yes")
		} else if text != "" {
			if err := confirm(text + " It cannot be moved back. Go on?"); err != nil {
				return err
			}
		}
		ctx, cancel := waitAgain(cmd)
		defer cancel()
		if err := officer.Extend(ctx, id, closes); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The poll now closes on %s.\n", officer.FormatTime(closes.Unix(), closes.Location()))
		return nil
	})
}

func newStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "End the poll now, if the election file set closes_by_hand",
		Long:  "End the poll now. This cannot be undone. Members who have started to vote get the grace period to finish.",
	}
	return asOfficer(cmd, time.Minute, func(ctx context.Context, id *node.Identity) error {
		if err := officer.Stop(ctx, id); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The poll is ending. The count follows by itself after the grace period.")
		return nil
	})
}

func newEndCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end",
		Short: "End a poll that an outage holds open past its closing time",
		Long: "A poll does not close while too few issuers or intake nodes are working. If they will never\n" +
			"return, this lets it close without them, in public on the record. Members who came in time\n" +
			"and were not served lose their votes.",
	}
	confirm := yesFlag(cmd)
	return asOfficer(cmd, time.Minute, func(ctx context.Context, id *node.Identity) error {
		current, err := officer.Timetable(ctx, id)
		if err != nil {
			return err
		}
		if err := officer.CheckEnd(id.Election, current, time.Now()); err != nil {
			return err
		}
		unused := current.Claims - current.Ballots
		if err := confirm(fmt.Sprintf("Members who have not been served will lose their votes. Unused credentials: %d. End the poll?", unused)); err != nil {
			return err
		}
		ctx, cancel := waitAgain(cmd)
		defer cancel()
		if err := officer.End(ctx, id, current.Deadline); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The poll is ending. The count follows by itself after the grace period.")
		return nil
	})
}
