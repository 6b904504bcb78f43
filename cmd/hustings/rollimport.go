package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/club"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/setup/join"
	"hustings/internal/util/journal"
)

func newRollImportCommand() *cobra.Command {
	var im importer
	cmd := &cobra.Command{
		Use:   "import FILE.csv",
		Short: "Make the roll equal to a list of the whole membership",
		Long: "Shows how the list differs from the roll, and applies that once you confirm it. New ids get random slots, missing\n" +
			"ids are struck, and a code is replaced if the name or address to which it went has changed.\n" +
			"Outside a club, new members reach the board with 'hustings roll publish'.",
		Args: cobra.ExactArgs(1),
	}
	im.addFlags(cmd)
	cmd.Flags().String("journal", "", "for the first import, "+journal.PlaceUsage+" (default: local)")
	confirm := yesFlag(cmd)
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, args []string) error {
		im.reading.Scratch, im.path = book.Dir(), args[0]
		if err := im.readSlots(); err != nil {
			return err
		}
		im.Approve = func(d *importing.Difference) error {
			if d.Earlier == 0 || !d.Changes() {
				return nil
			}
			return confirm("Change the roll?")
		}
		_, hadJournal := book.Locator()
		d, err := im.into(cmd.Context(), cmd, book, im.ImportOptions)
		if err != nil {
			return err
		}
		im.list.Drop()
		if !hadJournal {
			join.TellOfNewJournal(book)
		}
		err = finishInClub(cmd, book)
		if err != nil {
			return err
		}
		if d.Slots > book.Owned() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Next, once the officer has started the election, run 'hustings roll publish'.")
			if im.Slots == nil && len(book.Identity().Election.Registrars) > 1 {
				fmt.Fprintln(cmd.ErrOrStderr(), "The other registrars need your slot file, from 'hustings roll slots'. Publish only when each has imported it, which compares the lists.")
			}
		}
		if d.Earlier == 0 || book.Owned() == 0 {
			return nil
		}
		return settle(cmd, book)
	})
}

// finishInClub takes the remaining steps of a change to a published roll, if the officer's key is beside the registrar's.
func finishInClub(cmd *cobra.Command, book *registrar.Book) error {
	asOfficer, err := club.Party(election.Officer, book.Identity(), cmd.Flag("keys").Value.String())
	if err != nil || asOfficer == nil || book.Owned() == 0 {
		return err
	}
	ctx, cancel := startWait(cmd)
	defer cancel()
	return club.ChangeRoll(ctx, book, asOfficer, sayer(cmd))
}

// settle posts the strikes and replacements that a book owes, and says what is left to do.
func settle(cmd *cobra.Command, book *registrar.Book) error {
	ctx, cancel := startWait(cmd)
	defer cancel()
	if err := book.Settle(ctx); err != nil {
		return cli.WithHint(err, "the folder has the change, and no new code goes out until the board has it too")
	}
	adviseOnBook(cmd, book)
	return nil
}

func newRollCorrectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "correct FILE.csv",
		Short: "Correct the names and addresses of some members",
		Long: "The file has the ids of those members and the columns to change, or is the output of 'hustings roll list'.\n" +
			"It adds and strikes nobody. A code that may have gone to an earlier name or address is replaced.",
		Args: cobra.ExactArgs(1),
	}
	reading := members.Options{Corrections: true}
	listFlags(cmd, &reading)
	decide, confirm := numberFlags(cmd, "replace"), yesFlag(cmd)
	papers := papersFlag(cmd)
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, args []string) error {
		reading.Scratch, reading.Constituencies = book.Dir(), book.Identity().Election.ConstituencyColumns
		list, err := members.ReadFile(args[0], reading)
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.ErrOrStderr(), list.Describe(someWarnings))
		d, err := importing.New(book).CorrectAll(cmd.Context(), list, importing.Confirmer{Show: shower(cmd.ErrOrStderr()), Decide: decide, Papers: papers(), Approve: func(d *importing.Difference) error {
			if !d.Changes() {
				return nil
			}
			return confirm("Make these corrections?")
		}})
		if err != nil {
			return cli.WithHint(err, "nothing was corrected")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Members corrected: %d.\n", d.Changed)
		if book.Owned() == 0 {
			return nil
		}
		return settle(cmd, book)
	})
}

// importer reads a member list, and imports it into a book.
type importer struct {
	importing.ImportOptions
	path, slotFile string
	reading        members.Options
	list           *members.List
	papers         func() importing.PaperChoice
}

func (im *importer) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&im.slotFile, "slots", "", "the first registrar's slot `file`, if it was handed over")
	// --trust-slots restores a roll from an early slot file, and is off since another draw would mail members one another's codes. Turn it on only
	// if that file's draw is known to be the published one. See journal/registrar/bugs/slot-file-of-another-draw.md.
	cmd.Flags().BoolVar(&im.TrustSlots, "trust-slots", false, "vouch that a slot file which was written before the roll was published has the published order; if not, members get one another's codes")
	im.Decide = numberFlags(cmd, "strike", "replace", "readmit", "claimed", "undo", "differ", "namesakes")
	im.papers = papersFlag(cmd)
	listFlags(cmd, &im.reading)
	skipFlag(cmd, &im.reading)
}

func papersFlag(cmd *cobra.Command) func() importing.PaperChoice {
	// --keep-papers saves the votes that are in the post, and is off since a stranger at a wrong address could vote. Turn it on if
	// the old details were the members' own, as when postcodes are added. See journal/paper/bugs/postcode-cancels-an-envelope.md.
	keeps := cmd.Flags().Bool("keep-papers", false, "vouch that the ballot papers which went to the old names and addresses have reached their members, so that they still count")
	return func() importing.PaperChoice {
		if *keeps {
			return importing.KeepPapers
		}
		return ""
	}
}

func (im *importer) readSlots() (err error) {
	if im.slotFile != "" {
		im.Slots, err = importing.SlotsAt(im.slotFile)
	}
	return err
}

// read reads the list with the answers of earlier imports, and asks any further questions.
func (im *importer) read(cmd *cobra.Command, answers []members.Answer) (err error) {
	im.reading.Answers, im.reading.Ask = answers, columnAsker(cmd)
	if im.list, err = members.ReadFile(im.path, im.reading); err == nil {
		fmt.Fprint(cmd.ErrOrStderr(), im.list.Describe(someWarnings))
	}
	return err
}

// into imports the list with the slot file and the approval that o gives, and says what that did. It reads the list if need be.
func (im *importer) into(ctx context.Context, cmd *cobra.Command, book *registrar.Book, o importing.ImportOptions) (*importing.Difference, error) {
	if columns := book.Identity().Election.ConstituencyColumns; im.list == nil || !slices.Equal(columns, im.reading.Constituencies) {
		answers, err := importing.New(book).Answers()
		if err != nil {
			return nil, err
		}
		if im.list != nil {
			answers = im.list.Answers()
			im.list.Drop()
		}
		im.reading.Constituencies = columns
		if err := im.read(cmd, answers); err != nil {
			return nil, err
		}
	}
	lift := limitRollMemory()
	defer lift()
	o.TrustSlots = im.TrustSlots
	o.SkipProblems = im.reading.Lenient
	o.Decide = im.Decide
	o.Papers = im.papers()
	o.Show = func(d *importing.Difference) {
		for _, problem := range im.list.Problems.Grouped() {
			fmt.Fprintln(cmd.ErrOrStderr(), "skipped:", problem)
		}
		shower(cmd.ErrOrStderr())(d)
	}
	d, err := importing.New(book).Import(ctx, im.list, o)
	if err != nil {
		return nil, cli.WithHint(err, "nothing was imported")
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Members added: %d. Updated: %d. Already there: %d.\n", d.Added+d.Readmit, d.Changed, d.Unchanged)
	return d, nil
}

// shower returns a function that prints the whole of a difference.
func shower(out io.Writer) func(*importing.Difference) {
	return func(d *importing.Difference) {
		w := bufio.NewWriter(out)
		for line := range d.Lines() {
			fmt.Fprintln(w, record.Printable(line))
		}
		_ = w.Flush() // There is nowhere else to report to.
	}
}

// numberFlags adds a flag for each of some decisions, and returns a function that fails unless a person has given each number,
// by its flag or at a terminal. --yes gives none, so that a script which knows nothing of them cannot make such a change.
func numberFlags(cmd *cobra.Command, names ...string) func([]importing.Decision) error {
	given := map[string]*int{}
	for _, d := range (importing.Counts{}).AllDecisions() {
		if slices.Contains(names, d.Flag) {
			given[d.Flag] = cmd.Flags().Int(d.Flag, 0, "confirm the `number` of "+d.Counted)
		}
	}
	return func(decisions []importing.Decision) error {
		open := slices.DeleteFunc(slices.Clone(decisions), func(d importing.Decision) bool { return given[d.Flag] != nil && *given[d.Flag] == d.Number })
		unasked, err := cmd.Flags().GetBool("yes")
		if err != nil || len(open) == 0 {
			return err
		}
		if unasked || !atTerminal(cmd) {
			return importing.Undecided(open)
		}
		read := prompt.Lines(cmd.InOrStdin())
		for _, d := range open {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s\nTo confirm that, type the number: ", d)
			answer, err := read(cmd.Context())
			if err != nil {
				return err
			}
			if answer != strconv.Itoa(d.Number) {
				return fmt.Errorf("stopped, since the answer was not %d", d.Number)
			}
		}
		return nil
	}
}
