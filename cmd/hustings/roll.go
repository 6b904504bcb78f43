package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup/join"
	"hustings/internal/util/durable"
)

// rollWait allows for the upload of millions of keys.
const rollWait = 10 * time.Minute

func newRollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roll",
		Short: "Import members, send their codes and keep the roll, as a registrar",
		Long: "A registrar checks and imports a member list, publishes the roll, and then sends the codes\n" +
			"by mail or letter. Every command can be repeated, and goes on where it stopped. Only reissue\n" +
			"and desk add act afresh each time, with a new code or password.",
		PersistentPreRun: func(*cobra.Command, []string) { limitRollMemory() },
	}
	cmd.AddCommand(
		newRollCheckCommand(), newRollImportCommand(), newRollCorrectCommand(), newRollSlotsCommand(), newRollPublishCommand(),
		newRollStrikeCommand(), newAgreeCommand(), newRollReissueCommand(), newRollStatusCommand(), newRollListCommand(),
		newRollSendCommand(), newRollRemindCommand(), newRollServeCommand(), newRollBouncesCommand(), newRollLettersCommand(), newRollExportCommand(), newRollDeskCommand(), newRollEraseCommand(),
	)
	return cmd
}

// limitRollMemory has the collector work harder, and not let the heap double, as a registrar's command nears 4 GiB.
// A process that goes on to serve another role must lift the limit.
func limitRollMemory() (lift func()) {
	before := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(3<<30, before))
	return func() { debug.SetMemoryLimit(before) }
}

// withBook makes cmd open the registrar's book, and run with it.
func withBook(cmd *cobra.Command, run func(*registrar.Book, []string) error) *cobra.Command {
	dir := rollFolderFlag(cmd)
	return asParty(cmd, election.Registrar, func(p party) error {
		if place := cmd.Flags().Lookup("journal"); place != nil && place.Changed {
			if err := join.BeginJournal(cmd.Context(), *dir, p.files.KeyDir, p.Identity, place.Value.String(), warner(cmd)); err != nil {
				return err
			}
		}
		book, err := openBook(cmd, *dir, p.files.KeyDir, p.Identity)
		if err != nil {
			return err
		}
		return errors.Join(run(book, cmd.Flags().Args()), book.Close())
	})
}

// openBook tells of the journal that an earlier release's folder is given.
func openBook(cmd *cobra.Command, dir, keyDir string, id *node.Identity) (*registrar.Book, error) {
	book, err := registrar.Open(dir, keyDir, id)
	if err != nil {
		return nil, err
	}
	book.Warn = warner(cmd)
	join.TellOfNewJournal(book)
	return book, nil
}

func rollFolderFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("data", "roll", "the registrar's private data `folder`")
}

func newRollSlotsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "slots --out FILE", Short: "Write the slot file that the other registrars import with"}
	path := cmd.Flags().String("out", "", "the `file` to write")
	cli.Require(cmd, "out")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		out := &fileInPlace{path: *path}
		if err := errors.Join(importing.New(book).WriteSlots(out), out.close()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %d slots to %s. Give it to the other registrars only: with it, the board shows who has voted.\n", book.Len(), *path)
		return nil
	})
}

// fileInPlace uses no temporary file, which a crash would leave hidden with the secret in it. An import refuses a part of a slot file.
// An earlier file stays until there is something to write.
type fileInPlace struct {
	path string
	file *os.File
}

func (f *fileInPlace) Write(data []byte) (n int, err error) {
	if f.file == nil {
		if err := durable.WriteFile(f.path, nil, 0o600); err != nil {
			return 0, err
		}
		f.file, err = durable.Open(f.path, os.O_WRONLY)
		if err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}

func (f *fileInPlace) close() error {
	if f.file == nil {
		return nil
	}
	return errors.Join(durable.Sync(f.file), f.file.Close())
}

func newRollPublishCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "publish", Short: "Put the public keys of the members' codes on the board"}
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		ctx, cancel := startWait(cmd)
		defer cancel()
		if err := book.Publish(ctx); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The board has this registrar's keys for all %d slots.\n", book.Len())
		join.BackUp(book)
		adviseOnBook(cmd, book)
		return nil
	})
}

func newRollStrikeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "strike ID...", Short: "Take members off the roll, unless they have claimed"}
	strike := func(book *registrar.Book, ctx context.Context, ids []string) (int, error) {
		n, err := book.Strike(ctx, ids)
		if n == 0 && err != nil {
			return 0, err
		}
		return n, errors.Join(err, finishInClub(cmd, book))
	}
	return withChange(cmd, strike, "Strike those who have not used their code off the roll? Their codes stop working for good.", reportStrikes)
}

// reportStrikes tells a strike from a request for one.
func reportStrikes(_ int, after []registrar.Standing) (text string) {
	count := map[registrar.State]int{}
	for _, m := range after {
		count[m.State]++
	}
	if n := count[registrar.Struck]; n > 0 {
		text += fmt.Sprintf("Members who are now struck off the roll: %d.\n", n)
	}
	if n := count[registrar.Striking] + count[registrar.Held]; n > 0 {
		text += fmt.Sprintf("Members whom this registrar has asked to strike: %d. They can vote until every registrar has asked, and the officer has run 'hustings officer amend'.\n", n)
	}
	if n := count[registrar.Claimed]; n > 0 {
		text += fmt.Sprintf("Members who claimed first, and keep their vote: %d.\n", n)
	}
	return text
}

func tellOfEarlierPapers(cmd *cobra.Command, book *registrar.Book) error {
	voided, err := book.FollowsLoss()
	if err != nil {
		return err
	}
	fate := "A ballot paper from an earlier letter still counts"
	if voided {
		fate += ", though 'hustings paper mark' may ask you about one that the lost machine made after the copy"
	}
	fmt.Fprintln(cmd.ErrOrStderr(), fate+". If someone else may have that letter, run this again with --cancel-paper.")
	return nil
}

func newRollReissueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "reissue ID...", Short: "Replace the code of members who have not used theirs"}
	// --cancel-paper keeps a thief's envelope from counting, and is off since the member's own may be in the post. Turn it on if a letter has gone astray.
	// See journal/paper/lost-paper-votes.md.
	cancelsPaper := cmd.Flags().Bool("cancel-paper", false, "also cancel the ballot papers of their earlier letters, which someone else may have")
	reissue := func(book *registrar.Book, ctx context.Context, ids []string) (int, error) {
		if *cancelsPaper {
			return postal.New(book).CancelPaper(ctx, ids)
		}
		n, err := book.Reissue(ctx, ids)
		if n > 0 && book.Identity().Election.TakesPaper() {
			err = errors.Join(err, tellOfEarlierPapers(cmd, book))
		}
		return n, err
	}
	return withChange(cmd, reissue, "Replace the codes of these members? Their present ones stop working.", func(n int, _ []registrar.Standing) string {
		return fmt.Sprintf("Codes replaced: %d. Send the new ones with 'hustings roll send' or 'hustings roll letters'.\n", n)
	})
}

// withChange makes cmd name the members whose ids it is given, ask the question, and change them.
// report is given the number that were changed, and the members as they then stand.
func withChange(cmd *cobra.Command, change func(*registrar.Book, context.Context, []string) (int, error), question string,
	report func(int, []registrar.Standing) string,
) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	confirm := yesFlag(cmd)
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, ids []string) error {
		if _, err := book.Published(cmd.Context()); err != nil { // This reads who has claimed.
			return err
		}
		found, err := book.Members(ids)
		if err != nil {
			return err
		}
		for _, m := range found {
			fmt.Fprintf(cmd.ErrOrStderr(), "Member %s: %s\n", m.ID, m.Describe())
			if m.State == registrar.Claimed {
				fmt.Fprintln(cmd.ErrOrStderr(), "  has used their code, and keeps that vote")
			} else if m.HasPosted {
				fmt.Fprintln(cmd.ErrOrStderr(), "  has posted an envelope")
			}
		}
		if err := confirm(question); err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		n, err := change(book, ctx, ids)
		if err != nil && n == 0 {
			return err
		}
		after, errAfter := book.Members(ids)
		fmt.Fprint(cmd.ErrOrStderr(), report(n, after))
		adviseOnBook(cmd, book)
		return errors.Join(err, errAfter)
	})
}

func newRollStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Count the members by what has become of their codes"}
	asJSON := cli.JSONFlag(cmd, "the counts")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		status, err := book.Status(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return cli.PrintJSON(cmd, status)
		}
		for _, state := range registrar.States {
			fmt.Fprintf(cmd.OutOrStdout(), "%-12s %9d\n", state, status.Members[state])
		}
		adviseOnRoll(cmd.ErrOrStderr(), status)
		return nil
	})
}

// adviseOnRoll says what it takes to reach the members who have no code yet.
func adviseOnRoll(out io.Writer, s registrar.Status) {
	if s.Ended {
		fmt.Fprintln(out, "The poll has closed or been stopped, so no more codes go out.")
		return
	}
	if s.NeedsConfirming {
		fmt.Fprintf(out, "No mailing can begin, since %v.\n", registrar.ErrNotVouched)
	}
	var steps []string
	if len(s.Behind) > 0 {
		steps = append(steps, "'hustings roll publish' by "+strings.Join(s.Behind, " and "))
	}
	if s.NeedsOfficer {
		steps = append(steps, "'hustings officer amend'")
	}
	for _, advice := range []struct {
		members int
		text    string
	}{
		{s.Members[registrar.Unpublished], "Waiting for " + strings.Join(steps, ", and then ")},
		{s.Members[registrar.Striking], "Able to vote until every registrar has asked to strike them, and the officer has run 'hustings officer amend'"},
		{s.Owed - s.Overtaken, "Strikes and replacements that the board does not show, and that take every registrar's 'hustings roll publish' with the same list, and after the approval 'hustings officer amend'"},
		{s.Overtaken, "Members who used their code before it was struck or replaced, so that you must import the list again and decide"},
		{s.Members[registrar.Held], "Held back, with no code, until then"},
		{s.Members[registrar.Waiting] - s.NeedLetters - s.InDoubt - s.CanSignIn, "Waiting for 'hustings roll send', or if mail cannot go, for 'hustings roll letters --all'"},
		{s.CanSignIn, "Able to get their code by signing in, while 'hustings roll serve' and 'hustings code-page' run"},
		{s.AskedAgain, "Members who have asked for their code again, and wait for 'hustings roll letters', or 'hustings roll export' if that wrote it before"},
		{s.AskedForMail, "Members who have asked for their code again, and wait for the mail of 'hustings roll serve' or 'hustings roll send'"},
		{s.InDoubt, "Waiting for you to confirm their addresses, which may be out of date (see 'hustings roll list --undelivered')"},
		{s.Disputed, "Published in different classes by the registrars, and able to vote once every registrar has imported a list with the same class and readmitted them (see 'hustings roll list --state struck')"},
		{s.NeedLetters, "Without an email address, and waiting for 'hustings roll letters'"},
		{s.Members[registrar.Failed], "Not reached by mail, and waiting for 'hustings roll letters' (see 'hustings roll list --undelivered')"},
		{s.Stranded, "Not reached by mail, and with no postal address for their letter, so hand it over or correct their addresses (see the reasons in 'hustings roll list')"},
	} {
		if advice.members > 0 {
			fmt.Fprintf(out, "%s: %d.\n", advice.text, advice.members)
		}
	}
}
