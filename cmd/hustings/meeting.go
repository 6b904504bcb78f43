package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/standing/chair"
	"hustings/internal/standing/chairpage"
)

func newMeetingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "meeting",
		Short: "Chair a meeting from a terminal, as the desk's page does",
		Long:  "These run in the folder that 'hustings call' printed for an election file with meeting = true. Each can be given again.",
	}
	adjourn := inChair(&cobra.Command{Use: "adjourn", Short: "End the meeting", Args: cobra.NoArgs},
		func(ctx context.Context, c *chair.Chair, _ []string) error { return c.Adjourn(ctx) })
	void := inChair(&cobra.Command{Use: "void NUMBER REASON", Short: "End a vote without a result", Args: cobra.ExactArgs(2)},
		func(ctx context.Context, c *chair.Chair, args []string) error {
			number, err := strconv.Atoi(args[0])
			if err != nil {
				return cli.WrongCall(err)
			}
			return c.Void(ctx, number, args[1])
		})
	minutes := &cobra.Command{Use: "minutes", Short: "Check every vote so far, and print the minutes as a web page", Args: cobra.NoArgs}
	onBoard(minutes, election.Officer, chairWait, func(_ context.Context, p party) error {
		patience, err := minutes.Flags().GetDuration("wait")
		if err != nil {
			return err
		}
		return preside(minutes.Context(), p, func(ctx context.Context, c *chair.Chair) error {
			if err := c.AwaitCounts(ctx, patience); err != nil {
				return err
			}
			return chairpage.WriteMinutes(minutes.OutOrStdout(), c)
		})
	})
	cmd.AddCommand(newPutCommand(), newCloseVoteCommand(), void, adjourn, minutes)
	return cmd
}

func newPutCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "put FILE", Short: "Open a vote on the [[contest]] tables in a file, and print its number", Args: cobra.ExactArgs(1)}
	omitted := cmd.Flags().StringArray("omit", nil, "leave this `group` out of the vote, and of those that follow")
	included := cmd.Flags().StringArray("include", nil, "take back this `group`, which an earlier vote left out")
	return inChair(cmd, func(ctx context.Context, c *chair.Chair, args []string) error {
		text, err := record.ReadFile(args[0], election.MaxManifestSize)
		if err != nil {
			return err
		}
		contests, err := officer.ParseRound(args[0], text, &c.Meeting().Manifest)
		for _, group := range *included {
			err = errors.Join(err, c.Include(ctx, group))
		}
		for _, group := range *omitted {
			err = errors.Join(err, c.Omit(ctx, group))
		}
		if err != nil {
			return err
		}
		number, err := c.Put(ctx, contests)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), number)
		}
		return err
	})
}

func newCloseVoteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "close NUMBER", Short: "Close a vote, check its record and print its result", Args: cobra.ExactArgs(1)}
	countdown := cmd.Flags().Duration("countdown", 10*time.Second, "how long members are warned before the close")
	return inChair(cmd, func(ctx context.Context, c *chair.Chair, args []string) error {
		number, err := strconv.Atoi(args[0])
		if err != nil {
			return cli.WrongCall(err)
		}
		if err := c.Close(ctx, number, *countdown); err != nil {
			return err
		}
		report, err := c.Result(ctx, number)
		if err != nil {
			return err
		}
		return report.WriteText(cmd.OutOrStdout(), true)
	})
}

const chairWait = 5 * time.Minute

// inChair makes a command of a step that needs the meeting to be followed.
func inChair(cmd *cobra.Command, step func(context.Context, *chair.Chair, []string) error) *cobra.Command {
	return onBoard(cmd, election.Officer, chairWait, func(ctx context.Context, p party) error {
		return preside(ctx, p, func(ctx context.Context, c *chair.Chair) error { return step(ctx, c, cmd.Flags().Args()) })
	})
}

// preside follows the meeting until a step returns.
func preside(ctx context.Context, p party, step func(context.Context, *chair.Chair) error) error {
	c, err := chair.New(p.Identity)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.Run(ctx) })
	tasks.Go(func() error {
		defer stop()
		return step(ctx, c)
	})
	return tasks.Wait()
}
