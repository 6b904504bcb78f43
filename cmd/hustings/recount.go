package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
)

func newRecountCommand() *cobra.Command {
	var (
		options audit.Options
		history []typedEvent
		asJSON  *bool
	)
	cmd := &cobra.Command{
		Use:   "recount DIR|URL CONTEST --without NUMBER",
		Short: "Verify a record, and recount a contest to fill a casual vacancy",
		Long: "Make every check of 'hustings verify', then count a contest again without a member who has left.\n" +
			"Those who still sit keep their seats. List every departure so far, in order, and anyone who runs\n" +
			"the same command gets the same replacement. Put each --tie-won-by at its place among the departures.\n" +
			"Write a departure from a linked contest as CONTEST:NUMBER, or CONTEST:none if it has had none.",
		Example: "  hustings recount record board --without 3\n  hustings recount record board --without 3,7\n" +
			"  hustings recount record board --without 3 --tie-won-by 5 --without north:2,7",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := runChecker(cmd, args[0], options)
			if err != nil {
				return err
			} else if report.Result == nil {
				return errors.New("a meeting or a void round has no result of its own: give the folder r/NUMBER of a round that was counted")
			}
			index, err := officer.ContestIndex(report.Contests, args[1])
			if err != nil {
				return err
			}
			vacancies, sitting, err := recountAfter(report, index, history)
			if err != nil {
				return err
			}
			if *asJSON {
				return cli.PrintJSON(cmd, map[string]any{"election": report.Election, "contest": args[1], "vacancies": vacancies, "winners": sitting})
			}
			out, names := cmd.OutOrStdout(), report.Contests[index].OptionNames()
			fmt.Fprintf(out, "%s\nFingerprint  %s\n\n== %s\n%s\n", report.Title, report.Fingerprint, report.Contests[index].Title, report.Result.Contests[index].Outcome(names))
			for _, v := range vacancies {
				if err := writeVacancy(out, v, names); err != nil {
					return err
				}
			}
			_, err = fmt.Fprintf(out, "\nNow sitting: %s\n", cmp.Or(count.ListNames(sitting, names), "nobody"))
			return err
		},
	}
	flags := cmd.Flags()
	flags.Var(eventFlag{audit.Left, &history}, "without", "the `numbers` of the candidates who have left, from 1, in the order of their leaving")
	flags.Var(eventFlag{audit.WonTie, &history}, "tie-won-by", "the `numbers` of those who took the seats that were undecided after the departures before this flag")
	electionFlag(cmd, &options)
	asJSON = cli.JSONFlag(cmd, "the recounts")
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

// A typedEvent is an event whose contest is still a name, which is empty for the one that is recounted.
type typedEvent struct {
	audit.Event
	contest string
}

// An eventFlag adds to a list that it shares with another flag, so that the list keeps their order.
type eventFlag struct {
	kind    count.EventKind
	history *[]typedEvent
}

func (eventFlag) String() string { return "" }
func (eventFlag) Type() string   { return "numbers" }

func (f eventFlag) Set(list string) error {
	for item := range strings.SplitSeq(list, ",") {
		contest, number, isLinked := strings.Cut(strings.TrimSpace(item), ":")
		if !isLinked {
			contest, number = "", contest
		}
		option, err := strconv.Atoi(number)
		event := audit.Event{Kind: f.kind, Option: option}
		if isLinked && number == "none" {
			event.Kind = audit.Unchanged
		} else if err != nil {
			return fmt.Errorf("%q is not a candidate's number, such as 3 or north:3", item)
		}
		*f.history = append(*f.history, typedEvent{event, contest})
	}
	return nil
}

func recountAfter(report *audit.Report, index int, history []typedEvent) (vacancies []count.Vacancy, sitting []int, err error) {
	var events []audit.Event
	for _, typed := range history {
		typed.Contest, err = officer.ContestIndex(report.Contests, cmp.Or(typed.contest, report.Contests[index].ID))
		if err != nil {
			return nil, nil, err
		}
		events = append(events, typed.Event)
	}
	vacancies, sitting, err = report.RecountAfter(index, events...)
	if errors.Is(err, count.ErrUnsettledTie) {
		err = cli.WithHint(err, "say with --tie-won-by who took the undecided seats")
	}
	if link, ok := errors.AsType[*count.LinkError](err); ok {
		err = cli.WithHint(err, fmt.Sprintf("put each departure from that contest at its place in --without, as %[1]s:NUMBER, or add --without %[1]s:none", link.Contest))
	}
	return vacancies, sitting, err
}
