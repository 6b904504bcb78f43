package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/helpdesk"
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
	asJSON := cli.JSONFlag(cmd, "the history of --member")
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
	h, err := helpdesk.New(book).History(cmd.Context(), id)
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

func newRollEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Destroy the map from slots to members, once the time for disputes has passed",
		Long: "Overwrites and deletes the members and the record of what was sent, here and in the journal. Afterwards this registrar cannot\n" +
			"show who claimed a credential. It needs the result on the board, or in the record given.",
	}
	dir, confirm, published := rollFolderFlag(cmd), yesFlag(cmd), recordFlag(cmd)
	return onBoard(cmd, election.Registrar, 2*time.Minute, func(ctx context.Context, p party) error {
		log := published(p.Election)
		err := registrar.Erase(ctx, *dir, p.files.KeyDir, p.Identity, log, func() error {
			return confirm("Nobody will be able to look up a member's claim again. Has the time for disputes passed?")
		})
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The map from slots to members is erased from %s and from the journal.\n"+
				"Also destroy the folder's copies, slot files, letters, mail-merge files and sent mail, and ask the other registrars to erase theirs.\n", *dir)
			join.EraseBesideBackups(p.Identity, warner(cmd))
			if log == nil {
				reportErased(cmd, p.Identity)
			}
		}
		return err
	})
}
