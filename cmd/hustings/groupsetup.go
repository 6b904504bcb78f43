package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/journal"
)

func newGroupJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITATION --backup FILE --journal PLACE",
		Short: "Join a charter, with the secretary's invitation",
		Long: "In an empty folder, makes the group's key, its backup and its journal, hands in the cards, and waits for the charter. It shows\n" +
			"that, and reads from standard input the fingerprint that you have heard from the others. If it stops, give it again.\n" +
			"To join a later charter, give it in the same folder, with the same backup. The server can stay running.",
		Args: cobra.MinimumNArgs(1),
	}
	var backup backupFlags
	backup.add(cmd)
	place := cmd.Flags().String("journal", "", journal.PlaceUsage+"; no election can be counted if a mixer's is lost with its machine")
	cli.Require(cmd, "journal")
	j := founding.Joiner{Key: func(name string) (*partykey.Key, error) { return backup.keyWithBackup(cmd, name) }}
	cmd.Flags().StringVar(&j.Fingerprint, "fingerprint", "", "the `fingerprint` that you have heard from the others, in place of being asked for it")
	j.Confirm = yesFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if j.Invitations, err = setup.ParseInvitation(strings.Join(args, "")); err != nil {
			return err
		}
		if j.Place, err = registrar.ParsePlace(*place); err != nil {
			return cli.WrongCall(err)
		}
		if j.Place.Local || j.Place.CheckApartFrom(".") != nil {
			warner(cmd)(fmt.Errorf("the journal in %s would be lost with this machine, and cannot be moved later: if other storage should be mounted there, mount it and join in an empty folder", j.Place))
		}
		j.Backup = backup.path
		j.Out, j.Messages, j.ReadLine = cmd.OutOrStdout(), cmd.ErrOrStderr(), prompt.Lines(cmd.InOrStdin())
		if err := j.Run(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintf(j.Messages, "The group has joined. Keep %s and %s together, off this machine.\n", backup.path, backup.path+ledger.BackupSuffix)
		if j.Invitations[0].Role == election.Registrar {
			fmt.Fprintln(j.Messages, "A registrar needs its member list, from 'hustings group import'.")
		}
		fmt.Fprintln(j.Messages, "Leave 'hustings group' running in this folder.")
		return nil
	}
	return cmd
}

func newGroupRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --backup FILE",
		Short: "Rebuild a group's folder from its backup and its journal",
		Long:  "Give this in an empty folder, on a machine to which the group's addresses lead. The group's earlier folder then stops for good.",
		Args:  cobra.NoArgs,
	}
	var backup backupFlags
	backup.add(cmd)
	named := cmd.Flags().String("journal", "", "the journal's `place`, if its path or credentials have changed since the group joined")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var place *journal.Place
		if *named != "" {
			parsed, err := registrar.ParsePlace(*named)
			if err != nil {
				return cli.WrongCall(err)
			}
			place = &parsed
		}
		key, err := partykey.ReadBackup(backup.path, setup.Files.KeyDir, backup.secret.reader(cmd))
		if err != nil {
			return err
		}
		l, err := ledger.Restore(cmd.Context(), ".", key, backup.path, place)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "This folder is now that of %s, under the charter %s. Run 'hustings group' here.\n", key.Card().Name, l.State().Charter().Fingerprint())
		}
		return err
	}
	return cmd
}

func newGroupImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Replace a registrar's standing member list",
		Long:  "Each later call takes its electorate from this list, which every registrar must have alike. Rolls that are already made stay as they are.",
	}
	var im importer
	listFlags(cmd, &im.reading)
	skipFlag(cmd, &im.reading)
	return inGroup(cmd, cobra.ExactArgs(1), func(l *ledger.Ledger, args []string) error {
		return im.replaceStanding(cmd, l, args[0], columnAsker(cmd))
	})
}

// replaceStanding makes a file the group's standing list.
func (im *importer) replaceStanding(cmd *cobra.Command, l *ledger.Ledger, path string, ask func(members.Question) (members.Answer, error)) (err error) {
	if im.reading.Answers, err = enrol.Answers(cmd.Context(), l, path, im.reading); err != nil {
		return err
	}
	im.reading.Ask = ask
	list, err := members.ReadFile(path, im.reading)
	if err != nil {
		return err
	}
	defer list.Drop()
	fmt.Fprint(cmd.ErrOrStderr(), list.Describe(someWarnings))
	if err := enrol.Store(cmd.Context(), l, path, list, im.reading); err != nil {
		return err
	}
	for _, problem := range list.Problems.Grouped() {
		fmt.Fprintln(cmd.ErrOrStderr(), "skipped:", problem)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "The standing list has %d members.\n", list.Len())
	return nil
}
