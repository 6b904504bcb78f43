package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup/join"
)

func newJournalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "journal", Short: "Look after the journal in which a club or a registrar stores what it confirms"}
	cmd.AddCommand(newJournalMoveCommand())
	return cmd
}

func newJournalMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move PLACE",
		Short: "Move the journal to another place, and end the old one",
		Long: "PLACE is local, a folder, or s3://BUCKET/PREFIX. Give this in a registrar's folder, or in or beside a club's, with the\n" +
			"backup attached, and the club or the registrar's services stopped. If it is cut short, give it again.",
		Example: "  hustings journal move /mnt/share/journals",
		Args:    cobra.ExactArgs(1),
	}
	var files node.Files
	cli.PartyFlags(cmd, &files)
	flags := cmd.Flags()
	data := rollFolderFlag(cmd)
	dir := flags.String("dir", "club", "a club's `folder`")
	backup := flags.String("backup", "", "a club's backup `folder`, which must learn the new place")
	// --store-is-gone ends the wait for a lost store, and is off since an old copy would then go on without facts that were confirmed.
	// Turn it on once the store has proved unrecoverable. See journal/club/one-journal-in-place-of-restores.md.
	gone := flags.Bool("store-is-gone", false, "begin a new journal from this folder, on your word that it is the latest")
	confirm := yesFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" {
			return cli.Usagef("name the place, which may be local")
		}
		if !flags.Changed("dir") && club.IsFolder(".") {
			*dir = "."
		}
		if flags.Changed("dir") || club.IsFolder(*dir) {
			say := sayer(cmd)
			return club.MoveJournals(cmd.Context(), club.Move{Dir: *dir, Backup: *backup, Place: args[0], StoreIsGone: *gone, Confirm: confirm, Say: say})
		}
		files = filesOfRole(files, election.Registrar)
		id, err := files.Load(election.Registrar)
		if err != nil {
			return cli.WithHint(err, "give this in a registrar's folder, or name a club's with --dir")
		}
		move := join.Move{Data: *data, Keys: files.KeyDir, ID: id, Place: args[0], StoreIsGone: *gone, Confirm: confirm, Warn: warner(cmd)}
		if err := join.MoveJournal(cmd.Context(), move); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The journal has moved. Start the registrar's services again.")
		return nil
	}
	return cmd
}
