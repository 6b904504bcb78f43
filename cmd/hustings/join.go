package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
)

func init() { register(newJoinCommand) }

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITATION --backup FILE",
		Short: "Take part in an election, with the officer's invitation",
		Long: "In an empty folder, makes this party's key and backup, hands in its card, and waits for the manifest.\n" +
			"It shows the election, and reads from standard input the fingerprint that you have heard from the others.\n" +
			"It then runs the node, and does the party's remaining steps: a mixer shows its backup, a custodian\n" +
			"confirms its shares, and a registrar publishes the roll. If it stops, give the same command again.",
		Example: `  hustings join hustings-1/board/… --backup /media/stick/board.backup \
    --public https://board.north.example --peer board.north.example:7443 --acme
  hustings join hustings-1/registrar/… --backup /media/stick/registrar.backup --members members.csv`,
		Args: cobra.MinimumNArgs(1),
	}
	var (
		c      join.Config
		backup backupFlags
		list   importer
	)
	addressFlags(cmd, &c.Address)
	cli.FrontFlags(cmd, &c.Front)
	cli.PeerListenFlag(cmd, &c.PeerListen)
	backup.add(cmd)
	list.addFlags(cmd)
	members := cmd.Flags().String("members", "", "a registrar's member list, a CSV or .xlsx `file`")
	cmd.Flags().StringVar(&c.Fingerprint, "fingerprint", "", "the `fingerprint` that you have heard from the others, in place of typing it; --yes does not give it")
	c.Confirm, c.Warn = yesFlag(cmd), warner(cmd)
	c.Key = func(name string) (*partykey.Key, error) { return backup.keyWithBackup(cmd, setup.Files.KeyDir, name) }
	c.Import = func(book *registrar.Book, slots string) error {
		list.Slots = cmp.Or(slots, list.Slots)
		_, err := list.into(cmd, book)
		return err
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if c.Invitation, err = setup.ParseInvitation(strings.Join(args, "")); err != nil {
			return err
		}
		if (c.Invitation.Role == election.Registrar) != (*members != "") {
			return cli.Usagef("a registrar, and no other party, gives its member list with --members")
		}
		if err := c.Check(); err != nil {
			return cli.WrongCall(err)
		}
		if *members != "" {
			if err := list.read(cmd, *members); err != nil {
				return err
			} else if err := list.list.Err(); err != nil && !list.SkipProblems {
				return cli.WithHint(err, "correct the list, or give --skip-problems")
			}
		}
		c.Options = nodeOptions(cmd, c.Invitation.Role)
		c.Out, c.Messages, c.ReadLine = cmd.OutOrStdout(), cmd.ErrOrStderr(), newLineReader(cmd.InOrStdin()).read
		if err = c.Run(cmd.Context()); err != nil && cmd.Context().Err() != nil {
			return cli.WithHint(errors.New("interrupted"), "give the same command again, and it goes on where it stopped")
		}
		return err
	}
	return cmd
}

// nodeOptions returns the flags that cmd was given, and that a role's own command takes too.
func nodeOptions(cmd *cobra.Command, role election.Role) map[string]string {
	options := map[string]string{}
	cli.NodeCommand(role, "", nil).Flags().VisitAll(func(f *pflag.Flag) {
		if cmd.Flags().Changed(f.Name) {
			options[f.Name] = cmd.Flag(f.Name).Value.String()
		}
	})
	return options
}
