package main

import (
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
	var j joinFlags
	j.add(cmd)
	j.Key = func(name string) (*partykey.Key, error) { return j.backup.keyWithBackup(cmd, setup.Files.KeyDir, name) }
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if j.Invitation, err = setup.ParseInvitation(strings.Join(args, "")); err != nil {
			return err
		}
		if (j.Invitation.Role == election.Registrar) != (j.members != "") {
			return cli.Usagef("a registrar, and no other party, gives its member list with --members")
		}
		if err := j.Check(); err != nil {
			return cli.WrongCall(err)
		}
		return j.run(cmd, func() error { return j.Run(cmd.Context()) })
	}
	return cmd
}

// joinFlags serves the commands that set up a party's folder: join and restore.
type joinFlags struct {
	join.Config
	backup  backupFlags
	list    importer
	members string
}

func (j *joinFlags) add(cmd *cobra.Command) {
	addressFlags(cmd, &j.Address)
	cli.FrontFlags(cmd, &j.Front)
	cli.PeerListenFlag(cmd, &j.PeerListen)
	j.backup.add(cmd)
	j.list.addFlags(cmd)
	cmd.Flags().StringVar(&j.members, "members", "", "a registrar's member list, a CSV or .xlsx `file`")
	cmd.Flags().StringVar(&j.Fingerprint, "fingerprint", "", "the `fingerprint` that you have heard from the others, in place of being asked for it")
	j.Confirm, j.Warn = yesFlag(cmd), warner(cmd)
}

func (j *joinFlags) run(cmd *cobra.Command, steps func() error) error {
	if j.members != "" {
		if err := j.list.read(cmd, j.members); err != nil {
			return err
		} else if err := j.list.list.Err(); err != nil && !j.list.SkipProblems {
			return cli.WithHint(err, "correct the list, or give --skip-problems")
		}
		j.Slots = j.list.Slots
		j.Import = func(book *registrar.Book, slots []byte) error {
			j.list.Slots = slots
			_, err := j.list.into(cmd, book)
			return err
		}
	}
	j.Backup, j.Options = j.backup.path, func(role election.Role) map[string]string { return nodeOptions(cmd, role) }
	j.Out, j.Messages, j.ReadLine = cmd.OutOrStdout(), cmd.ErrOrStderr(), newLineReader(cmd.InOrStdin()).read
	err := steps()
	if err != nil && cmd.Context().Err() != nil {
		return cli.WithHint(errors.New("interrupted"), "give the same command again, and it goes on where it stopped")
	}
	return err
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
