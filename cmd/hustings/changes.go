package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
)

// A preparer works out the change that a command's arguments describe.
type preparer func(context.Context, *node.Identity, []string) (officer.Change, error)

// patiently outlasts an outage of the board, until ctx ends.
func (prepare preparer) patiently(ctx context.Context, id *node.Identity, args []string) (officer.Change, error) {
	for try := 0; ; try++ {
		change, err := prepare(ctx, id, args)
		if !errors.Is(err, boardapi.ErrTooFew) {
			return change, err
		}
		if stopped := hedge.Pause(ctx, try); stopped != nil {
			return change, errors.Join(stopped, err)
		}
	}
}

// changeCommand completes a command that prepares a change and shows it. Then the officer
// makes it, or a registrar agrees to it.
func changeCommand(cmd *cobra.Command, role election.Role, prepare preparer) *cobra.Command {
	if role == election.Registrar {
		cmd.Short = "Agree that the officer may " + strings.ToLower(cmd.Short[:1]) + cmd.Short[1:]
		cmd.Long = ""
		cmd.Example = strings.ReplaceAll(cmd.Example, "hustings officer", "hustings roll agree")
	}
	confirm := yesFlag(cmd)
	return onBoard(cmd, role, time.Minute, func(ctx context.Context, p party) error {
		change, err := prepare.patiently(ctx, p.Identity, cmd.Flags().Args())
		switch {
		case err == nil && change.Entry == nil:
			fmt.Fprintln(cmd.ErrOrStderr(), "There is nothing to do.", change.Effect)
			return nil
		case err == nil && change.Question != "":
			err = confirm(change.Question)
		}
		if err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		if role == election.Registrar {
			change.Effect = "You have agreed to this, and the officer can now make it: " + change.Effect
			err = change.Agree(ctx, p.Identity)
		} else {
			err = makeChange(ctx, p.Identity, p.files.KeyDir, change)
		}
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), change.Effect)
		}
		return err
	})
}

// makeChange signs a change as the officer. A club, which keeps the registrar's key
// beside the officer's, gives the registrar's consent too.
func makeChange(ctx context.Context, id *node.Identity, keys string, change officer.Change) error {
	if change.Hash == (election.Hash{}) || !id.Election.Has(election.KindConsent) {
		return change.Make(ctx, id)
	}
	registrar, err := club.Party(election.Registrar, id, keys)
	if err == nil && registrar != nil {
		err = change.Agree(ctx, registrar)
	}
	if err != nil {
		return err
	}
	err = change.Make(ctx, id)
	if refusal, ok := errors.AsType[*election.Refusal](err); ok && refusal.Reason == election.OutOfOrder {
		return cli.WithHint(err, "each registrar agrees by running this same command with 'roll agree' in place of 'officer'; then run it again")
	}
	return err
}

func newAgreeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agree",
		Short: "Agree to a withdrawal or correction",
		Long: "Once the poll is open, a withdrawal or correction changes what ballots mean. So the officer can then make\n" +
			"one only after every registrar has run the same command here. Agree only to what you know to be true.",
	}
	cmd.AddCommand(newWithdrawCommand(election.Registrar), newCorrectCommand(election.Registrar))
	return cmd
}

// candidateArguments reads CONTEST NUMBER.
func candidateArguments(e *election.Election, args []string) (election.Place, error) {
	number, err := strconv.Atoi(args[1])
	if err != nil {
		return election.Place{}, cli.Usagef("%.40q is not a candidate's number: 'hustings preview' lists them, from 1", args[1])
	}
	return officer.FindCandidate(e, args[0], number)
}

const consentHelp = "Once the poll is open, every registrar must first agree, with 'hustings roll agree'."

func newWithdrawCommand(role election.Role) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw CONTEST NUMBER",
		Short: "Withdraw a candidate, until the closing time",
		Long: "Withdraw a candidate, counted from 1 as in 'hustings preview'. This cannot be undone. Voters are no\n" +
			"longer offered the candidate, and the count passes over them on ballots that are already cast.\n" + consentHelp,
		Example: "  hustings officer withdraw board 3",
		Args:    cobra.ExactArgs(2),
	}
	return changeCommand(cmd, role, func(ctx context.Context, id *node.Identity, args []string) (officer.Change, error) {
		at, err := candidateArguments(id.Election, args)
		if err != nil {
			return officer.Change{}, err
		}
		return officer.Withdrawal(ctx, id, at)
	})
}

func newCorrectCommand(role election.Role) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "correct [CONTEST [NUMBER]] --title|--text|--name|--statement TEXT",
		Short: "Correct a title, a name, a statement or the wording of a motion",
		Long: "Correct one text, until the closing time. Members' codes stay the same. The original stays on the\n" +
			"record, and voters and the declaration are shown both. A correction cannot swap two candidates,\n" +
			"and a motion's title and text cannot be changed once a ballot is saved.\n" + consentHelp,
		Example: `  hustings officer correct board 3 --name "Siân Pryce"
  hustings officer correct merger --text "That the society merge on 1 July."
  hustings officer correct merger --language es --text "Que la sociedad se fusione el 1 de julio."`,
		Args: cobra.MaximumNArgs(2),
	}
	flags := cmd.Flags()
	flags.String("title", "", "the `text` of the contest's title, or with no CONTEST, the election's")
	flags.String("text", "", "the `text` that explains the contest, or the wording of the motion")
	flags.String("name", "", "the `text` of the candidate's name")
	flags.String("statement", "", "the `text` of the candidate's statement")
	language := flags.String("language", "", "correct only the translation with this `tag`")
	cmd.MarkFlagsOneRequired("title", "text", "name", "statement")
	cmd.MarkFlagsMutuallyExclusive("title", "text", "name", "statement")
	return changeCommand(cmd, role, func(ctx context.Context, id *node.Identity, args []string) (_ officer.Change, err error) {
		at, line, long := election.Place{Contest: election.WholeElection}, "title", ""
		switch len(args) {
		case 1:
			at.Contest, err = officer.ContestIndex(id.Election.Contests, args[0])
			long = "text"
		case 2:
			at, err = candidateArguments(id.Election, args)
			line = "name"
			long = "statement"
		}
		if err != nil {
			return officer.Change{}, err
		}
		chosen := flags.Lookup(line)
		at.Long = flags.Changed(long)
		if at.Long {
			chosen = flags.Lookup(long)
		}
		if !chosen.Changed {
			return officer.Change{}, cli.Usagef("--name and --statement go with a CONTEST and a NUMBER, --text with a CONTEST alone, and --title with no NUMBER")
		}
		return officer.Correction(ctx, id, at, *language, chosen.Value.String())
	})
}

func newAmendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "amend",
		Short: "Agree to the changes to the roll that every registrar has made since the approval",
		Long: "After 'officer open', members are added or struck only when every registrar has done so and you have\n" +
			"run this command. That is possible until the closing time. The declaration shows the changes.",
		Example: "  hustings officer amend --add 12 --strike 1",
	}
	add := cmd.Flags().Int("add", 0, "refuse unless this `number` of members would be added")
	strike := cmd.Flags().Int("strike", 0, "refuse unless this `number` of members would be struck")
	return changeCommand(cmd, election.Officer, func(ctx context.Context, id *node.Identity, _ []string) (officer.Change, error) {
		change, err := officer.Amendment(ctx, id)
		agreed, _ := change.Entry.(*election.Amend)
		agreed = cmp.Or(agreed, new(election.Amend))
		// Either flag says what is expected of both.
		expects := cmd.Flags().Changed("add") || cmd.Flags().Changed("strike")
		switch {
		case err != nil || !expects || agreed.Added == *add && agreed.Struck == *strike:
			return change, err
		case change.Entry == nil:
			return change, cli.WithHint(fmt.Errorf("there is nothing to amend. %s", change.Effect),
				"if an earlier run has made your change, all is well; otherwise ask the registrars")
		}
		return change, cli.WithHint(fmt.Errorf("the registrars agree on adding %d and striking %d, not %d and %d", agreed.Added, agreed.Struck, *add, *strike),
			"ask them why; a member who has claimed a credential can no longer be struck")
	})
}
