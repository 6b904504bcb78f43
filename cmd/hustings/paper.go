package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

func newPaperCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "paper",
		Short: "Put paper ballots on the record, as a registrar",
		Long: "After the close, each registrar in turn marks the envelopes. Clerks then open those that count, and key their papers.\n" +
			"Each registrar attests the papers, and the last one's command publishes them. The result follows.",
	}
	cmd.AddCommand(newPaperMarkCommand(), newPaperKeyedCommand(), newPaperAttestCommand())
	return cmd
}

func newPaperMarkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mark [ENVELOPES] --out FILE",
		Short: "Check the returned envelopes, and mark their members on the log",
		Long: "This takes the envelopes that clerks have recorded at this registrar's desk, and all that it has checked before. ENVELOPES adds a\n" +
			"bureau's file, or the one from the registrar before. Once every registrar has had it, the file says which envelopes to open.\n" +
			"The last registrar is asked how many numbered envelopes there are, so have them counted by hand first.",
		Args: cobra.MaximumNArgs(1),
	}
	out := cmd.Flags().String("out", "", "the CSV `file` to write, with this registrar's checks added")
	cli.Require(cmd, "out")
	counted := cmd.Flags().String("counted", "", "the `number` of envelopes by a hand count, at every desk and bureau together; with --yes, it is needed only after a restore without a journal")
	decide, confirm := decisionFlags(cmd), yesFlag(cmd)
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, args []string) error {
		e := book.Identity().Election
		filed, err := readEnvelopes(e, args)
		if err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		marking, err := postal.New(book).CheckEnvelopes(ctx, filed)
		if errors.Is(err, postal.ErrUndecidedPapers) {
			if err := decide(ctx, book); err != nil {
				return err
			}
			marking, err = postal.New(book).CheckEnvelopes(ctx, filed)
		}
		if err != nil {
			return err
		}
		if err := checkHandCount(cmd, book, *counted, marking); err != nil {
			return err
		}
		for _, name := range marking.Overtaken {
			book.Warn(fmt.Errorf("envelope %s was opened before its return code was cancelled, so its paper counts", name))
		}
		accepted, refused := marking.Findings()
		fmt.Fprintf(cmd.ErrOrStderr(), "Envelopes: %d. Members with one that this registrar accepts: %d.\n", len(marking.Envelopes), accepted)
		for _, reason := range slices.Sorted(maps.Keys(refused)) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Refused, since %s: %d.\n", reason, refused[reason])
		}
		if err := confirm("A mark is public, and cannot be taken back. Go on?"); err != nil {
			return err
		}
		ctx, cancel = startWait(cmd)
		defer cancel()
		marking, err = postal.New(book).MarkEnvelopes(ctx, filed)
		if err != nil {
			return err
		}
		// The file follows the marks, so that it tells nobody to open an envelope which the log lacks.
		if err := durable.WriteStream(*out, 0o600, func(w io.Writer) error { return paper.WriteEnvelopes(w, e, marking.Envelopes) }); err != nil {
			return err
		}
		adviseOnEnvelopes(cmd.ErrOrStderr(), *out, marking)
		return nil
	})
}

func readEnvelopes(e *election.Election, args []string) ([]paper.Envelope, error) {
	if !e.TakesPaper() {
		return nil, paper.ErrNoPaper
	}
	if len(args) == 0 {
		return nil, nil
	}
	data, err := record.ReadFile(args[0], paper.MaxFileSize)
	if err != nil {
		return nil, err
	}
	envelopes, err := paper.ReadEnvelopes(e, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", args[0], err)
	}
	return envelopes, nil
}

// checkHandCount compares a registrar's total with the envelopes themselves, before it is shown.
// Nothing else can reveal a bureau's file that nobody was given.
func checkHandCount(cmd *cobra.Command, book *registrar.Book, typed string, marking *paper.Marking) (err error) {
	loss := book.CheckCounted()
	if loss != nil && !errors.Is(loss, registrar.ErrNeedsHandCount) {
		return loss
	}
	mayAsk := cmd.Flag("yes").Value.String() != "true" && atTerminal(cmd)
	isDue := marking.IsLast() || len(marking.Envelopes) == 0
	if typed == "" && (!mayAsk || !isDue) {
		return loss
	}
	if typed == "" {
		fmt.Fprint(cmd.ErrOrStderr(), "Have the numbered envelopes counted by hand, at every desk and bureau, with any that are open or set aside. How many are there? ")
		typed, err = prompt.Lines(cmd.InOrStdin())(cmd.Context())
		if err != nil {
			return err
		}
	}
	if err := compareHandCount(typed, marking); err != nil {
		return err
	}
	return book.NoteHandCount()
}

func compareHandCount(typed string, marking *paper.Marking) error {
	counted, err := strconv.Atoi(typed)
	switch known := len(marking.Envelopes); {
	case err != nil:
		return fmt.Errorf("give the number of envelopes in digits alone, and not as %.40q", typed)
	case counted > known:
		return fmt.Errorf("%d envelopes were counted by hand, and the registrars know of only %d: add the rows of every bureau's file to the file that you give. "+
			"If another registrar's desk has the others, leave them out, or let it mark first. Otherwise a desk has lost records, so have its clerks scan its envelopes again: it numbers those that it lacks. Leave out of the count any that it now tells them to set aside", counted, known)
	case counted < known:
		return fmt.Errorf("only %d envelopes were counted by hand, and the registrars know of %d: look for the others. "+
			"If they cannot be found, give %[2]d, and count any that should be opened under --missing when you sign", counted, known)
	}
	return nil
}

func adviseOnEnvelopes(out io.Writer, file string, marking *paper.Marking) {
	total, open := len(marking.Envelopes), marking.Count(paper.Open)
	fmt.Fprintf(out, "%s has %s, and one that it lacks is not counted.\n", file, count.Plural(total, "envelope"))
	if marking.Count(paper.Wait) > 0 {
		fmt.Fprintf(out, "Open no inner envelope yet. Give %s to the next registrar, who runs 'hustings paper mark' on it.\n", file)
		return
	}
	fmt.Fprintf(out, "Envelopes to open: %d. To set aside unopened: %d. The column 'action' of %s says which.\n", open, total-open, file)
}

func newPaperKeyedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keyed --out FILE", Short: "Write the papers that clerks have keyed at the desk"}
	out := cmd.Flags().String("out", "", "the CSV `file` to write")
	cli.Require(cmd, "out")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		papers, err := postal.New(book).KeyedPapers()
		if err != nil {
			return err
		}
		if err := durable.WriteStream(*out, 0o600, func(w io.Writer) error { return paper.WritePapers(w, book.Identity().Election, papers) }); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Papers written: %d. Give %s to every registrar, for 'hustings paper attest', and then to the officer.\n", len(papers), *out)
		return nil
	})
}
