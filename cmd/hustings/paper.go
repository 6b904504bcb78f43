package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
	"hustings/internal/util/zone"
)

func newPaperCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "paper",
		Short: "Put paper ballots on the record, as a registrar",
		Long: "After the close, each registrar in turn marks the envelopes. Clerks then open those that count, and key their papers.\n" +
			"Each registrar attests the papers, and the officer publishes them with 'hustings officer papers'. The result follows.",
	}
	cmd.AddCommand(newPaperMarkCommand(), newPaperKeyedCommand(), newPaperAttestCommand(), newPaperNumberedCommand(), newPaperWriteOffCommand(), newPaperDecideCommand())
	return cmd
}

func newPaperMarkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mark [ENVELOPES] --out FILE",
		Short: "Check the returned envelopes, and mark their members on the log",
		Long: "Without ENVELOPES, this takes the envelopes that clerks have recorded at this registrar's desk. Otherwise it takes a\n" +
			"bureau's file, or the one from the registrar before. Once every registrar has had it, the file says which envelopes to open.",
		Args: cobra.MaximumNArgs(1),
	}
	out := cmd.Flags().String("out", "", "the CSV `file` to write, with this registrar's checks added")
	cli.Require(cmd, "out")
	confirm := yesFlag(cmd)
	waitFlag(cmd, rollWait)
	return withBook(cmd, func(book *registrar.Book, args []string) error {
		e := book.Identity().Election
		envelopes, err := readEnvelopes(book, args)
		if err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		marking, err := book.CheckEnvelopes(ctx, envelopes)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Envelopes: %d. Members with one that this registrar accepts: %d.\n", len(envelopes), marking.Accepted)
		for _, reason := range slices.Sorted(maps.Keys(marking.Refused)) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Refused, since %s: %d.\n", reason, marking.Refused[reason])
		}
		if err := confirm("A mark is public, and cannot be taken back. Go on?"); err != nil {
			return err
		}
		ctx, cancel = startWait(cmd)
		defer cancel()
		if err := marking.Post(ctx); err != nil {
			return err
		}
		// The file follows the marks, so that it tells nobody to open an envelope which the log lacks.
		if err := durable.WriteStream(*out, 0o600, func(w io.Writer) error { return paper.WriteEnvelopes(w, e, envelopes) }); err != nil {
			return err
		}
		adviseOnEnvelopes(cmd.ErrOrStderr(), *out, paper.Actions(e, envelopes))
		return nil
	})
}

func readEnvelopes(book *registrar.Book, args []string) ([]paper.Envelope, error) {
	e := book.Identity().Election
	if !e.TakesPaper() {
		return nil, paper.ErrNoPaper
	}
	recorded, err := book.Envelopes()
	if err != nil || len(args) == 0 {
		return recorded, err
	}
	data, err := record.ReadFile(args[0], paper.MaxFileSize)
	if err != nil {
		return nil, err
	}
	envelopes, err := paper.ReadEnvelopes(e, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", args[0], err)
	}
	return paper.WithRecorded(e, envelopes, recorded, book.Identity().Self), nil
}

func adviseOnEnvelopes(out io.Writer, file string, actions []paper.Action) {
	counts := map[paper.Action]int{}
	for _, action := range actions {
		counts[action]++
	}
	fmt.Fprintf(out, "Count the numbered envelopes. %s has %d, and one that it lacks is not counted.\n", file, len(actions))
	if counts[paper.Wait] > 0 {
		fmt.Fprintf(out, "Open no inner envelope yet. Give %s to the next registrar, who runs 'hustings paper mark' on it.\n", file)
		return
	}
	fmt.Fprintf(out, "Envelopes to open: %d. To set aside unopened: %d. The column 'action' of %s says which.\n", counts[paper.Open], len(actions)-counts[paper.Open], file)
}

func newPaperKeyedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keyed --out FILE", Short: "Write the papers that clerks have keyed at the desk"}
	out := cmd.Flags().String("out", "", "the CSV `file` to write")
	cli.Require(cmd, "out")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		papers, err := book.KeyedPapers()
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

const paperFilesHelp = "Each of PAPERS is a CSV file, or CONTEST=FILE for a BLT file, or CONTEST/CLASS=FILE if the contest's votes have different weights."

// withReturn completes a command that reads all the papers, shows how they compare with the marks, and then signs for them.
func withReturn(cmd *cobra.Command, role election.Role, question string, sign func(context.Context, party, *paper.Return) error) *cobra.Command {
	// --none lets the count go on without papers, and is off so that forgotten files drop no votes. Turn it on if no envelope is to be opened. See journal/paper-ballots.md.
	none := cmd.Flags().Bool("none", false, "say that there are no papers at all")
	missing := cmd.Flags().Int("missing", 0, "the `number` of marked envelopes that were found to hold no paper")
	confirm := yesFlag(cmd)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *none != (len(args) == 0) {
			return errors.New("give the files that hold the papers, or else --none")
		}
		return nil
	}
	return onBoard(cmd, role, rollWait, func(ctx context.Context, p party) error {
		batch := paper.NewBatch(p.Election)
		batch.Missing = *missing
		for _, arg := range cmd.Flags().Args() {
			if err := addPapers(batch, p.Election, arg); err != nil {
				return fmt.Errorf("%s: %w", arg, err)
			}
		}
		papers, err := paper.NewReturn(ctx, p.Identity, batch)
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.ErrOrStderr(), papers.Account)
		if err := confirm(question); err != nil {
			return err
		}
		if p.Election.HeldUntil != 0 {
			papers, err = awaitMeeting(cmd, p, batch)
		}
		if err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		return sign(ctx, p, papers)
	})
}

// awaitMeeting waits until a held result is due, and checks the papers against the log again.
// An attestation must wait too: it names the papers by a hash, and the totals of a short ballot can be guessed from that.
func awaitMeeting(cmd *cobra.Command, p party, batch *paper.Batch) (*paper.Return, error) {
	isHeld := func() bool { return time.Now().Unix() < p.Election.HeldUntil }
	if isHeld() {
		fmt.Fprintf(cmd.ErrOrStderr(), "The result is held, so nothing is signed before %s. Leave this running, or stop it and give it again then.\n",
			officer.FormatTime(p.Election.HeldUntil, zone.Location(p.Election.TimeZone)))
	}
	for isHeld() { // One long sleep would not count the time for which a laptop is shut.
		if !wait.Sleep(cmd.Context(), time.Second) {
			return nil, context.Cause(cmd.Context())
		}
	}
	ctx, cancel := startWait(cmd)
	defer cancel()
	return paper.NewReturn(ctx, p.Identity, batch)
}

func addPapers(batch *paper.Batch, e *election.Election, arg string) error {
	place, path, isBLT := strings.Cut(arg, "=")
	if !isBLT && strings.HasSuffix(strings.ToLower(arg), ".blt") {
		return errors.New("name the contest of a BLT file, as CONTEST=FILE")
	}
	if !isBLT {
		path = arg
	}
	data, err := record.ReadFile(path, paper.MaxFileSize)
	if err != nil {
		return err
	}
	if !isBLT {
		return batch.AddCSV(data)
	}
	id, class, _ := strings.Cut(place, "/")
	contest, err := officer.ContestIndex(e.Contests, id)
	if err != nil {
		return err
	}
	return batch.AddBLT(contest, class, data)
}

func newPaperAttestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attest PAPERS...",
		Short: "Sign for the papers of the marked envelopes",
		Long:  paperFilesHelp + "\nUntil the officer has published them, running this again replaces what you signed for.\nIf the result is held, it waits for that time.",
	}
	const question = "Do you attest that these are all the papers of the marked envelopes, as members marked them?"
	return withReturn(cmd, election.Registrar, question, func(ctx context.Context, p party, papers *paper.Return) error {
		err := papers.Attest(ctx, p.Identity)
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "Attested. Once every registrar has, the officer runs 'hustings officer papers' on the same files.")
		}
		return err
	})
}

func newOfficerPapersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "papers PAPERS...",
		Short:   "Publish the paper ballots that every registrar has attested",
		Long:    paperFilesHelp + "\nNo online ballot is decrypted before this. If the result is held, it waits for that time. In a club, it attests the papers too.",
		Example: "  hustings officer papers papers.csv\n  hustings officer papers board=board.blt motions.csv",
	}
	const question = "The papers become public, and no paper can be added or changed afterwards. Publish them?"
	return withReturn(cmd, election.Officer, question, func(ctx context.Context, p party, papers *paper.Return) error {
		clubsRegistrar, err := club.Party(election.Registrar, p.Identity, p.files.KeyDir)
		if err == nil && clubsRegistrar != nil {
			err = papers.Attest(ctx, clubsRegistrar)
		}
		if err == nil && p.Election.HeldUntil != 0 { // The registrars' commands have waited for the same moment.
			err = papers.AwaitAttestations(ctx, p.Identity, func(registrar election.Party) {
				fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for %s to run 'hustings paper attest' on the same files.\n", registrar)
			})
		}
		if err != nil {
			return err
		}
		if err := papers.Publish(ctx, p.Identity); err != nil {
			return cli.WithHint(err, "every registrar must first run 'hustings paper attest' on the same files; this command can be repeated")
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The papers are on the record. The count follows by itself.")
		return nil
	})
}
