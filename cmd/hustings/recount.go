package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
)

func newRecountCommand() *cobra.Command {
	var (
		options  audit.Options
		departed []int
		chosen   []int
		asJSON   bool
	)
	cmd := &cobra.Command{
		Use:   "recount DIR|URL CONTEST --without NUMBER",
		Short: "Verify a record, and recount a contest to fill a casual vacancy",
		Long: "Make every check of 'hustings verify', then count a contest again without a member who has left.\n" +
			"Those who still sit keep their seats. List every departure so far, in order, and anyone who runs\n" +
			"the same command gets the same replacement.",
		Example: "  hustings recount record board --without 3\n  hustings recount record board --without 3,7",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := runChecker(cmd, args[0], options)
			if err != nil {
				return err
			}
			index, err := officer.ContestIndex(report.Contests, args[1])
			if err != nil {
				return err
			}
			vacancies, sitting, err := report.RecountAfterTies(index, chosen, departed...)
			if errors.Is(err, count.ErrUnsettledTie) {
				return cli.WithHint(err, "say with --tie-won-by who took the undecided seats")
			}
			if err != nil {
				return err
			}
			if asJSON {
				return cli.PrintJSON(cmd, map[string]any{"election": report.Election, "contest": args[1], "vacancies": vacancies, "winners": sitting})
			}
			out, names := cmd.OutOrStdout(), report.Contests[index].OptionNames()
			fmt.Fprintf(out, "%s\nFingerprint  %s\n\n== %s\n%s\n", report.Title, report.Fingerprint, report.Contests[index].Title, report.Result.Contests[index].Outcome(names))
			for _, v := range vacancies {
				if err := writeVacancy(out, v, names); err != nil {
					return err
				}
				noteOtherContests(out, report, index, v.Replacement)
			}
			_, err = fmt.Fprintf(out, "\nNow sitting: %s\n", cmp.Or(count.ListNames(sitting, names), "nobody"))
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&departed, "without", nil, "the `numbers` of the candidates who have left, from 1, in the order of their leaving")
	flags.IntSliceVar(&chosen, "tie-won-by", nil, "the `numbers` of those who took the seats that declared ties left undecided, in the order of the ties")
	electionFlag(cmd, &options)
	// --json gives stable fields, and is off since people read plain text. Turn it on for a script.
	flags.BoolVar(&asJSON, "json", false, "print the recounts as one JSON object")
	cli.InsecureFlag(cmd, &options.AllowInsecure)
	cli.Require(cmd, "without")
	return cmd
}

func writeVacancy(out io.Writer, v count.Vacancy, names []string) error {
	fmt.Fprintf(out, "\n== Without %s\n", names[v.Departed-1])
	if v.Recount == nil {
		_, err := fmt.Fprintln(out, "They held no seat, so nothing changes. They take no part in any later recount.")
		return err
	}
	if len(v.Protected) > 0 {
		fmt.Fprintf(out, "Protected, and never excluded: %s\n", count.ListNames(v.Protected, names))
	}
	if err := v.Recount.WriteReport(out, names, true); err != nil {
		return err
	}
	outcome := "No candidate is left, so the seat stays empty."
	switch added := len(v.Recount.Winners) - len(v.Protected); {
	case v.Replacement != 0:
		outcome = fmt.Sprintf("%s takes the seat of %s.", names[v.Replacement-1], names[v.Departed-1])
	case v.Recount.Undecided > 0:
		outcome = "The seat is undecided."
	case added > 0:
		outcome = "That ends the tie."
	case v.Recount.Reopened > 0:
		outcome = "No candidate wins the seat, so it stays empty."
	}
	_, err := fmt.Fprintln(out, outcome)
	return err
}

// noteOtherContests warns if a replacement also stood in a linked contest, whose recounts the record does not hold.
func noteOtherContests(out io.Writer, report *audit.Report, index, replacement int) {
	if replacement == 0 {
		return
	}
	own := report.Manifest.Contests[index]
	for _, other := range report.Manifest.Contests {
		if own.IsLinkedTo(other) && slices.Contains(other.OptionNames(), own.Candidates[replacement-1].Name) {
			fmt.Fprintf(out, "They also stood in the linked contest %s. If they have filled a vacancy there, put %d before this departure in --without.\n", other.ID, replacement)
		}
	}
}
