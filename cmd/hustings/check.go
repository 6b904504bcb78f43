package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/server/site"
	"hustings/voter"
)

const reportHint = "make sure that the letter is your own, and then report this to the election officer"

type checkOptions struct {
	source          voterSource
	code, checkCode string
	asJSON          *bool
}

func newCheckCommand() *cobra.Command {
	var o checkOptions
	cmd := &cobra.Command{
		Use:   "check [LINK]",
		Short: "Show the choices in your saved ballot, to check the device that cast it",
		Long: `Show the choices that the public record holds for you. Run it on another device
than the one that voted.

Give the check link in your letter, or else --board, --election and one of your
voting codes. The command asks for the check code that came with your receipt.
It tells no server who you are or how you voted.

If it fails, or shows choices that you did not make, tell the election officer.`,
		Example: `  hustings check 'https://vote.example.org/#e=ELECTION&s=417&k=0'
  hustings check --board https://vote.example.org --election REFERENCE`,
		Args: cobra.MaximumNArgs(1),
		RunE: o.run,
	}
	o.source.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.code, "code", "", "one of your voting `code`s, in place of the link")
	flags.StringVar(&o.checkCode, "check-code", "", "the `code` that came with your receipt; it shows your vote and others on this machine can see flags, so prefer the prompt")
	flags.DurationVar(&o.source.patience, "timeout", 30*time.Second, "how long to go on trying")
	o.asJSON = cli.JSONFlag(cmd, "the marks")
	return cmd
}

func (o *checkOptions) run(cmd *cobra.Command, args []string) error {
	if len(args) > 0 && o.code != "" {
		return cli.Usagef("give the check link or --code, and not both")
	}
	var link site.CheckLink
	var err error
	if len(args) > 0 {
		link, err = o.followLink(args[0])
		if err != nil {
			return err
		}
	}
	e, err := o.source.election(cmd)
	if err != nil {
		return err
	}
	dialogue := prompt.New(cmd.Context(), e, cmd.InOrStdin(), cmd.ErrOrStderr())
	if len(args) == 0 {
		code, err := dialogue.OneCode(o.code)
		if err != nil {
			return err
		}
		link = site.CheckLink{Slot: code.Slot, Class: code.Class}
	}
	if e, err = o.source.recall(cmd, e, link.Class); err != nil {
		return err
	}
	checkCode, err := dialogue.CheckCode(e, o.checkCode)
	if err != nil {
		return cli.WithHint(fmt.Errorf("your vote is not checked: %w", err),
			"if your device gave no check code, or one that is wrong however you copy it, report this to the election officer")
	}
	client, err := o.source.connect(cmd, e, link.Class)
	if err != nil {
		return err
	}
	marks, err := persist(cmd, o.source.patience, func(ctx context.Context) (voter.Marks, error) { return client.Check(ctx, link.Slot, checkCode) })
	if errors.Is(err, voter.ErrCheckFailed) {
		return cli.WithHint(fmt.Errorf("the check has failed, and your vote may have been changed: %w", err), reportHint)
	}
	if err != nil {
		return cli.WithHint(fmt.Errorf("your vote is not checked yet: %w", err), "keep the check code, and try again")
	}
	return o.print(cmd, client, checkCode, marks)
}

// followLink lets a check link name the election and a replica, in addition to what the flags name.
func (o *checkOptions) followLink(text string) (site.CheckLink, error) {
	link, err := site.ParseCheckLink(text)
	if err != nil {
		return link, cli.WithHint(err, "copy the whole check link from your letter, in quotes")
	}
	if o.source.identity == "" {
		o.source.identity = link.Election
	}
	o.source.boards = append(o.source.boards, link.Board)
	return link, nil
}

func (o *checkOptions) print(cmd *cobra.Command, client *voter.Client, code voter.CheckCode, marks voter.Marks) error {
	if *o.asJSON {
		return cli.PrintJSON(cmd, map[string]any{"index": code.Index, "marks": marksByContest(client.Election(), client.Class(), marks)})
	}
	wording, err := persist(cmd, o.source.patience, func(ctx context.Context) (*voter.Wording, error) { return client.Wording(ctx, "") })
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Your ballot is saved, as number %d in the public record, and holds these choices.\n\n", code.Index)
	prompt.Paper{Class: client.Class(), Wording: wording}.PrintMarks(out, marks)
	_, err = fmt.Fprintln(out, "\nIf they are not the ones that you made, your vote was changed: report this to the election officer.")
	return err
}

// marksByContest keys the marks in a class's contests by each contest's id.
func marksByContest(e *voter.Election, class *voter.Class, marks voter.Marks) map[string][]int {
	byContest := map[string][]int{}
	for _, i := range class.Contests {
		byContest[e.Contests[i].ID] = append([]int{}, marks[i]...)
	}
	return byContest
}
