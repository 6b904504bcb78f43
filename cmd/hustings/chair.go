package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

func newChairCommand() *cobra.Command {
	direct := &cobra.Command{
		Use:   "direct MOTION for|against|abstain",
		Short: "Cast all the votes that members leave to you in one motion",
		Long: "You can do this once for each motion, from the officer's approval until the ballots are unsealed. Unless the result is\n" +
			"held, that may be at the close. It is public at once. If you give no direction, those votes are abstentions.",
		Example: "  hustings chair direct accounts for",
		Args:    cobra.ExactArgs(2),
	}
	cmd := &cobra.Command{Use: "chair", Short: "Cast the votes that members leave to the chair"}
	cmd.AddCommand(changeCommand(direct, election.Chair, prepareDirection))
	return cmd
}

func prepareDirection(ctx context.Context, id *node.Identity, args []string) (officer.Change, error) {
	contest, err := officer.ContestIndex(id.Election.Contests, args[0])
	if err != nil {
		return officer.Change{}, err
	}
	if !id.Election.Contests[contest].ChairDecides {
		return officer.Change{}, fmt.Errorf("members cannot leave their vote to the chair in %s", args[0])
	}
	names := count.MotionOptions()
	at := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, args[1]) })
	if at < 0 {
		return officer.Change{}, cli.Usagef("a direction is for, against or abstain, not %.40q", args[1])
	}
	earlier, err := id.Board.AllEntries(ctx, election.KindDirection)
	if err != nil {
		return officer.Change{}, err
	}
	for _, entry := range earlier {
		if given := entry.(*election.Direction); given.Contest == contest && given.Option != at+1 {
			return officer.Change{}, fmt.Errorf("the votes that are left to the chair in %s already count as %s, and that cannot be changed", args[0], names[given.Option-1])
		}
	}
	effect := fmt.Sprintf("Every vote that is left to the chair counts as %s in: %s.", names[at], id.Election.Contests[contest].Title)
	return officer.Change{
		Entry:  &election.Direction{Contest: contest, Option: at + 1},
		Effect: effect, Question: effect + "\nThis is public, and cannot be changed. Go on?",
	}, nil
}
