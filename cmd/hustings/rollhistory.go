package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/setup/join"
	"hustings/internal/util/sheet"
)

func newRollListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List members and what has become of their codes, as CSV, or give one member's history"}
	// --undelivered shortens the list, and is off so that nobody is hidden. Turn it on to see who still needs a code.
	undelivered := cmd.Flags().Bool("undelivered", false, "only the members whose code has not gone out")
	only := cmd.Flags().String("state", "", fmt.Sprintf("only the members in one `state`: %v", registrar.States))
	member := cmd.Flags().String("member", "", "give the history of the member with this `id`, and what to tell them")
	// --json gives stable fields, and is off since people read plain text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "with --member, print the history as JSON")
	cmd.MarkFlagsMutuallyExclusive("undelivered", "state", "member")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		switch {
		case cmd.Flags().Changed("member"):
			return printHistory(cmd, book, *member, *asJSON)
		case *asJSON:
			return cli.Usagef("--json needs --member")
		case *only != "" && !slices.Contains(registrar.States, registrar.State(*only)):
			return cli.Usagef("--state must be one of %v", registrar.States)
		}
		keep := func(s registrar.State) bool {
			return (!*undelivered || s.Undelivered()) && (*only == "" || *only == string(s))
		}
		rows := sheet.NewWriter(cmd.OutOrStdout(), members.ListingHeadings...)
		err := book.List(cmd.Context(), keep, func(s registrar.Standing) {
			rows.InertRow(s.ID, s.Name, s.Email, s.Address, string(s.State), s.Reason)
		})
		if err != nil {
			return err
		}
		return rows.Flush()
	})
}

func printHistory(cmd *cobra.Command, book *registrar.Book, id string, asJSON bool) error {
	h, err := book.History(cmd.Context(), id)
	if err != nil {
		return err
	}
	if asJSON {
		return cli.PrintJSON(cmd, h)
	}
	line := func(label, text string) {
		if text != "" {
			fmt.Fprintf(cmd.OutOrStdout(), "%-22s %s\n", label, text)
		}
	}
	if h.NoEmail {
		h.Email += " (wants no email)"
	}
	line("Member", h.ID)
	line("Name", h.Name)
	line("Email", h.Email)
	line("Address", strings.ReplaceAll(h.Address, "\n", ", "))
	line("Class", h.Class)
	line("Language", h.Language)
	line("State", string(h.State))
	for _, event := range h.Events {
		when := "Earlier"
		if !event.Time.IsZero() {
			when = event.Time.In(h.Zone).Format("2006-01-02 15:04 MST")
		}
		if event.Clerk != "" {
			event.What += " (" + event.Clerk + ")"
		}
		line(when, event.What)
	}
	line("Tell the member", h.Tell)
	line("What you can do", h.Do)
	return nil
}

func newRollAcceptCopyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-copy",
		Short: "Go on with a data folder that may lack its latest changes",
		Long: "The key folder counts the changes to the data folder, so that an old copy, or one that was damaged in a crash,\n" +
			"is refused. If you have no later copy, this makes the one at hand the latest. Run it after going back to a snapshot too.",
	}
	dir, confirm := rollFolderFlag(cmd), yesFlag(cmd)
	return asParty(cmd, election.Registrar, func(p party) error {
		accepted, err := registrar.AcceptCopy(*dir, p.files.KeyDir, p.Identity, func() error {
			return confirm("This folder may lack later lists, corrections and records of what was sent. Go on with it?")
		})
		if err == nil && !accepted {
			err = acceptSnapshot(*dir, p, confirm)
		}
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The copy is accepted. Before you send any code, import the latest list, make the later corrections again, and run 'hustings roll confirm'.")
		switch {
		case !p.Election.TakesPaper():
		case accepted:
			fmt.Fprintln(cmd.ErrOrStderr(), "The desk's page \"Envelopes\" asks for any that the copy lacks, and nothing can be marked without them. Clerks must also key again any paper that was keyed or mended later, and all of them if the key folder was lost.")
		default:
			fmt.Fprintln(cmd.ErrOrStderr(), "The copy may lack envelopes. Find the highest number that this desk has written on one, and give that, or 0, to 'hustings paper numbered'. Any papers must be keyed again.")
		}
		return nil
	})
}

// acceptSnapshot is for a copy that agrees with its key folder.
func acceptSnapshot(dir string, p party, confirm func(string) error) error {
	question := "May both have gone back together, as in a snapshot of the machine?"
	if p.Election.TakesPaper() {
		question = "If you go on, every paper must be keyed again. " + question
	}
	if err := confirm("This folder has every change that the key folder counts. " + question); err != nil {
		return err
	}
	book, err := registrar.Open(dir, p.files.KeyDir, p.Identity)
	if err != nil {
		return err
	}
	return errors.Join(book.NoteSnapshot(), book.Close())
}

func newRollConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "After a restore, say that the members' addresses are up to date again",
		Long: "A restored data folder may have an address that was since found to be a stranger's. So it sends codes only to\n" +
			"members whom you name, until you have imported the latest list, made the later corrections again, and run this.",
	}
	confirm := yesFlag(cmd)
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		needed, err := book.Confirm(func() error {
			if err := join.CheckCorrections(book); err != nil {
				return err
			}
			return confirm("Does this folder have the latest list and every correction, also those that clerks made?")
		})
		switch {
		case err != nil:
			return err
		case needed:
			fmt.Fprintln(cmd.ErrOrStderr(), "That is noted. Codes can go out again.")
		default:
			fmt.Fprintln(cmd.ErrOrStderr(), "There is nothing to confirm.")
		}
		return nil
	})
}

func newRollEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Destroy the map from slots to members, once the time for disputes has passed",
		Long: "Overwrites and deletes the members and the record of what was sent. Afterwards this folder cannot\n" +
			"show who claimed a credential. It needs the result on the board, or in the record given.",
	}
	dir, confirm, published := rollFolderFlag(cmd), yesFlag(cmd), recordFlag(cmd)
	return onBoard(cmd, election.Registrar, 2*time.Minute, func(ctx context.Context, p party) error {
		log := published(p.Election)
		err := registrar.Erase(ctx, *dir, p.files.KeyDir, p.Identity, log, func() error {
			return confirm("Nobody will be able to look up a member's claim again. Has the time for disputes passed?")
		})
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The map from slots to members is erased from %s.\n"+
				"Also destroy its backups, slot files, letters, mail-merge files and sent mail, and ask the other registrars to erase theirs.\n", *dir)
			if log == nil {
				reportErased(cmd, p.Identity)
			}
		}
		return err
	})
}
